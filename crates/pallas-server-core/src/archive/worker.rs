//! Runs [`Work`] on a workspace. The real driver and the simulated ones differ only in their [`WorkspaceIo`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::erasure::decode_range;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_wire::content::ContentChunk;
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::stripe::{FragmentId, Stripe, StripeContent, verify_stripe};

use super::coding::{StripeCoder, decrypt_metadata, encrypt_metadata};
use super::effect::{
    BlockFormat, CodedRange, LocalInventory, Reencryption, SegmentListing, StripeRange, Work, WorkError, WorkOutput,
};
use super::manifest::HolderDigests;
use crate::erasure::{ErasedValues, ErasureSurvey};
use crate::salvage::{QueryFailure, read_writes};

pub type WorkResult<T = WorkOutput> = Result<T, WorkError>;

/// The stripe files and the record store of one workspace. Reads return unverified bytes, or `None` on any failure.
pub trait WorkspaceIo {
    fn list_inventory(&self) -> WorkResult<LocalInventory>;
    fn read_stripe(&self, hash: Hash) -> Option<Bytes>;
    /// Returns the key that a local stripe names.
    fn read_key_id(&self, hash: Hash) -> Option<KeyId> {
        Some(KeyId::from_ciphertext(&self.read_stripe(hash)?))
    }
    /// Returns a verified stripe from a backup or another server's disk.
    fn read_seed_stripe(&self, _hash: Hash) -> Option<Bytes> {
        None
    }
    fn write_stripe(&mut self, hash: Hash, stripe: Bytes) -> WorkResult<()>;
    fn read_fragment(&self, id: FragmentId) -> Option<Bytes>;
    fn write_fragment(&mut self, id: FragmentId, fragment: Bytes) -> WorkResult<()>;
    fn retain_stripes(&mut self, hashes: BTreeSet<Hash>) -> WorkResult<()>;
    fn ingest_stripe(&mut self, hash: Hash, stripe: &[u8]) -> WorkResult<()>;
    /// Returns whether `prefix` is the authentic outline of a stripe.
    fn ingest_outline(&mut self, content: StripeContent, prefix: &[u8]) -> bool;
    /// Returns the stripes of those of `ranges` that are not authentic.
    fn store_ranges(&mut self, ranges: Vec<(StripeRange, Bytes)>) -> WorkResult<Vec<Hash>>;
    fn set_block_format(&mut self, format: BlockFormat);
    /// See [`Work::InstallPartialSegments`].
    fn allow_pending_attachments(&mut self);
    fn install_segments(&mut self, listings: &[SegmentListing]) -> WorkResult<()>;
    /// Returns [`WorkOutput::Built`].
    fn build_segment(&mut self, positions: RangeInclusive<WritePosition>, max_block_bytes: u64) -> WorkResult;
    /// See [`Work::MergeKeyRange`].
    fn merge_key_range(
        &mut self,
        positions: RangeInclusive<WritePosition>,
        max_bytes: u64,
        max_block_bytes: u64,
    ) -> WorkResult;
    fn find_unmerged_segment(&self) -> Option<RangeInclusive<WritePosition>>;
    /// See [`Work::BuildContent`].
    fn write_content(&mut self, salt: [u8; 16], chunks: Vec<ContentChunk>) -> WorkResult<StripeContent>;
    fn decode_content(&self, stripe: &[u8]) -> WorkResult<Vec<ContentChunk>>;
    /// Returns the new stripe of each one that `step` has replaced.
    fn reencrypt_stripes(&mut self, step: &Reencryption) -> WorkResult<BTreeMap<Hash, StripeContent>>;
    fn survey_erasures(&self, after: WritePosition, seed: [u8; 32]) -> WorkResult<ErasureSurvey>;
    /// See [`Work::RewriteSegment`].
    fn rewrite_segment(
        &mut self,
        positions: RangeInclusive<WritePosition>,
        values: &ErasedValues,
        max_bytes: u64,
    ) -> WorkResult;
    fn run_query(&self, query: Query) -> Result<QueryResult, QueryFailure>;
}

