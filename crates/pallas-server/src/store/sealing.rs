//! The store's side of sealing, merging and restoring: stripes go out and come in, and segments are installed.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_server_core::archive::SegmentListing;
use pallas_server_core::erasure::ErasedValues;
use parking_lot::Mutex;

use super::builder::{BuiltSegment, SegmentBuilder};
use super::dictionary::DictionaryPart;
use super::error::Result;
use super::external_value::ExternalValue;
use super::file_name::{FileKind, FileName};
use super::ingest::BlockForm;
use super::rewriter::SegmentRewriter;
use super::segment::{Segment, compute_segment_id};
use super::staged_run::evaluate_runs;
use super::stripe::StripeSink;
use super::view::View;
use super::{PositionRange, RecordStore, get_next_position};

/// Two seals, two merges and a few staged results can await their commit at once. Older builds were abandoned.
const MAX_BUILT_SEGMENTS: usize = 8;

impl RecordStore {
    /// Encodes the entries at `positions` as the stripes of one segment, whether they are sealed, saved or staged.
    /// Reads use the segment only after [`Self::install_segments`] lists it.
    pub fn build_segment(&self, positions: PositionRange, sink: StripeSink<'_>) -> Result<BuiltSegment> {
        self.build_bounded_segment(positions, u64::MAX, sink)
    }

    /// As [`Self::build_segment`], but no block exceeds `max_block_bytes` by more than an entry.
    pub fn build_bounded_segment(
        &self,
        positions: PositionRange,
        max_block_bytes: u64,
        sink: StripeSink<'_>,
    ) -> Result<BuiltSegment> {
        self.run_builder(positions, &ErasedValues::new(), sink, |builder, sink| {
            builder.build_segment(max_block_bytes, sink)
        })
    }

    /// As [`Self::build_segment`] for the sealed segment at `positions`, but it reuses the stripes without `values`. If
    /// the new ones would exceed `max_bytes`, some of the values stay until the next call.
    pub fn rewrite_segment(
        &self,
        positions: PositionRange,
        values: &ErasedValues,
        max_bytes: u64,
        sink: StripeSink<'_>,
    ) -> Result<BuiltSegment> {
        self.run_builder(positions, values, sink, |builder, sink| match builder.inputs[..] {
            [segment] => SegmentRewriter { shared: &self.shared, builder, segment }.rewrite_segment(max_bytes, sink),
            _ => builder.build_segment(max_bytes, sink),
        })
    }

    pub(super) fn run_builder<Output>(
        &self,
        positions: PositionRange,
        erased_values: &ErasedValues,
        sink: StripeSink<'_>,
        build: impl Fn(&SegmentBuilder<'_>, StripeSink<'_>) -> Result<(Arc<Segment>, Output)>,
    ) -> Result<Output> {
        let view = self.shared.get_view();
        let is_staged = *positions.end() > view.get_position();
        let staged_runs = is_staged.then(|| Some(self.staging.lock().as_ref()?.runs.clone())).flatten();
        let new_stripes = Mutex::new(Vec::new());
        let sink = |hash, stripe| {
            new_stripes.lock().push(hash);
            sink(hash, stripe)
        };
        let result = self.shared.run_with_repair(|| {
            let staged_view = staged_runs.as_ref().map(|runs| evaluate_runs(&self.shared, &view, runs, &positions));
            let staged_view = staged_view.transpose()?;
            let view = staged_view.as_ref().unwrap_or(&view);
            build(&SegmentBuilder::new(&self.shared, view, &positions, erased_values), &sink)
        });
        if result.is_err() {
            // The server needs free space to commit, and only a commit leads to `retain_stripes`.
            for (id, kind) in itertools::iproduct!(new_stripes.into_inner(), FileKind::STRIPE_KINDS) {
                self.shared.files.remove_unused_file(FileName { kind, id })?;
            }
        }
        if is_staged {
            // The evaluated writes are as large as the load, and placing its stripes takes long.
            self.shared.files.remove_unused_files(FileKind::Staged)?;
        }
        let (segment, description) = result?;
        let mut built_segments = self.built_segments.lock();
        built_segments.push_front(segment);
        built_segments.truncate(MAX_BUILT_SEGMENTS);
        Ok(description)
    }

    /// Returns whether the stripe with `hash` was ingested or built here, by this process or an earlier one.
    pub fn has_stripe(&self, hash: Hash) -> bool {
        let has_file = |kind| self.shared.files.get_handle(FileName { kind, id: hash }).has_valid_root();
        FileKind::STRIPE_KINDS.into_iter().any(has_file)
    }

    /// Turns a segment's stripe into its local form. Stripes may arrive in any order, on any number of threads.
    /// Those that come first in [`BuiltSegment::stripes`] should arrive first, because the others wait for them on disk.
    pub fn ingest_stripe(&self, stripe: &[u8]) -> Result<()> {
        self.shared
            .run_with_repair(|| self.shared.ingester.ingest_stripe(&self.shared.files, stripe, BlockForm::Automatic))?;
        self.maintenance.request_pass();
        Ok(())
    }

    /// Lets segments be installed before their stripes with [`super::BuiltStripe::is_attachment`] are ingested. Until then,
    /// a read that needs one fails with [`super::StoreError::Pending`].
    pub fn allow_pending_attachments(&self) {
        self.allows_pending_attachments.store(true, Ordering::Relaxed);
    }

