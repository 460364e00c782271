//! The meaning of writes. The server's store, the device's overlay (rule W4) and the simulator share this code.

mod document;
mod evaluation;
mod validation;

#[cfg(test)]
mod tests;

pub use document::{OperationConflict, apply_operation};
pub use evaluation::{EvaluatedWrite, RecordReplay, RecordState, evaluate_write};
pub use validation::{
    InvalidChange, MAX_COLLECTION_BYTES, MAX_ID_BYTES, MAX_NESTING_DEPTH, validate_change, validate_collection,
    validate_key,
};

/// Holds one [`crate::index::IndexDefinition`] per secondary index, under the name of the index.
pub const INDEX_COLLECTION: &str = "_indexes";

/// Holds the chunks of attachments. Its values are raw bytes, not JSON.
pub const CHUNK_COLLECTION: &str = "_attachment_chunks";

/// Holds one record per resolved conflict, under the decimal position of the conflicting entry.
pub const RESOLVED_CONFLICT_COLLECTION: &str = "_resolved_conflicts";

/// Returns whether `collection` belongs to the product. Client APIs refuse direct writes to such a collection.
pub fn is_reserved_collection(collection: &str) -> bool {
    collection.starts_with('_')
}
