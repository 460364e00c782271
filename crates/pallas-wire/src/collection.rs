//! The reserved collections.

/// Holds one [`crate::index::IndexDefinition`] per secondary index, under the name of the index.
pub const INDEX_COLLECTION: &str = "_indexes";

/// Holds the JSON Schema of a collection, under its name.
pub const SCHEMA_COLLECTION: &str = "_schemas";

/// Holds one record per attachment, which describes it.
pub const ATTACHMENT_COLLECTION: &str = "_attachments";

/// Holds the chunks of attachments. Its values are raw bytes, not JSON.
pub const CHUNK_COLLECTION: &str = "_attachment_chunks";

/// Holds the newest background upload of an attachment until it is complete, under the id of its descriptor.
pub const PLACEHOLDER_COLLECTION: &str = "_attachment_placeholders";

/// Holds one record per resolved conflict, under the decimal position of the conflicting entry.
pub const RESOLVED_CONFLICT_COLLECTION: &str = "_resolved_conflicts";

/// Holds two records per used invitation. Only the server writes them.
pub const ENROLMENT_COLLECTION: &str = "_enrolments";

/// Holds one [`crate::erasure::ErasureMarker`] per erasing write. Only the server writes them.
pub const ERASURE_COLLECTION: &str = "_erasures";

/// Holds where each salvaged change stood in its own branch (rule F8). Only the server writes them.
pub const ORIGIN_COLLECTION: &str = "_salvage_origins";

/// A scan of changes omits these collections unless it names one.
pub const UNLISTED_COLLECTIONS: [&str; 3] = [CHUNK_COLLECTION, ORIGIN_COLLECTION, PLACEHOLDER_COLLECTION];

/// Returns whether `collection` holds the records, attachments, index definitions or schemas of apps, which can move to another site.
pub fn is_portable_collection(collection: &str) -> bool {
    !is_reserved_collection(collection)
        || matches!(collection, INDEX_COLLECTION | SCHEMA_COLLECTION | ATTACHMENT_COLLECTION | CHUNK_COLLECTION)
}

/// Returns the collection whose permissions apply to `key`. The id of an attachment or of one of its chunks starts
/// with the collection of its record and a NUL character, which no collection name contains.
pub fn get_owning_collection(key: &pallas_codec::entry::RecordKey) -> &str {
    match key.id.split_once('\0') {
        Some((collection, _))
            if matches!(&*key.collection, ATTACHMENT_COLLECTION | CHUNK_COLLECTION | PLACEHOLDER_COLLECTION) =>
        {
            collection
        }
        _ => &key.collection,
    }
}

/// Returns whether `collection` belongs to the product. Client APIs refuse direct writes to such a collection.
pub fn is_reserved_collection(collection: &str) -> bool {
    collection.starts_with('_')
}
