//! The binding generator, at the version of the uniffi library that this crate links.

fn main() {
    uniffi::uniffi_bindgen_main();
}
