//! The server's record store: the saved log, readable by key, by position and by indexed field.
//!
//! Its files are only a cache of verified stripes. docs/architecture.md describes the design.

mod block;
mod builder;
mod bulk_load;
mod cache;
mod checkpoints;
mod checksum;
mod content;
mod dictionary;
mod erasure;
mod error;
mod external_value;
mod file_name;
mod files;
mod history_scan;
mod index_candidates;
mod index_prefetch;
mod index_run;
mod indexer;
mod ingest;
mod layer;
mod maintenance;
mod outline;
mod outlined_stripe;
mod page;
mod page_file;
mod page_writer;
mod query;
mod range_merge;
mod reencryption;
mod remote;
mod rewriter;
mod rows;
mod sealing;
mod segment;
mod shared;
mod snapshots;
mod staged_run;
mod staging;
mod stored_terms;
mod stripe;
mod table;
mod tail;
mod view;
mod workers;

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, ProducerId, WriteId, WritePosition};
use pallas_codec::keyring::Keyring;
use pallas_model::execution::execute_query;
use pallas_wire::identity::Access;
use pallas_wire::query::{Query, QueryAnswer};
use pallas_wire::write::{AdmittedWrite, Receipt};
use parking_lot::Mutex;

pub use builder::{BuiltSegment, BuiltStripe};
pub use bulk_load::{SegmentLayout, StagingGeneration};
pub use erasure::LoggedErasure;
use error::Result;
pub use error::{MissingData, StoreError};
pub use file_name::{FileKind, FileName};
use files::FileSet;
pub(crate) use files::read_free_bytes;
pub use history_scan::HistoryScan;
use maintenance::Maintenance;
pub use page_file::PageCaches;
pub use pallas_server_core::archive::SegmentListing;
pub(crate) use remote::FETCH_TIMEOUT;
use segment::Segment;
use shared::SharedState;
use staging::Staging;
pub use stripe::StripeSink;
use view::View;
pub(crate) use workers::Priority;

pub type PositionRange = RangeInclusive<WritePosition>;

/// How long a query waits for its index. It covers the first query after a definition on all but large collections.
const INDEX_BUILD_TIMEOUT: Duration = Duration::from_secs(1);

fn get_next_position(position: WritePosition) -> WritePosition {
    WritePosition(position.0.saturating_add(1))
}

/// All methods block, and any thread may call them. Reads take no lock, and only `apply` waits for `apply`.
pub struct RecordStore {
    shared: Arc<SharedState>,
    allows_pending_attachments: AtomicBool,
    /// The newest segments that are built but not installed. This keeps their files and indexes.
    built_segments: Mutex<VecDeque<Arc<Segment>>>,
    staging: Mutex<Option<Staging>>,
    /// Locked before `staging`.
    staging_generation: Mutex<StagingGeneration>,
    maintenance: Maintenance,
    pub(crate) bundle_dictionary: Arc<pallas_codec::block::Dictionary>,
}

impl RecordStore {
    /// Opens an empty store. The files in `directory` count once [`Self::install_segments`] lists them (rule S7).
    pub fn open(directory: impl AsRef<Path>, keyring: &Keyring) -> Result<Self> {
        Self::open_with_caches(directory, keyring, Arc::default())
    }

    /// As [`Self::open`]. The stores of several sites can share `caches`, because the names of their files differ.
    pub fn open_with_caches(directory: impl AsRef<Path>, keyring: &Keyring, caches: Arc<PageCaches>) -> Result<Self> {
        let mut files = FileSet::open(directory.as_ref(), keyring)?;
        files.caches = caches;
        let shared = Arc::new(SharedState::new(files));
        Ok(Self {
            maintenance: Maintenance::start(shared.clone())?,
            shared,
            allows_pending_attachments: AtomicBool::new(false),
            built_segments: Mutex::default(),
            staging: Mutex::default(),
            staging_generation: Mutex::default(),
            bundle_dictionary: Arc::default(),
        })
    }

    /// Returns the position of the last entry.
    pub fn get_position(&self) -> WritePosition {
        self.shared.get_view().get_position()
    }

    pub fn get_sealed_position(&self) -> WritePosition {
        self.shared.get_view().tail.sealed_position
    }

