//! Kotlin, Swift and Python bindings of [`pallas_device`]. docs/bindings.md describes their use.

mod attachments;
mod device;
mod error;
mod indexes;
mod options;
mod reads;
mod scalars;
mod writes;

uniffi::setup_scaffolding!("pallas");
