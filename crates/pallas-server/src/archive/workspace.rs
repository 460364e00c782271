//! A workspace on disk: stripe files and a record store.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::KeyId;
use pallas_server_core::archive::worker::{WorkResult, WorkspaceIo};
use pallas_server_core::archive::{
    BlockFormat, LocalInventory, Reencryption, SegmentListing, StripeRange, WorkError, WorkOutput,
};
use pallas_server_core::erasure::{ErasedValues, ErasureSurvey};
use pallas_server_core::salvage::QueryFailure;
use pallas_wire::content::ContentChunk;
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::stripe::{FragmentId, StripeContent};
use parking_lot::Mutex;

use super::stripe_files::{FileId, StripeFiles};
use crate::seed_reads::{STRIPE_TIMEOUT, read_with_timeout};
use crate::store::{BuiltSegment, BuiltStripe, PositionRange, RecordStore, StoreError, StripeSink};

#[derive(Clone)]
pub(super) struct DiskWorkspace {
    pub files: StripeFiles,
    /// Resolved at each use, because a disk may be plugged in later.
    pub seed_directories: Vec<Arc<Path>>,
    pub store: Arc<RecordStore>,
}

impl DiskWorkspace {
    pub fn open(directory: &Path, store: Arc<RecordStore>) -> std::io::Result<Self> {
        let files = StripeFiles::open(directory)?;
        let source = files.clone();
        store.set_stripe_source(move |hash| source.read_verified_stripe(hash));
        Ok(Self { files, seed_directories: Vec::new(), store })
    }

    fn write_segment(&self, build: impl FnOnce(StripeSink<'_>) -> Result<BuiltSegment, StoreError>) -> WorkResult {
        let new_contents = Mutex::new(BTreeMap::new());
        let segment = build(&|hash, stripe| {
            new_contents.lock().insert(hash, StripeContent::from_stripe(hash, &stripe));
            self.files.write_file(FileId::Stripe(hash), &stripe)
        })?;
        // The manifest has the size of the outline of each reused stripe.
        let describe_stripe = |stripe: &BuiltStripe| {
            let content = StripeContent::new(stripe.hash, stripe.size.try_into().map_err(WorkError::from_cause)?);
            Ok(new_contents.lock().remove(&stripe.hash).unwrap_or(content))
        };
        let stripes = segment.stripes.iter().map(describe_stripe).collect::<WorkResult<_>>()?;
        let attachment_count = segment.stripes.iter().filter(|stripe| stripe.is_attachment).count();
        Ok(WorkOutput::Built { stripes, attachment_count, raw_bytes: segment.raw_bytes })
    }
}

impl WorkspaceIo for DiskWorkspace {
    fn list_inventory(&self) -> WorkResult<LocalInventory> {
        let mut inventory = self.files.list_inventory().map_err(WorkError::from_cause)?;
        for directory in &self.seed_directories {
            let list_seed = |directory: &Path| StripeFiles::open_seed(directory).list_inventory();
            let result = read_with_timeout(directory, STRIPE_TIMEOUT, list_seed);
            match result.unwrap_or_else(|| Err(std::io::ErrorKind::TimedOut.into())) {
                Ok(seed) => {
                    let stripe_count = seed.stripes.len();
                    tracing::info!(path = %directory.display(), stripe_count, "listed the seed directory");
                    inventory.stripes.extend(seed.stripes);
                }
                Err(error) => tracing::warn!(path = %directory.display(), %error, "cannot read the seed directory"),
            }
        }
        Ok(inventory)
    }

    fn read_stripe(&self, hash: Hash) -> Option<Bytes> {
        self.files.read_file(FileId::Stripe(hash))
    }

    fn read_key_id(&self, hash: Hash) -> Option<KeyId> {
        self.files.read_key_id(hash)
    }

    fn read_seed_stripe(&self, hash: Hash) -> Option<Bytes> {
        let read_seed = move |directory: &Path| StripeFiles::open_seed(directory).read_verified_stripe(hash);
        self.seed_directories.iter().find_map(|directory| read_with_timeout(directory, STRIPE_TIMEOUT, read_seed)?)
    }

    fn write_stripe(&mut self, hash: Hash, stripe: Bytes) -> WorkResult<()> {
        Ok(self.files.write_file(FileId::Stripe(hash), &stripe)?)
    }

