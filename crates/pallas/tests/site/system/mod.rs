//! Tests that need programs besides Rust. They are ignored by default, and `.ci/steps/system` runs them.

mod bindings;
mod browser;
mod clinic_example;
mod clock;
mod discovery;
mod invitation_sheet;
mod status_page;
