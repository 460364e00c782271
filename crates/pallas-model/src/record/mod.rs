//! The meaning of writes. The server's store, the device's overlay (rule W4) and the simulator share this code.

mod decimal;
mod document;
mod evaluation;
mod hidden_attachments;
mod log_reader;
mod open_record;
mod placeholders;
mod provenance;
mod replay;
mod untagged_producers;
mod validation;

#[cfg(test)]
mod tests;

pub(crate) use decimal::Decimal;
pub use document::{OperationConflict, apply_operation, apply_operations, are_records_equal};
pub use evaluation::{EvaluatedWrites, Evaluator, MAX_RESULT_BYTES, append_writes, create_entries};
pub use log_reader::LogReader;
pub use placeholders::is_placeholder_superseded;
pub use replay::{KeyState, RETRACTION_AUTHOR, RecordReplay, RecordState};
pub(crate) use validation::validate_field;
pub use validation::{
    InvalidChange, MAX_COLLECTION_BYTES, MAX_ID_BYTES, MAX_NESTING_DEPTH, parse_index_definition, validate_change,
    validate_collection, validate_key,
};

/// The limit on the size that edits can give a record, so that one `put` can always write it again.
pub const MAX_RECORD_BYTES: usize = pallas_wire::write::MAX_WRITE_BYTES;

/// Returns a string that is longer than any id, and separates the ids that start with `prefix` from all higher ones.
pub fn get_prefix_end(prefix: &str) -> String {
    prefix.chars().chain([char::MAX; MAX_ID_BYTES / char::MAX.len_utf8() + 1]).collect()
}
