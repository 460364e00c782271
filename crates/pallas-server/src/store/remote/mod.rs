//! The blocks of which this server has only the outlines, and the sections that it has fetched of them (rule S12).
//!
//! A read that lacks a section requests it. By default it then waits, so that any reader works on a partial copy. Those
//! that share a thread pool run in [`RecordStore::run_without_waiting`], and are repeated once [`RecordStore::has_data`]
//! holds. Neither kind gets a result without the section.

mod block;
mod dependencies;
mod index;
mod section_log;

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_server_core::archive::{StripeRange, Urgency};
use pallas_wire::stripe::StripeContent;
use parking_lot::{Condvar, Mutex, RwLock};

use self::block::RemoteBlock;
pub(super) use self::block::RemoteReader;
pub(super) use self::index::OutlineRun;
use self::section_log::SectionLog;
use super::RecordStore;
use super::block::Block;
use super::error::{MissingData, Result, StoreError};
use super::indexer::SegmentIndexer;
use super::segment::Segment;
use super::shared::SharedState;
use super::view::View;
use super::workers::Priority;

/// After this time a reader is told that its data is being restored. The holders are probably absent.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

thread_local! {
    /// Set while this thread's reads fail instead of waiting.
    static URGENCY: Cell<Option<Urgency>> = const { Cell::new(None) };
}

type RangeSource = Box<dyn Fn(Vec<StripeRange>, Urgency) + Send + Sync>;

pub(super) struct RemoteBlocks {
    /// By stripe hash. A block leaves once its stripe is ingested.
    blocks: Mutex<HashMap<Hash, Arc<RemoteBlock>>>,
    /// Signals that a section or a whole block has arrived.
    data_arrived: Condvar,
    /// Locked before `blocks`.
    section_log: Mutex<SectionLog>,
    source: RwLock<Option<RangeSource>>,
}

impl RemoteBlocks {
    pub fn open(directory: &Path) -> std::io::Result<Self> {
        let (blocks, data_arrived, source) = Default::default();
        Ok(Self { blocks, data_arrived, section_log: SectionLog::open(directory)?.into(), source })
    }

    fn find_block(&self, hash: Hash) -> Option<Arc<RemoteBlock>> {
        self.blocks.lock().get(&hash).cloned()
    }

    pub fn has_block(&self, hash: Hash) -> bool {
        self.blocks.lock().contains_key(&hash)
    }

    fn add_outline(&self, keyring: &Keyring, content: StripeContent, prefix: &[u8]) -> Result<()> {
        let block = RemoteBlock::new(keyring, content, prefix)?;
        for (offset, section) in self.section_log.lock().take_recovered_sections(content.hash) {
            block.decrypt_section(offset, &section).into_iter().for_each(|section| block.insert_section(section));
        }
        self.blocks.lock().entry(content.hash).or_insert(block.into());
        Ok(())
    }

    /// Has the readers of the remote block `hash` use the result of `open_block`, its local form.
    pub fn complete_block(&self, hash: Hash, open_block: impl FnOnce() -> Result<Block>) -> Result<()> {
        let Some(block) = self.find_block(hash) else { return Ok(()) };
        block.set_local_form(open_block()?);
        self.retain_blocks(|other| other != hash)
    }

    /// Forgets the blocks that `is_retained` rejects. The fetched sections may have erased values, so they go with the last.
    pub fn retain_blocks(&self, is_retained: impl Fn(Hash) -> bool) -> Result<()> {
        let (mut section_log, mut blocks) = (self.section_log.lock(), self.blocks.lock());
        blocks.retain(|&hash, _| is_retained(hash));
        self.data_arrived.notify_all();
        if blocks.is_empty() {
            section_log.clear()?;
        }
        Ok(())
    }

    /// Returns once `block` has its section at `index`. It requests that, and those at `next_indexes`.
    fn fetch_section(
        &self,
        block: &RemoteBlock,
        index: usize,
        next_indexes: impl Iterator<Item = usize>,
    ) -> Result<()> {
        self.request_sections([index].into_iter().chain(next_indexes).map(|index| (block, index)));
        let (mut blocks, deadline) = (self.blocks.lock(), Instant::now() + FETCH_TIMEOUT);
        if URGENCY.get().is_none() {
            self.data_arrived.wait_while_until(&mut blocks, |_| !block.has_section(index), deadline);
        }
        let missing = MissingData { hash: block.content.hash, section: Some(index) };
        if block.has_section(index) { Ok(()) } else { Err(StoreError::Pending(missing)) }
    }

