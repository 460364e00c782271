//! Kotlin, Swift and Python bindings of [`pallas_device`]. docs/bindings.md describes their use.

mod attachments;
mod device;
mod error;
mod feed;
mod findings;
mod indexes;
mod logs;
mod options;
mod reads;
mod scalars;
mod schemas;
mod writes;

uniffi::setup_scaffolding!("pallas");
