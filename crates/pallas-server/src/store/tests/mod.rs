//! Compares the store with a model that keeps the whole log in a vector.

mod authors;
mod bulk_load;
mod compact_blocks;
mod content;
mod damage;
mod dictionaries;
mod empty_ranges;
mod erasure;
mod external_values;
pub(super) mod fixture;
mod history_scan;
mod indexes;
mod queries;
mod range_merge;
mod recovery;
mod reencryption;
mod remote_blocks;
mod roles;
mod segment_sizes;
mod segments;
mod snapshots;
mod writes;
