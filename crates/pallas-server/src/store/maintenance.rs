//! The background thread that builds missing secondary indexes, and decodes compact blocks.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use pallas_codec::hash::Hash;

use super::error::Result;
use super::file_name::{FileKind, FileName};
use super::index_prefetch::IndexPrefetcher;
use super::indexer::SegmentIndexer;
use super::shared::SharedState;
use super::view::View;
use super::workers::Priority;

/// Compact blocks are decoded this long after their installation, so that the outboxes drain first.
const DECODING_DELAY: Duration = Duration::from_secs(if cfg!(test) { 3600 } else { 45 });

/// A block is decoded at once when reads have decoded this share of its size, as those of a long drain soon have.
const HOT_BLOCK_SHARE: f64 = 0.5;
const HOT_BLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The unit tests decode blocks themselves, and count on the others staying compact.
const DECODES_HOT_BLOCKS: bool = !cfg!(test);

/// The view switches to the decoded forms after this many blocks. Each switch opens all blocks again.
const BLOCKS_PER_SWITCH: usize = 16;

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
        let thread = std::thread::Builder::new().name("store-maintenance".to_owned());
        let thread = thread.spawn(move || serve_requests(&shared, &requests))?;
        Ok(Self { requests: sender, _thread: JoinOnDrop(Some(thread)) })
    }

    pub fn request_pass(&self) {
        // A full channel means that a pass is already due.
        _ = self.requests.try_send(());
    }
}

/// Decodes one compact block at a time between the requests, so that an index never waits for more than one.
fn serve_requests(shared: &SharedState, requests: &Receiver<()>) {
    let (mut prefetcher, mut compact_blocks, mut decoding_start) =
        (IndexPrefetcher::default(), Vec::new(), Instant::now());
    loop {
        let is_idle = compact_blocks.is_empty();
        let is_next_hot = DECODES_HOT_BLOCKS && move_hot_block_to_end(shared, &mut compact_blocks);
        let delay = if is_next_hot { Duration::ZERO } else { decoding_start.saturating_duration_since(Instant::now()) };
        let timeout = if is_idle { Duration::MAX } else { delay.min(HOT_BLOCK_CHECK_INTERVAL) };
        let result = match requests.recv_timeout(timeout) {
            Ok(()) => {
                if is_idle {
                    (compact_blocks, decoding_start) = (list_compact_blocks(shared), Instant::now() + DECODING_DELAY);
                }
                shared.run_with_repair(|| run_pass(shared, &mut prefetcher))
            }
            Err(RecvTimeoutError::Timeout) if timeout < delay => Ok(()),
            Err(RecvTimeoutError::Timeout) => {
                let priority = if is_next_hot { Priority::Normal } else { Priority::Background };
                priority.run_on_new_thread(|| decode_next_block(shared, &mut compact_blocks))
            }
            Err(RecvTimeoutError::Disconnected) => return,
        };
        if let Err(error) = result {
            tracing::warn!(%error, "record store maintenance failed; it runs again after the next seal");
            compact_blocks.clear();
        }
    }
}

fn run_pass(shared: &SharedState, prefetcher: &mut IndexPrefetcher) -> Result<()> {
    let files = &shared.files;
    // The transfer goes first. After it, searches are refused until this ends, so it must not yield to seals.
    let get_priority = || if shared.get_view().segments.is_empty() { Priority::Background } else { Priority::Normal };
    prefetcher.prefetch_candidates(files, &shared.ingester, get_priority)?;
    let view = &*shared.get_view();
    let priority = if prefetcher.has_blocks() { Priority::Normal } else { Priority::Background };
    for segment in view.segments.iter() {
        segment.indexes.lock().retain(|definition, _| view.list_definitions().any(|current| current == definition));
        SegmentIndexer { files, view, segment, priority }.prepare_indexes(prefetcher)?;
        segment.list_blocks().for_each(|block| prefetcher.remove_block(block));
    }
    shared.notify_index_built();
    super::remote::reopen_copied_segments(shared)?;
    // Before the first installation, the runs of an earlier process may still be of use.
    if !view.segments.is_empty() {
        files.remove_unused_files(FileKind::Index)?;
        remove_replaced_compact_blocks(shared)?;
    }
    Ok(files.remove_unused_files(FileKind::Staged)?)
}

pub(super) fn list_compact_blocks(shared: &SharedState) -> Vec<Hash> {
    let view = shared.get_view();
    let blocks = view.segments.iter().flat_map(|segment| segment.list_compact_blocks());
    blocks.map(|block| block.file.name.id).collect()
}

/// Moves the one of `compact_blocks` that reads have decoded most to the end, and returns true, if that one is hot.
pub(super) fn move_hot_block_to_end(shared: &SharedState, compact_blocks: &mut [Hash]) -> bool {
    let (view, pending) = (shared.get_view(), HashSet::<&Hash>::from_iter(&*compact_blocks));
    let blocks = view.segments.iter().flat_map(|segment| segment.list_compact_blocks());
    let shares = blocks
        .filter(|block| pending.contains(&block.file.name.id))
        .map(|block| (block.file.get_missed_bytes() as f64 / block.summary.raw_bytes as f64, block.file.name.id));
    let hottest =
        shares.filter(|&(share, _)| share >= HOT_BLOCK_SHARE).max_by(|left, right| left.0.total_cmp(&right.0));
    let index = hottest.and_then(|(_, id)| compact_blocks.iter().position(|&other| other == id));
    index.inspect(|&index| compact_blocks.swap(index, compact_blocks.len() - 1)).is_some()
}

/// Writes the decoded form of the last of `compact_blocks`.
pub(super) fn decode_next_block(shared: &SharedState, compact_blocks: &mut Vec<Hash>) -> Result<()> {
    let (view, id) = (shared.get_view(), compact_blocks.pop());
    let mut blocks = view.segments.iter().flat_map(|segment| segment.list_compact_blocks());
    if let Some(block) = blocks.find(|block| Some(block.file.name.id) == id) {
        // The decoded form is optional, and must not take the space of live writes.
        shared.files.check_free_space(block.estimate_copy_size() * (compact_blocks.len() as u64 + 1))?;
        shared.run_with_repair(|| block.write_decoded_form(&shared.files))?;
    }
    if compact_blocks.len().is_multiple_of(BLOCKS_PER_SWITCH) {
        reopen_compact_segments(shared)?;
    }
    if compact_blocks.is_empty() {
        tracing::info!("the record store has decoded its compact blocks");
    }
    Ok(())
}

fn reopen_compact_segments(shared: &SharedState) -> Result<()> {
    let _install = shared.install_lock.lock();
    let mut segments = shared.get_view().segments.to_vec();
    for segment in segments.iter_mut().filter(|segment| segment.list_compact_blocks().next().is_some()) {
        let reopen = || segment.reopen_blocks(|id| shared.ingester.open_block(&shared.files, id));
        *segment = Arc::new(shared.run_with_repair(reopen)?);
    }
    let writer = shared.writer_lock.lock();
    let previous = shared.publish_view(View { segments: segments.into(), ..View::clone(&shared.get_view()) });
    drop((writer, previous));
    Ok(())
}

fn remove_replaced_compact_blocks(shared: &SharedState) -> Result<()> {
    for id in shared.files.list_ids(FileKind::CompactBlock)? {
        if shared.files.get_handle(FileName { kind: FileKind::Block, id }).has_valid_root() {
            shared.files.remove_unused_file(FileName { kind: FileKind::CompactBlock, id })?;
        }
    }
    Ok(())
}
