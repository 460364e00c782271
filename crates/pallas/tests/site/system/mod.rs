//! Tests that need programs besides Rust. They are ignored by default, and `.ci/steps/system` runs them.

mod backups;
mod bindings;
mod browser;
mod clinic_example;
mod clock;
mod discovery;
mod full_disk;
mod invitation_sheet;
mod namespaces;
mod status_page;
