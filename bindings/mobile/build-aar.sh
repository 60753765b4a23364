#!/bin/sh
# Builds target/cellsync.aar, for 64-bit ARM tablets and for x86-64 emulators. It has never been run
# with a real NDK: see docs/platforms.md.
# It needs the NDK at $ANDROID_NDK_HOME, kotlinc, a JDK, JNA's plain jar at $JNA_JAR, and
# `rustup target add aarch64-linux-android x86_64-linux-android`.
set -eu
: "${ANDROID_NDK_HOME:?set it to the folder of the NDK}" "${JNA_JAR:?set it to the jar of JNA}"
cd "$(dirname "$0")/../.."
target=${CARGO_TARGET_DIR:-target}
# The binding uses java.time, which came with Android 8.
api_level=26
# An NDK has the tools of one host.
tools=$(echo "$ANDROID_NDK_HOME"/toolchains/llvm/prebuilt/*/bin)
aar=$(mktemp -d)
trap 'rm -rf "$aar"' EXIT

# build.rs has the linker align each library for 16 KB pages.
add_library() {
    abi=$1 processor=$2
    triple=$processor-linux-android
    clang=$tools/$triple$api_level-clang
    env "CC_$triple=$clang" "AR_$triple=$tools/llvm-ar" cargo build --release --locked -p cellsync-mobile \
        --target "$triple" --config "target.$triple.linker = '$clang'" --config "profile.release.strip = true"
    mkdir -p "$aar/jni/$abi"
    cp "$target/$triple/release/libcellsync_mobile.so" "$aar/jni/$abi"
}
add_library arm64-v8a aarch64
add_library x86_64 x86_64

bindings/mobile/generate.sh
kotlinc -nowarn -module-name cellsync -cp "$JNA_JAR" -d "$aar/classes.jar" "$target/bindings/kotlin"

cat > "$aar/AndroidManifest.xml" <<END
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="cellsync.android">
    <uses-sdk android:minSdkVersion="$api_level" />
    <uses-permission android:name="android.permission.INTERNET" />
</manifest>
END
cat > "$aar/proguard.txt" <<END
# JNA finds these classes and their members by name.
-keep class cellsync.** { *; }
-keep class com.sun.jna.** { *; }
-dontwarn java.awt.**
END
touch "$aar/R.txt"
jar --create --no-manifest --file "$target/cellsync.aar" -C "$aar" .
echo "$target/cellsync.aar"
