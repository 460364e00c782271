//! The background thread that builds missing secondary indexes and runs long replays ahead of reads.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use super::error::Result;
use super::files::FileKind;
use super::index_run::SegmentIndexer;
use super::shared::SharedState;
use super::view::View;
use super::workers::Priority;

/// Dropping this handle waits for the thread, so that a closed store no longer touches its directory.
pub(super) struct Maintenance {
    /// Declared first, so that dropping it ends the thread's loop before the join.
    requests: SyncSender<()>,
    _thread: JoinOnDrop,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        // The panic hook has already reported a panic of the thread.
        _ = self.0.take().map(JoinHandle::join);
    }
}

impl Maintenance {
    pub fn start(shared: Arc<SharedState>) -> std::io::Result<Self> {
        let (sender, requests) = sync_channel(1);
        let thread = std::thread::Builder::new().name("store-maintenance".to_owned()).spawn(move || {
            Priority::Background.apply_to_current_thread();
            for () in requests {
                if let Err(error) = shared.run_with_repair(|| run_pass(&shared)) {
                    tracing::warn!(%error, "record store maintenance failed; it runs again after the next seal");
                }
            }
        })?;
        Ok(Self { requests: sender, _thread: JoinOnDrop(Some(thread)) })
    }

    pub fn request_pass(&self) {
        // A full channel means that a pass is already due.
        _ = self.requests.try_send(());
    }
}

fn run_pass(shared: &SharedState) -> Result<()> {
    let view = &*shared.get_view();
    warm_checkpoints(view)?;
    for segment in view.segments.iter() {
        segment.indexes.lock().retain(|definition, _| view.list_definitions().any(|current| current == definition));
        SegmentIndexer { files: &shared.files, view, segment, priority: Priority::Background }.prepare_indexes()?;
    }
    shared.notify_index_built();
    Ok(shared.files.remove_unused_files(FileKind::Index)?)
}

fn warm_checkpoints(view: &View) -> Result<()> {
    let mut warmed_segments = view.checkpoints.warmed_segments.lock();
    for segment in view.segments.iter().filter(|segment| !warmed_segments.contains(&segment.id)) {
        for block in segment.list_blocks() {
            for key in block.read_long_replay_keys()? {
                view.read_state_at(&key, view.tail.sealed_position)?;
            }
        }
    }
    *warmed_segments = view.segments.iter().map(|segment| segment.id).collect();
    Ok(())
}