    fn request_sections<'a>(&self, sections: impl Iterator<Item = (&'a RemoteBlock, usize)>) {
        let missing = sections.filter(|(block, index)| !block.has_section(*index));
        let ranges = Vec::from_iter(missing.map(|(block, index)| block.get_range(index)));
        if let Some(source) = self.source.read().as_ref().filter(|_| !ranges.is_empty()) {
            source(ranges, URGENCY.get().unwrap_or(Urgency::Interactive));
        }
    }
}

/// Replaces each segment whose last remote block has arrived by one of local blocks, with its own index runs.
pub(super) fn reopen_copied_segments(shared: &SharedState) -> Result<()> {
    let (files, view) = (&shared.files, shared.get_view());
    for copied in view.segments.iter() {
        let mut readers = copied.list_blocks().filter_map(Block::get_remote_reader).peekable();
        if readers.peek().is_none() || readers.any(|reader| reader.get_local_form().is_err()) {
            continue;
        }
        let segment = Arc::new(copied.reopen_blocks(|id| shared.ingester.open_block(files, id))?);
        segment.indexes.lock().clear();
        SegmentIndexer { files, view: &view, segment: &segment, priority: Priority::Merge }
            .prepare_indexes(&Default::default())?;
        let _locks = (shared.install_lock.lock(), shared.writer_lock.lock());
        let current = shared.get_view();
        let select_segment = |other: &Arc<Segment>| Arc::clone(if other.id == segment.id { &segment } else { other });
        shared.publish_view(View {
            segments: current.segments.iter().map(select_segment).collect(),
            ..View::clone(&current)
        });
    }
    Ok(())
}

impl RecordStore {
    /// Sets whether the blocks of large segments get outlines from now on. They need format level 5.
    pub fn set_outline_writing(&self, writes_outlines: bool) {
        self.shared.writes_outlines.store(writes_outlines, Ordering::Relaxed);
    }

    /// Sets whom the store asks for sections. That answers with [`Self::store_ranges`], or has the whole stripe ingested.
    pub fn set_range_source(&self, request_ranges: impl Fn(Vec<StripeRange>, Urgency) + Send + Sync + 'static) {
        *self.shared.files.remote.source.write() = Some(Box::new(request_ranges));
    }

    /// Lets segments be installed without the stripe `content`, which starts with `prefix`.
    pub fn ingest_outline(&self, content: StripeContent, prefix: &[u8]) -> Result<()> {
        if self.has_stripe(content.hash) {
            return Ok(());
        }
        self.shared.files.remote.add_outline(&self.shared.files.keyring, content, prefix)
    }

    /// Makes the authentic ones of the requested `ranges` durable, and then readable. Returns the stripes of the others.
    pub fn store_ranges(&self, ranges: Vec<(StripeRange, Bytes)>) -> Result<HashSet<Hash>> {
        let (remote, mut rejected_hashes) = (&self.shared.files.remote, HashSet::new());
        let (mut section_log, mut records, mut sections) = (remote.section_log.lock(), Vec::new(), Vec::new());
        for (StripeRange { hash, offset, .. }, ciphertext) in ranges {
            let Some(block) = remote.find_block(hash) else { continue };
            match block.decrypt_section(offset, &ciphertext) {
                None => _ = rejected_hashes.insert(hash),
                Some(section) => {
                    sections.push((block, section));
                    records.push((hash, offset, ciphertext));
                }
            }
        }
        section_log.append_sections(&records)?;
        sections.into_iter().for_each(|(block, section)| block.insert_section(section));
        let _blocks = remote.blocks.lock();
        remote.data_arrived.notify_all();
        Ok(rejected_hashes)
    }

    pub fn has_remote_blocks(&self) -> bool {
        !self.shared.files.remote.blocks.lock().is_empty()
    }

    /// Returns whether a read that has failed for lack of `missing` would get further now.
    pub fn has_data(&self, missing: MissingData) -> bool {
        match self.shared.files.remote.find_block(missing.hash) {
            Some(block) => missing.section.is_some_and(|index| block.has_section(index)),
            None => self.has_stripe(missing.hash),
        }
    }

    /// Runs `read`, in which a missing section is requested with `urgency`, and gives [`StoreError::Pending`] at once.
    pub fn run_without_waiting<T>(urgency: Urgency, read: impl FnOnce() -> T) -> T {
        let previous = URGENCY.replace(Some(urgency));
        let output = read();
        URGENCY.set(previous);
        output
    }
}