    /// Returns the last write of every producer (rule W2).
    pub fn list_last_writes(&self) -> Vec<WriteId> {
        self.shared.get_view().list_last_writes()
    }

    /// Appends saved `writes` and decides their outcomes. Readers see all of them or none.
    pub fn apply(&self, first_position: WritePosition, writes: &[AdmittedWrite]) -> Result<Vec<Receipt>> {
        if !writes.is_empty() && self.staging.lock().is_some() {
            return Err(StoreError::BulkLoadOverlap);
        }
        self.extend_view(first_position, |view| view.apply_writes(writes))
    }

    /// Appends saved `entries` with the outcomes that they have. It reads none of their records.
    pub fn append_entries(&self, first_position: WritePosition, entries: Vec<LogEntry>) -> Result<()> {
        let entries = Vec::from_iter(entries.into_iter().map(Arc::new));
        self.extend_view(first_position, |view| view.append_entries(entries.iter(), &Default::default()))
    }

    fn extend_view<T>(&self, first_position: WritePosition, extend: impl Fn(&mut View) -> Result<T>) -> Result<T> {
        let _writer = self.shared.writer_lock.lock();
        let current = self.shared.get_view();
        let expected = get_next_position(current.get_position());
        if first_position != expected {
            return Err(StoreError::UnexpectedPosition { expected, actual: first_position });
        }
        self.shared.run_with_repair(|| {
            let mut view = View::clone(&current);
            let output = extend(&mut view)?;
            let has_new_definitions = !view.list_definitions().eq(current.list_definitions());
            self.shared.publish_view(view);
            if has_new_definitions {
                self.maintenance.request_pass();
            }
            Ok(output)
        })
    }

    /// Caches the records that applying `writes` will read. [`Self::apply`] meets any error again, and handles it.
    pub fn prefetch_records(&self, writes: &[AdmittedWrite]) {
        let _ = self.shared.get_view().pin_states(writes);
    }

    /// Forgets every entry after the sealed position, staged writes included. A new epoch starts with this.
    pub fn discard_tail(&self) -> Result<()> {
        self.discard_staged()?;
        let _locks = (self.shared.install_lock.lock(), self.shared.writer_lock.lock());
        let segments = &self.shared.get_view().segments;
        self.shared.publish_view(self.shared.run_with_repair(|| View::new(segments.clone(), Arc::default()))?);
        self.maintenance.request_pass();
        Ok(())
    }

    /// Returns the receipts of those of `write_ids` that are in the log.
    pub fn find_receipts(&self, write_ids: &[WriteId]) -> Result<Vec<Receipt>> {
        let view = self.shared.get_view();
        self.shared.run_with_repair(|| write_ids.iter().filter_map(|id| view.find_receipt(*id).transpose()).collect())
    }

    /// Answers `query` for a reader whose own writes come from `producers` (rule W4).
    pub fn run_query(&self, query: &Query, producers: &[ProducerId]) -> Result<QueryAnswer> {
        self.run_restricted_query(query, producers, &Access::default())
    }

    /// As [`Self::run_query`], but a query across collections omits those that `access` may not read.
    pub fn run_restricted_query(
        &self,
        query: &Query,
        producers: &[ProducerId],
        access: &Access,
    ) -> Result<QueryAnswer> {
        self.shared.run_with_repair(|| {
            let view = self.select_view(query);
            let result = execute_query(&*view, query, access)?;
            let included_writes = producers.iter().filter_map(|producer| view.find_last_write(*producer)).collect();
            Ok(QueryAnswer { position: view.get_position(), included_writes, result })
        })
    }

    fn select_view(&self, query: &Query) -> Arc<View> {
        let view = self.shared.get_view();
        if let Some(name) = query.get_index_name().filter(|name| view.is_index_building(name)) {
            self.maintenance.request_pass();
            return self.shared.wait_for_view(|view| !view.is_index_building(name), INDEX_BUILD_TIMEOUT);
        }
        match query {
            // Each conflict needs a past state, and the shared checkpoints keep only the newest of a record.
            Query::Conflicts { .. } => {
                Arc::new(View { checkpoints: view.checkpoints.create_without_states().into(), ..View::clone(&view) })
            }
            _ => view,
        }
    }
}