    /// Sets where the store finds a stripe again when its local form is damaged.
    pub fn set_stripe_source(&self, load_stripe: impl Fn(Hash) -> Option<Bytes> + Send + Sync + 'static) {
        *self.shared.stripe_source.write() = Some(Box::new(load_stripe));
    }

    /// Makes `listings`, oldest first, the sealed log, and drops the entries of the tail that they cover.
    pub fn install_segments(&self, listings: &[SegmentListing]) -> Result<()> {
        let _install = self.shared.install_lock.lock();
        self.shared.run_with_repair(|| {
            let current = self.shared.get_view();
            let mut view = View::new(self.resolve_segments(listings, &current)?, current.checkpoints.clone())?;
            // Most of the remaining tail is copied while `apply` continues; only the rest is copied under its lock.
            view.catch_up_with(&current.tail)?;
            let _writer = self.shared.writer_lock.lock();
            view.catch_up_with(&self.shared.get_view().tail)?;
            self.built_segments.lock().retain(|built| view.segments.iter().all(|segment| segment.id != built.id));
            Ok(self.shared.publish_view(view))
        })?;
        self.shared.ingester.release_dictionaries(&self.shared.files);
        self.maintenance.request_pass();
        self.release_sealed_staging()
    }

    /// Empties the log of a server that has lost its epoch, so that [`Self::retain_stripes`] can delete its files.
    pub fn uninstall_segments(&self) -> Result<()> {
        self.discard_staged()?;
        let _locks = (self.shared.install_lock.lock(), self.shared.writer_lock.lock());
        self.built_segments.lock().clear();
        self.shared.publish_view(View::default());
        Ok(self.shared.files.remove_unused_files(FileKind::Index)?)
    }

    /// Deletes the local form of each stripe that is not in `retained`, installed, newly built or being read.
    pub fn retain_stripes(&self, retained: &HashSet<Hash>) -> Result<()> {
        let files = &self.shared.files;
        self.shared.ingester.retain_deferred_blocks(retained);
        let view = self.shared.get_view();
        let installed: HashSet<_> =
            view.segments.iter().flat_map(|segment| segment.list_blocks()).map(|block| block.file.name.id).collect();
        files.remote.retain_blocks(|hash| retained.contains(&hash) || installed.contains(&hash))?;
        self.shared.ingester.release_dictionaries(&self.shared.files);
        for kind in FileKind::STRIPE_KINDS {
            let _handles: Vec<_> = retained.iter().map(|&id| files.get_handle(FileName { kind, id })).collect();
            files.remove_unused_files(kind)?;
        }
        // The pass deletes the index candidates of those blocks.
        self.maintenance.request_pass();
        Ok(())
    }

    pub(super) fn resolve_segments(&self, listings: &[SegmentListing], current: &View) -> Result<Arc<[Arc<Segment>]>> {
        let known: Vec<_> = current.segments.iter().chain(&*self.built_segments.lock()).cloned().collect();
        let mut previous_end = WritePosition(0);
        let resolve_segment = |listing: &SegmentListing| {
            let positions = get_next_position(previous_end)..=listing.last_position;
            previous_end = listing.last_position;
            let id = compute_segment_id(listing.stripes.iter().copied());
            match known.iter().find(|segment| segment.id == id && segment.positions == positions) {
                Some(segment) => Ok(segment.clone()),
                None => self.open_segment(listing, positions).map(Arc::new),
            }
        };
        listings.iter().map(resolve_segment).collect()
    }

    pub(super) fn open_segment(&self, listing: &SegmentListing, positions: PositionRange) -> Result<Segment> {
        let (files, ingester) = (&self.shared.files, &self.shared.ingester);
        // Only a block tells which stripes are its values, so any other failure counts once all blocks are open.
        let (mut blocks, mut dictionary_parts, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        for &hash in &listing.stripes {
            match DictionaryPart::open(files, hash) {
                Ok(part) => dictionary_parts.push(part),
                // The block's dictionary was lost.
                Err(_) if listing.has_gaps && ingester.is_deferred(hash) => {}
                Err(_) if files.get_handle(FileName { kind: FileKind::Value, id: hash }).has_valid_root() => {}
                Err(_) => match ingester.open_block(files, hash) {
                    Ok(block) => blocks.push(block),
                    Err(error) => failures.push((hash, error)),
                },
            }
        }
        let (listed_hashes, mut values): (HashSet<_>, Vec<_>) = (listing.stripes.iter().collect(), Vec::new());
        for block in &blocks {
            for reference in block.read_value_references()? {
                values.push(ExternalValue::open(
                    files,
                    reference,
                    listed_hashes.contains(&reference.stripe_hash),
                    listing.has_gaps,
                ));
            }
        }
        let allows_pending = self.allows_pending_attachments.load(Ordering::Relaxed);
        let attachments = values.iter().map(|value| value.reference).filter(|reference| reference.is_attachment);
        let attachment_hashes: HashSet<_> = attachments.map(|reference| reference.stripe_hash).collect();
        match failures.into_iter().find(|(hash, _)| !(allows_pending && attachment_hashes.contains(hash))) {
            Some((_, error)) => Err(error),
            None => Segment::assemble(positions, listing.has_gaps, blocks, dictionary_parts, values),
        }
    }
}