/// Runs `work`. [`Work::CompareScratch`] and [`Work::DiscardScratch`] span workspaces, so they are left to the caller.
pub fn run_work(io: &mut impl WorkspaceIo, keyring: &Keyring, work: Work) -> WorkResult {
    match work {
        Work::ListStripes => io.list_inventory().map(WorkOutput::Listed),
        Work::CollectFragments { hash, data_count, kept_indexes, fragments } => {
            let first_id = FragmentId { stripe: hash, data_count, index: 0 };
            collect_fragments(io, keyring, first_id, &kept_indexes, fragments)
        }
        Work::ReadMetadata(hash) => {
            Ok(WorkOutput::Metadata { hash, payload: decrypt_metadata(keyring, &read_verified_stripe(io, hash)?)? })
        }
        Work::IngestStripe(hash) => {
            let stripe = read_verified_stripe(io, hash)?;
            io.ingest_stripe(hash, &stripe).map(|()| WorkOutput::Verified(hash))
        }
        Work::IngestOutline { content, data_count, prefixes } => {
            let range = StripeRange { hash: content.hash, offset: 0, length: content.outline_size };
            let (_, prefix) = decode_coded_range(CodedRange { range, data_count, extracts: prefixes });
            Ok(WorkOutput::OutlineRead { hash: content.hash, is_authentic: io.ingest_outline(content, &prefix) })
        }
        Work::StoreRanges(ranges) => {
            io.store_ranges(ranges.into_iter().map(decode_coded_range).collect()).map(WorkOutput::Filtered)
        }
        Work::SetBlockFormat(format) => {
            io.set_block_format(format);
            Ok(WorkOutput::Done)
        }
        Work::VerifyStripe(hash) => read_verified_stripe(io, hash).map(|_| WorkOutput::Verified(hash)),
        Work::InstallSegments(listings) => io.install_segments(&listings).map(|()| WorkOutput::Done),
        Work::InstallPartialSegments(listings) => {
            io.allow_pending_attachments();
            run_work(io, keyring, Work::InstallSegments(listings))
        }
        Work::BuildSegment { positions, max_block_bytes } => io.build_segment(positions, max_block_bytes),
        Work::MergeKeyRange { positions, max_bytes, max_block_bytes } => {
            io.merge_key_range(positions, max_bytes, max_block_bytes)
        }
        Work::FindUnmergedSegment => Ok(WorkOutput::Unmerged(io.find_unmerged_segment())),
        Work::SurveyErasures { after, seed } => Ok(WorkOutput::Surveyed(io.survey_erasures(after, seed)?.into())),
        Work::RewriteSegment { positions, values, max_bytes } => io.rewrite_segment(positions, &values, max_bytes),
        Work::FilterStripesByKey { key_id, mut hashes } => {
            hashes.retain(|&hash| io.read_key_id(hash) == Some(key_id));
            Ok(WorkOutput::Filtered(hashes))
        }
        Work::ReencryptSegment(step) => Ok(WorkOutput::Built {
            stripes: step.replace_stripes(&io.reencrypt_stripes(&step)?),
            attachment_count: step.attachment_count,
            raw_bytes: step.raw_bytes,
        }),
        Work::BuildMetadata(payloads) => {
            let stripes = payloads.iter().map(|payload| write_metadata(io, keyring, payload));
            Ok(WorkOutput::Built { attachment_count: 0, stripes: stripes.collect::<WorkResult<_>>()?, raw_bytes: 0 })
        }
        Work::BuildContent { salt, chunks } => {
            Ok(WorkOutput::Built { stripes: vec![io.write_content(salt, chunks)?], attachment_count: 1, raw_bytes: 0 })
        }
        Work::ReadContent(hash) => {
            let stripe = read_verified_stripe(io, hash)?;
            Ok(WorkOutput::Content { hash, chunks: io.decode_content(&stripe)? })
        }
        Work::EncodeFragments { hash, data_count, indexes } => {
            let coder = StripeCoder::new(keyring, hash, data_count);
            Ok(WorkOutput::Encoded {
                hash,
                fragments: coder.encode_fragments(&read_verified_stripe(io, hash)?, &indexes)?,
            })
        }
        Work::DigestFragments(lists) => {
            Ok(WorkOutput::Digested(lists.iter().map(|stripes| digest_fragments(io, keyring, stripes)).collect()))
        }
        Work::RetainStripes(hashes) | Work::DeleteOlderCopy { stripes: hashes, .. } => {
            io.retain_stripes(hashes).map(|()| WorkOutput::Done)
        }
        Work::ReadWrites(positions) => {
            read_writes(&|query| io.run_query(query), &positions).map(WorkOutput::Writes).map_err(WorkError::from_cause)
        }
        Work::PlanReplay(mut replay) => {
            let result = replay.plan_writes(&|query| io.run_query(query)).map_err(WorkError::from_cause);
            Ok(WorkOutput::Planned { replay, result })
        }
        Work::CompareScratch | Work::DiscardScratch => {
            Err(WorkError::Failed(format!("the driver did not handle {work:?}")))
        }
    }
}

