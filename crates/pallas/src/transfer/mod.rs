//! Moves chosen records between sites, with their histories and attachments. docs/formats/transfer.md has the formats.

pub mod documents;
pub mod export;
pub mod file;
mod history_merge;
pub mod import;
mod record;
