# The checks that .ci/run makes, and what each must wait for.

SHELL := bash
.ONESHELL:
.SHELLFLAGS := -euo pipefail -c
# Or cargo's build scripts would take make's flags for their own.
unexport MAKEFLAGS MFLAGS

CHECKS := lint tests simulator ceph nginx releases arm no-fma windows android ios c python faults install packaging kotlin swift demo
SET_UP := packages debug-build release-build python-install tablet-wheel earlier-build oldest-python ceph-install kotlin-install swift-install
.PHONY: all $(CHECKS) $(SET_UP)
all: $(CHECKS)

# The releases whose nodes and tablets run beside today's.
RELEASE_0_4_0 := ded54120
RELEASE_0_5_0 := 99eb11a5
target := $(abspath $(or $(CARGO_TARGET_DIR),target))
releases := $(target)/releases

# Heads a step's log, and adds its outcome, start and time to the summary.
define begin
printf '\n== %s\n' $@
finish() {
    local outcome=$$([ $$1 = 0 ] && echo passed || echo FAILED)
    local start=$$((EPOCHSECONDS - SECONDS - CI_START))
    printf '%-15s %s in %4d s, from %4d s\n' $@ $$outcome $$SECONDS $$start | tee -a "$$CI_SUMMARY"
}
trap 'finish $$?' EXIT
trap 'exit 1' HUP INT TERM
endef

# Steps that only compute run under `nice`, so that they don't starve the tests that have timeouts.

packages:
	$(begin)
	apt-get -qq update
	apt-get -qq install -y bubblewrap chromium curl debootstrap e2fsprogs faketime gcc-aarch64-linux-gnu libc6-dev-arm64-cross \
	    haproxy iproute2 libjna-java libxxhash0 nginx openssl qemu-user rsync strace
	apt-get -qq install -y --no-install-recommends gcc-mingw-w64-x86-64-win32 nasm wine wine64 jq systemd umoci

# Cargo locks a target folder for a whole build, so clippy has one of its own.
lint:
	$(begin)
	for manifest in Cargo.toml fuzz/Cargo.toml; do
	    cargo fmt --manifest-path $$manifest --all --check
	    nice cargo clippy --manifest-path $$manifest --target-dir $(target)/lint --workspace --all-targets -- -D warnings
	done

debug-build:
	$(begin)
	cargo test --locked --workspace --no-run

tests: debug-build packages
	$(begin)
	cargo test --locked --workspace --no-fail-fast

# The tests' build has made it. `cargo run -p` would build it again, with other features.
simulator: debug-build
	$(begin)
	nice $(target)/debug/cellsync-sim --count 2000

ceph-install: packages
	$(begin)
	tools/ceph.sh install $(target)/ceph

ceph: debug-build ceph-install
	$(begin)
	(
	    trap 'tools/ceph.sh stop $(target)/ceph-data' EXIT
	    variables=$$(tools/ceph.sh start $(target)/ceph $(target)/ceph-data)
	    eval "$$variables"
	    tools/test-some.sh --test sockets -- --include-ignored
	)

nginx: debug-build packages
	$(begin)
	tools/test-some.sh --test commands -- --ignored nginx

# From the history, so the clone must not be shallow.
earlier-build:
	$(begin)
	for commit in $(RELEASE_0_4_0) $(RELEASE_0_5_0); do
	    [ -x $(releases)/$$commit/cellsync ] && continue
	    mkdir -p $(releases)/$$commit
	    git archive $$commit | tar -x -C $(releases)/$$commit
	    nice cargo build --locked --manifest-path $(releases)/$$commit/Cargo.toml --target-dir $(releases)/target -p cellsync-cli
	    cp $(releases)/target/debug/cellsync $(releases)/$$commit/cellsync
	done

releases: debug-build earlier-build
	$(begin)
	for commit in $(RELEASE_0_4_0) $(RELEASE_0_5_0); do
	    CELLSYNC_EARLIER=$(releases)/$$commit/cellsync tools/test-some.sh --test commands -- --ignored releases
	done

# These two build beside debug-build. Only their last tests need it, and wait for cargo's lock.
windows: packages
	$(begin)
	tools/test-windows.sh

android: packages
	$(begin)
	tools/test-android.sh

ios:
	$(begin)
	nice tools/check-ios.sh

# The Atoms and Celerons of many Windows tablets have no AVX2 and no fused multiply-add.
no-fma: debug-build packages
	$(begin)
	CARGO_TARGET_X86_64_UNKNOWN_LINUX_GNU_RUNNER="qemu-x86_64 -cpu Westmere" \
	    nice tools/test-some.sh --test codec format::

arm: packages
	$(begin)
	nice tools/test-arm.sh

c: debug-build
	$(begin)
	bindings/c/test.sh

release-build:
	$(begin)
	cargo build --release --locked -p cellsync-cli

python-install: release-build
	$(begin)
	tools/install-python.sh

python: python-install packages
	$(begin)
	tools/test-python.sh --installed

oldest-python:
	$(begin)
	micromamba create -q -y -p $(target)/python-3.10 -c conda-forge python=3.10 pip
	$(target)/python-3.10/bin/pip install --quiet numpy urllib3

faults: python-install packages c earlier-build oldest-python
	$(begin)
	CELLSYNC_BIN=$(target)/venv/bin/cellsync PYTHON_3_10=$(target)/python-3.10/bin/python \
	    CELLSYNC_0_4_0_BIN=$(releases)/$(RELEASE_0_4_0)/cellsync CELLSYNC_0_5_0_BIN=$(releases)/$(RELEASE_0_5_0)/cellsync \
	    CELLSYNC_C_LIB=$(target)/debug/deps/libcellsync_c.so $(target)/venv/bin/python tests/faults/run.py

# After the other install, since both have pip build in one folder.
install: python-install packages
	$(begin)
	tools/test-install.sh

# After the installs, whose builds it uses.
packaging: install tablet-wheel
	$(begin)
	packaging/build.sh wheel deb image
	packaging/test.sh

tablet-wheel: packages
	$(begin)
	rm -rf dist
	nice packaging/build.sh tablet-wheel

demo: release-build
	$(begin)
	$(target)/release/cellsync demo

# After the other install, since micromamba's runs share a cache.
kotlin-install: oldest-python
	$(begin)
	micromamba create -q -y -p $(target)/kotlin -c conda-forge kotlin

kotlin: release-build kotlin-install packages
	$(begin)
	PATH=$$PATH:$(target)/kotlin/libexec/kotlin/bin bindings/mobile/kotlin/test.sh

swift-install: packages
	$(begin)
	bindings/mobile/swift/in-debian-13.sh true

# After Kotlin, since both generate their sources in one folder.
swift: kotlin swift-install
	$(begin)
	bindings/mobile/swift/test.sh bindings/mobile/swift/in-debian-13.sh
