//! Runs the effects of the archive's state machine on threads and real files.

mod requests;
mod salvage;
mod scratch;
mod stripe_files;
mod workspace;

use std::io;
use std::path::Path;
use std::sync::Arc;

use pallas_codec::keyring::Keyring;
use pallas_server_core::archive::worker::run_work;
use pallas_server_core::archive::{
    ArchiveEffect, ArchiveEvent, JobId, Prefetcher, Work, WorkError, WorkOutput, Workspace,
};
use parking_lot::Mutex;
use rayon::ThreadPool;

pub use self::requests::ImportSession;
use self::requests::PendingRequests;
use self::salvage::SalvageWorkspace;
use self::scratch::ScratchWorkspace;
pub(crate) use self::stripe_files::{StripeFiles, read_uncached};
use self::workspace::DiskWorkspace;
use crate::copy::CopyWriter;
use crate::store::{Priority, RecordStore};

/// Each thread holds one decoded block, so this count bounds the memory of a rebuild.
const MAX_INGEST_THREAD_COUNT: usize = 4;
const CODING_THREAD_COUNT: usize = 2;

#[derive(Clone)]
pub struct ArchiveExecutor(Arc<SharedState>);

struct SharedState {
    keyring: Keyring,
    live: DiskWorkspace,
    scratch: Mutex<ScratchWorkspace>,
    salvage: Mutex<SalvageWorkspace>,
    /// Has one thread, for [`Work::is_ordered`].
    ordered_pool: ThreadPool,
    /// Runs the short work that transfers wait for, so that it never queues behind an ingest.
    coding_pool: ThreadPool,
    ingest_pool: ThreadPool,
    /// Has one thread, so that reads and writes wait for no whole stripe.
    section_pool: ThreadPool,
    /// Has one thread, so all work of a drill or of salvage runs in order.
    drill_pool: ThreadPool,
    requests: Mutex<PendingRequests>,
    /// Has the stored register values, whose stripes are never deleted (rule C2).
    copy: CopyWriter,
    on_event: Box<dyn Fn(ArchiveEvent) + Send + Sync>,
}

impl SharedState {
    /// Adds the stripes that a deletion must keep to `work`. Returns false if `work` must be skipped.
    fn prepare_deletion(&self, job: JobId, work: &mut Work) -> Result<bool, WorkError> {
        let (hashes, may_be_serving) = match work {
            Work::RetainStripes(hashes) => (hashes, !Prefetcher::owns_job(job)),
            Work::DeleteOlderCopy { branch, sealed_position, stripes } => {
                if !self.copy.delete_older_values(*branch, *sealed_position).map_err(WorkError::from_cause)? {
                    return Ok(false);
                }
                (stripes, false)
            }
            _ => return Ok(true),
        };
        if !may_be_serving {
            // The segments of the last epoch would keep their files.
            self.live.store.uninstall_segments()?;
        }
        hashes.extend(self.copy.list_retained_stripes().map_err(WorkError::from_cause)?);
        Ok(true)
    }
}

impl ArchiveExecutor {
    pub(crate) fn new(
        data_directory: &Path,
        seed_directory: Option<&Path>,
        keyring: Keyring,
        store: Arc<RecordStore>,
        copy: CopyWriter,
        on_event: impl Fn(ArchiveEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        // One thread more than there are cores keeps them busy during an fsync.
        let ingest_thread_count = (std::thread::available_parallelism()?.get() + 1).min(MAX_INGEST_THREAD_COUNT);
        Ok(Self(Arc::new(SharedState {
            keyring,
            scratch: Mutex::new(ScratchWorkspace::new(data_directory.join("drill"), store.clone())?),
            salvage: Mutex::new(SalvageWorkspace::new(data_directory, seed_directory)),
            live: DiskWorkspace {
                seed_directories: seed_directory.into_iter().map(Arc::from).collect(),
                ..DiskWorkspace::open(data_directory, store)?
            },
            ordered_pool: Priority::Normal.create_pool("install", 1)?,
            coding_pool: Priority::Normal.create_pool("coding", CODING_THREAD_COUNT)?,
            ingest_pool: Priority::Normal.create_pool("ingest", ingest_thread_count)?,
            section_pool: Priority::Normal.create_pool("sections", 1)?,
            drill_pool: Priority::Background.create_pool("drill", 1)?,
            requests: Mutex::default(),
            copy,
            on_event: Box::new(on_event),
        })))
    }

    /// Never blocks.
    pub fn execute(&self, effect: ArchiveEffect) {
        match effect {
            ArchiveEffect::Run { job, workspace, work } => self.start_work(job, workspace, work),
            ArchiveEffect::Reply { request, result } => self.0.requests.lock().deliver_reply(request, result),
        }
    }

    fn start_work(&self, job: JobId, workspace: Workspace, mut work: Work) {
        let pool = match &work {
            _ if workspace != Workspace::Live => Some(&self.0.drill_pool),
            Work::PlanReplay(_) => Some(&self.0.ingest_pool),
            _ if work.is_ordered() => Some(&self.0.ordered_pool),
            // A thread of its own, so that a seal never queues behind a merge.
            Work::BuildSegment { .. } | Work::RewriteSegment { .. } | Work::SurveyErasures { .. } => None,
            Work::MergeKeyRange { .. } | Work::ReencryptSegment(_) | Work::FilterStripesByKey { .. } => None,
            Work::StoreRanges(_) => Some(&self.0.section_pool),
            Work::IngestStripe(_) => Some(&self.0.ingest_pool),
            _ => Some(&self.0.coding_pool),
        };
        let state = self.0.clone();
        let task = move || {
            if let result @ (Ok(false) | Err(_)) = state.prepare_deletion(job, &mut work) {
                return (state.on_event)(ArchiveEvent::Finished { job, result: result.map(|_| WorkOutput::Done) });
            }
            let result = match workspace {
                Workspace::Live => match state.live.files.restore_directory() {
                    Ok(()) => run_work(&mut state.live.clone(), &state.keyring, work),
                    Err(error) => Err(error.into()),
                },
                Workspace::Salvage => state.salvage.lock().run_work(&state.keyring, work),
                Workspace::Scratch => state.scratch.lock().run_work(&state.keyring, work),
            };
            (state.on_event)(ArchiveEvent::Finished { job, result });
        };
        match pool {
            Some(pool) => pool.spawn_fifo(task),
            None => drop(std::thread::spawn(task)),
        }
    }
}