    fn read_fragment(&self, id: FragmentId) -> Option<Bytes> {
        self.files.read_file(FileId::Fragment(id))
    }

    fn write_fragment(&mut self, id: FragmentId, fragment: Bytes) -> WorkResult<()> {
        Ok(self.files.write_file(FileId::Fragment(id), &fragment)?)
    }

    fn retain_stripes(&mut self, hashes: BTreeSet<Hash>) -> WorkResult<()> {
        self.files.retain_stripes(&hashes)?;
        Ok(self.store.retain_stripes(&hashes.into_iter().collect())?)
    }

    fn ingest_stripe(&mut self, hash: Hash, stripe: &[u8]) -> WorkResult<()> {
        if !self.store.has_stripe(hash) {
            self.store.ingest_stripe(stripe)?;
        }
        Ok(())
    }

    fn ingest_outline(&mut self, content: StripeContent, prefix: &[u8]) -> bool {
        self.store.ingest_outline(content, prefix).is_ok()
    }

    fn store_ranges(&mut self, ranges: Vec<(StripeRange, Bytes)>) -> WorkResult<Vec<Hash>> {
        Ok(Vec::from_iter(self.store.store_ranges(ranges)?))
    }

    fn set_block_format(&mut self, format: BlockFormat) {
        self.store.set_outline_writing(format.writes_outlines);
        self.store.set_chunk_packing(format.packs_chunks);
    }

    fn allow_pending_attachments(&mut self) {
        self.store.allow_pending_attachments();
    }

    fn install_segments(&mut self, listings: &[SegmentListing]) -> WorkResult<()> {
        Ok(self.store.install_segments(listings)?)
    }

    fn run_query(&self, query: Query) -> Result<QueryResult, QueryFailure> {
        let answer = self.store.run_query(&query, &[]).map_err(|error| QueryFailure(error.to_string()))?;
        answer.result.map_err(|error| QueryFailure(error.to_string()))
    }

    fn build_segment(&mut self, positions: PositionRange, max_block_bytes: u64) -> WorkResult {
        self.write_segment(|sink| self.store.build_bounded_segment(positions, max_block_bytes, sink))
    }

    fn merge_key_range(&mut self, positions: PositionRange, max_bytes: u64, max_block_bytes: u64) -> WorkResult {
        self.write_segment(|sink| self.store.merge_key_range(positions, max_bytes, max_block_bytes, sink))
    }

    fn find_unmerged_segment(&self) -> Option<PositionRange> {
        self.store.find_unmerged_segment()
    }

    fn write_content(&mut self, salt: [u8; 16], chunks: Vec<ContentChunk>) -> WorkResult<StripeContent> {
        let (hash, stripe) = self.store.encode_content(salt, chunks)?;
        self.files.write_file(FileId::Stripe(hash), &stripe)?;
        // A batch that names the stripe counts as durable here (rule T2).
        self.files.sync_directory()?;
        Ok(StripeContent::from_stripe(hash, &stripe))
    }

    fn decode_content(&self, stripe: &[u8]) -> WorkResult<Vec<ContentChunk>> {
        Ok(self.store.decode_content(stripe)?)
    }

    fn reencrypt_stripes(&mut self, step: &Reencryption) -> WorkResult<BTreeMap<Hash, StripeContent>> {
        Ok(self.store.reencrypt_segment(step, &|hash, stripe| self.files.write_file(FileId::Stripe(hash), &stripe))?)
    }

    fn survey_erasures(&self, after: WritePosition, seed: [u8; 32]) -> WorkResult<ErasureSurvey> {
        Ok(self.store.survey_erasures(after, seed)?)
    }

    fn rewrite_segment(&mut self, positions: PositionRange, values: &ErasedValues, max_bytes: u64) -> WorkResult {
        self.write_segment(|sink| self.store.rewrite_segment(positions, values, max_bytes, sink))
    }
}

impl From<StoreError> for WorkError {
    fn from(error: StoreError) -> Self {
        match error {
            // The store has already tried the local stripe, so the archive must pull it from the devices.
            StoreError::Damaged { file } => Self::Damaged(file.id),
            StoreError::Pending(missing) => Self::Damaged(missing.hash),
            StoreError::Io(error) => error.into(),
            error => Self::from_cause(error),
        }
    }
}
