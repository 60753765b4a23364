//! Generates the Kotlin and Swift sources, with the UniFFI that the library was built with.

fn main() {
    uniffi::uniffi_bindgen_main();
}