/// Replaces a missing or damaged local stripe from the seed directory, if that has it.
fn read_verified_stripe(io: &mut impl WorkspaceIo, hash: Hash) -> WorkResult<Bytes> {
    if let Some(stripe) = io.read_stripe(hash).and_then(|stripe| verify_stripe(hash, stripe)) {
        return Ok(stripe);
    }
    let stripe = io.read_seed_stripe(hash).ok_or(WorkError::Damaged(hash))?;
    io.write_stripe(hash, stripe.clone())?;
    Ok(stripe)
}

/// Inconsistent extracts give no bytes, which fail their authentication like wrong ones.
fn decode_coded_range(CodedRange { range, data_count, extracts }: CodedRange) -> (StripeRange, Bytes) {
    let extracts = extracts.into_iter().map(|(index, extract)| (usize::from(index), extract));
    (range, decode_range(data_count, range.get_bytes(), extracts).unwrap_or_default().into())
}

fn collect_fragments(
    io: &mut impl WorkspaceIo,
    keyring: &Keyring,
    first_id: FragmentId,
    kept_indexes: &[u8],
    mut fragments: Vec<(u8, Bytes)>,
) -> WorkResult {
    let FragmentId { stripe: hash, data_count, .. } = first_id;
    let coder = StripeCoder::new(keyring, hash, data_count);
    let read_kept = |&index: &u8| Some((index, io.read_fragment(FragmentId { index, ..first_id })?));
    fragments.extend(kept_indexes.iter().filter_map(read_kept));
    fragments.retain(|(index, fragment)| coder.is_authentic(*index, fragment));
    if fragments.len() >= data_count.into() {
        io.write_stripe(hash, coder.decode_stripe(&fragments)?.into())?;
        return Ok(WorkOutput::Decoded(hash));
    }
    for (index, fragment) in fragments.iter().filter(|(index, _)| !kept_indexes.contains(index)) {
        io.write_fragment(FragmentId { index: *index, ..first_id }, fragment.clone())?;
    }
    Ok(WorkOutput::Incomplete { hash, kept_indexes: fragments.into_iter().map(|(index, _)| index).collect() })
}

/// Fails with the hash of the first of `stripes` that the disk cannot supply.
fn digest_fragments(io: &mut impl WorkspaceIo, keyring: &Keyring, stripes: &[Stripe]) -> Result<HolderDigests, Hash> {
    let mut digests = HolderDigests::default();
    for stripe in stripes {
        let content = read_verified_stripe(io, stripe.hash()).map_err(|_| stripe.hash())?;
        let indexes = stripe.locations.iter().map(|location| location.index);
        let fragments =
            StripeCoder::new(keyring, stripe.hash(), stripe.data_count).encode_unverified(&content, indexes);
        for (location, fragment) in stripe.locations.iter().zip(fragments) {
            digests.toggle_fragment(location.holder, &fragment);
        }
    }
    Ok(digests)
}

fn write_metadata(io: &mut impl WorkspaceIo, keyring: &Keyring, payload: &[u8]) -> WorkResult<StripeContent> {
    let stripe = encrypt_metadata(keyring, payload)?;
    let content = StripeContent::from_stripe(Hash::compute(&stripe), &stripe);
    io.write_stripe(content.hash, stripe.into())?;
    Ok(content)
}
