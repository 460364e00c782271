//! Bulk loads: writes that go straight into sealed segments, without passing through the tail.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use pallas_codec::entry::{Operation, WritePosition};
use pallas_model::erasure::WriteFilter;
use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::collection::is_portable_collection;
use pallas_wire::write::AdmittedWrite;
use parking_lot::Mutex;

use super::error::{AdminError, Result};
use super::record_history::is_value_logged;
use crate::archive::{ArchiveExecutor, ImportSession};
use crate::store::{RecordStore, SegmentLayout, StagingGeneration};

/// How long a trace waits for its next part before the server discards it and admits live writes again.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// An open bulk load. Dropping it discards the uncommitted writes, and then admits live writes again.
pub(super) struct BulkLoad {
    store: Arc<RecordStore>,
    generation: StagingGeneration,
    session: ImportSession,
    erasures: WriteFilter,
}

impl Drop for BulkLoad {
    fn drop(&mut self) {
        if let Err(error) = self.store.discard_generation(self.generation) {
            tracing::warn!(%error, "cannot delete the staged files of a bulk load");
        }
    }
}

/// A bulk load that waits for its next client.
struct SuspendedLoad {
    load: BulkLoad,
    /// Dropping it cancels the timeout.
    _timeout_guard: mpsc::Sender<()>,
}

#[derive(Clone)]
pub(super) struct Importer {
    store: Arc<RecordStore>,
    archive: ArchiveExecutor,
    merge_policy: MergePolicy,
    suspended: Arc<Mutex<Option<SuspendedLoad>>>,
}

impl Importer {
    pub fn new(store: Arc<RecordStore>, archive: ArchiveExecutor, merge_policy: MergePolicy) -> Self {
        Self { store, archive, merge_policy, suspended: Arc::default() }
    }

    /// Adds `writes` to the client's `current_load`, except the erased ones, whose indexes it returns. A failure
    /// ends that load. If `is_informed`, their author has read the erasures during that load.
    pub fn stage_writes(
        &self,
        current_load: &mut Option<BulkLoad>,
        writes: Vec<AdmittedWrite>,
        is_informed: bool,
    ) -> Result<Vec<usize>> {
        let mut load = self.open_load(current_load.take())?;
        for change in writes.iter().flat_map(|admitted| &admitted.write.changes) {
            let collection = &change.key.collection;
            if !is_portable_collection(collection) {
                return Err(AdminError::ReservedCollection(collection.clone()));
            }
        }
        let (mut accepted_writes, mut skipped_indexes) = (Vec::with_capacity(writes.len()), Vec::new());
        for (index, mut admitted) in writes.into_iter().enumerate() {
            // Only a value that is still in the log shows that a file was made after an erasure (rule E4).
            let mut is_known = true;
            for change in admitted.write.changes.iter().filter(|change| load.erasures.find_erasure(change).is_some()) {
                // An exported deletion that precedes the erasure has deleted a saved attachment, whose key has a marker.
                let is_later_deletion =
                    change.operation == Operation::Delete && load.erasures.index.find_erasure(&change.key).is_none();
                is_known &= is_informed || is_later_deletion || is_value_logged(&self.store, change)?;
            }
            if load.erasures.filter_write(&mut admitted, |_, _| is_known) {
                skipped_indexes.push(index);
            } else {
                accepted_writes.push(admitted);
            }
        }
        self.store.stage_writes(load.generation, accepted_writes)?;
        *current_load = Some(load);
        Ok(skipped_indexes)
    }

    pub fn commit_staged_writes(&self, current_load: Option<BulkLoad>, layout: SegmentLayout) -> Result<WritePosition> {
        let mut load = self.open_load(current_load)?;
        for positions in self.store.plan_staged_segments(load.generation, &self.merge_policy, layout)? {
            load.session.commit_segment(positions)?;
        }
        let sealed_position = load.session.sealed_position();
        if matches!(layout, SegmentLayout::Merged { remaining_raw_bytes: 1.. }) {
            self.suspend_load(load);
        }
        Ok(sealed_position)
    }

    fn open_load(&self, current_load: Option<BulkLoad>) -> Result<BulkLoad> {
        match current_load.or_else(|| Some(self.suspended.lock().take()?.load)) {
            Some(load) => Ok(load),
            None => Ok(BulkLoad {
                // Read first, so that the epoch that ends the session also ends this generation.
                generation: self.store.get_staging_generation(),
                session: self.archive.begin_import()?,
                erasures: WriteFilter::new(self.store.get_erasures()),
                store: self.store.clone(),
            }),
        }
    }

    fn suspend_load(&self, load: BulkLoad) {
        let (_timeout_guard, cancellation) = mpsc::channel();
        *self.suspended.lock() = Some(SuspendedLoad { load, _timeout_guard });
        let suspended = self.suspended.clone();
        std::thread::spawn(move || {
            if cancellation.recv_timeout(IDLE_TIMEOUT) == Err(mpsc::RecvTimeoutError::Timeout) {
                tracing::warn!("discarding a bulk load that no client continued within {IDLE_TIMEOUT:?}");
                suspended.lock().take();
            }
        });
    }
}
