//! A workspace in memory, for tests and the simulator.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::seekable::read_prefix_size;
use pallas_model::erasure::{ErasureIndex, remove_value};
use pallas_wire::content::ContentChunk;
use pallas_wire::query::{Query, QueryResult};
use pallas_wire::stripe::{FragmentId, StripeContent, verify_stripe};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::effect::{BlockFormat, LocalInventory, Reencryption, SegmentListing, StripeRange, WorkError, WorkOutput};
use super::memory_outlines::{RemoteBlocks, decrypt_outline, encrypt_outlined_block};
use super::worker::{WorkResult, WorkspaceIo};
use crate::erasure::{ErasedValues, ErasureSurvey, survey_erasures};
use crate::salvage::QueryFailure;

const CIPHER_DOMAIN: &str = "pallas memory stripe";
const MAX_BLOCK_BYTES: usize = 1 << 30;
const MIN_COMPRESSED_VALUE_BYTES: usize = 16 << 10;

/// The part of a workspace that survives a restart.
#[derive(Clone, Debug, Default)]
pub struct MemoryFiles {
    pub stripes: BTreeMap<Hash, Bytes>,
    pub fragments: BTreeMap<FragmentId, Bytes>,
}

/// The defaults are those of entries that have no keys, and so no erasures.
pub trait MemoryEntry: Clone + Serialize + DeserializeOwned {
    fn survey_erasures(log: &[Self], _after: WritePosition, _seed: [u8; 32]) -> ErasureSurvey {
        ErasureSurvey { settled_position: WritePosition(log.len() as u64), ..ErasureSurvey::default() }
    }

    /// Returns what the entry counts towards the limit on a block.
    fn estimate_stored_bytes(&self) -> u64 {
        0
    }

    /// Returns the `entries` of one segment without `values`, and without those that its own markers erase.
    fn remove_values(entries: &[Self], _values: &ErasedValues) -> Vec<Self> {
        entries.to_vec()
    }
}

impl MemoryEntry for Bytes {}

impl MemoryEntry for LogEntry {
    fn survey_erasures(log: &[Self], after: WritePosition, seed: [u8; 32]) -> ErasureSurvey {
        let Ok(survey) = survey_erasures(log, after, seed);
        survey
    }

    fn estimate_stored_bytes(&self) -> u64 {
        if self.value.len() < MIN_COMPRESSED_VALUE_BYTES {
            self.value.len() as u64
        } else {
            compress(&self.value).len() as u64
        }
    }

    fn remove_values(entries: &[Self], values: &ErasedValues) -> Vec<Self> {
        let erasures = ErasureIndex::from_iter(entries);
        let filter_entry = |entry: Self| match values.contains(&(entry.key.clone(), entry.position)) {
            true => remove_value(entry),
            false => erasures.mask_entry(entry),
        };
        entries.iter().cloned().map(filter_entry).collect()
    }
}

/// Its record store is a list with one `Entry` for each write position.
#[derive(Clone, Debug)]
pub struct MemoryWorkspace<Entry> {
    pub files: MemoryFiles,
    /// Stripes are encrypted only after a rekey.
    pub keyring: Keyring,
    /// The installed segments' entries, followed by whatever the caller has appended.
    pub log: Vec<Entry>,
    pub run_query: fn(&[Entry], Query) -> Result<QueryResult, QueryFailure>,
    /// One in this many entries gets a stripe of an attachment. That stripe holds no entry, so the log is whole without it.
    pub attachment_interval: Option<u64>,
    /// Whether segments may be installed before their attachments are ingested.
    allows_pending_attachments: bool,
    entries_per_stripe: usize,
    installed_stripes: BTreeSet<Hash>,
    ingested: BTreeMap<Hash, Vec<Entry>>,
    /// The last position of each installed block.
    block_ends: BTreeSet<u64>,
    listings: Vec<SegmentListing>,
    writes_outlines: bool,
    remote_blocks: RemoteBlocks,
}

impl<Entry> MemoryWorkspace<Entry> {
    pub fn new(files: MemoryFiles, entries_per_stripe: usize) -> Self {
        let run_query = |_: &[Entry], _| Err(QueryFailure("`run_query` is not set".into()));
        Self {
            files,
            keyring: Keyring::new(DataKey([0; 32])),
            log: Vec::new(),
            run_query,
            attachment_interval: None,
            allows_pending_attachments: false,
            entries_per_stripe,
            installed_stripes: BTreeSet::new(),
            ingested: BTreeMap::new(),
            block_ends: BTreeSet::new(),
            listings: Vec::new(),
            writes_outlines: false,
            remote_blocks: RemoteBlocks::default(),
        }
    }

    /// Returns no entries for a stripe of the manifest.
    pub fn get_stripe_entries(&self, hash: Hash) -> &[Entry] {
        self.ingested.get(&hash).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the entries of the installed blocks that are remote, each with its stripe and its index in that.
    pub fn iter_remote_entries(&self) -> impl Iterator<Item = (Hash, usize, &Entry)> {
        let hashes = self.remote_blocks.0.keys().copied().filter(|hash| self.installed_stripes.contains(hash));
        hashes.flat_map(|hash| {
            self.get_stripe_entries(hash).iter().enumerate().map(move |(index, entry)| (hash, index, entry))
        })
    }

    /// Lists the sections that have to be fetched before the entries that `is_needed` accepts may be read.
    pub fn list_missing_ranges(&self, is_needed: impl Fn(&Entry) -> bool) -> Vec<StripeRange> {
        let needed = self.iter_remote_entries().filter(|(.., entry)| is_needed(entry));
        needed.filter_map(|(hash, index, _)| self.remote_blocks.find_missing_range(hash, index)).collect()
    }
}

impl<Entry: MemoryEntry> WorkspaceIo for MemoryWorkspace<Entry> {
    fn list_inventory(&self) -> WorkResult<LocalInventory> {
        let mut inventory =
            LocalInventory { stripes: self.files.stripes.keys().copied().collect(), ..Default::default() };
        self.files.fragments.keys().for_each(|&id| inventory.add_fragment(id));
        Ok(inventory)
    }

    fn read_stripe(&self, hash: Hash) -> Option<Bytes> {
        self.files.stripes.get(&hash).cloned()
    }

    fn write_stripe(&mut self, hash: Hash, stripe: Bytes) -> WorkResult<()> {
        self.files.stripes.insert(hash, stripe);
        Ok(())
    }

    fn read_fragment(&self, id: FragmentId) -> Option<Bytes> {
        self.files.fragments.get(&id).cloned()
    }

    fn write_fragment(&mut self, id: FragmentId, fragment: Bytes) -> WorkResult<()> {
        self.files.fragments.insert(id, fragment);
        Ok(())
    }

    fn retain_stripes(&mut self, hashes: BTreeSet<Hash>) -> WorkResult<()> {
        self.files.stripes.retain(|hash, _| hashes.contains(hash));
        self.ingested.retain(|hash, _| hashes.contains(hash));
        self.files.fragments.clear();
        Ok(())
    }

    fn ingest_stripe(&mut self, hash: Hash, stripe: &[u8]) -> WorkResult<()> {
        let ((_first_position, entries), _) = self.decode_block(stripe)?;
        self.ingested.insert(hash, entries);
        self.remote_blocks.0.remove(&hash);
        Ok(())
    }

    fn ingest_outline(&mut self, content: StripeContent, prefix: &[u8]) -> bool {
        let Ok(((_, entries), _)) = self.decode_block(prefix) else { return false };
        if self.ingested.insert(content.hash, entries).is_none() {
            self.remote_blocks.0.insert(content.hash, (prefix.to_vec().into(), BTreeSet::new()));
        }
        true
    }

    fn store_ranges(&mut self, mut ranges: Vec<(StripeRange, Bytes)>) -> WorkResult<Vec<Hash>> {
        ranges.retain(|(range, section)| !self.remote_blocks.store_section(&self.keyring, *range, section));
        Ok(ranges.into_iter().map(|(range, _)| range.hash).collect())
    }

    fn set_block_format(&mut self, format: BlockFormat) {
        self.writes_outlines = format.writes_outlines;
    }

    fn allow_pending_attachments(&mut self) {
        self.allows_pending_attachments = true;
    }

    fn install_segments(&mut self, listings: &[SegmentListing]) -> WorkResult<()> {
        let (mut sealed, mut block_ends) = (Vec::new(), BTreeSet::new());
        let (hashes, mut pending) = (listings.iter().flat_map(|listing| &listing.stripes), BTreeSet::new());
        for &hash in hashes.clone() {
            match self.ingested.get(&hash) {
                Some(entries) => sealed.extend_from_slice(entries),
                None => _ = pending.insert(hash),
            }
            block_ends.insert(sealed.len() as u64);
        }
        if self.allows_pending_attachments && !pending.is_empty() {
            for stripe in sealed.iter().filter_map(|entry| self.encode_attachment(entry)) {
                self.list_encryptions(&stripe).iter().for_each(|stripe| _ = pending.remove(&Hash::compute(stripe)));
            }
        }
        if let Some(&hash) = pending.first() {
            return Err(WorkError::Damaged(hash));
        }
        self.installed_stripes = hashes.copied().collect();
        (self.block_ends, self.listings) = (block_ends, listings.to_vec());
        self.log.splice(..sealed.len().min(self.log.len()), sealed);
        Ok(())
    }

    fn run_query(&self, query: Query) -> Result<QueryResult, QueryFailure> {
        (self.run_query)(&self.log, query)
    }

    fn build_segment(&mut self, positions: RangeInclusive<WritePosition>, max_block_bytes: u64) -> WorkResult {
        let (mut blocks, mut block_bytes) = (Vec::<Block<Entry>>::new(), 0);
        for (position, entry) in (positions.start().0..).zip(self.read_entries(&positions, &ErasedValues::new())?) {
            let entry_bytes = entry.estimate_stored_bytes();
            match blocks.last_mut() {
                Some((_, entries)) if entries.len() < self.entries_per_stripe && block_bytes < max_block_bytes => {
                    entries.push(entry)
                }
                _ => {
                    blocks.push((position, vec![entry]));
                    block_bytes = 0;
                }
            }
            block_bytes += entry_bytes;
        }
        self.write_blocks(blocks)
    }

    /// A block counts as merged if the last position of its segment follows its entries.
    fn merge_key_range(&mut self, positions: RangeInclusive<WritePosition>, max_bytes: u64, _: u64) -> WorkResult {
        let inputs = self.listings.iter().filter(|listing| positions.contains(&listing.last_position));
        let hashes = Vec::from_iter(inputs.flat_map(|listing| listing.stripes.clone()));
        let (mut blocks, mut attachments, mut raw_bytes, mut new_bytes) = (Vec::new(), Vec::new(), 0, 0);
        for hash in hashes {
            let mut content = describe_stripe(&self.read_stripe(hash).ok_or(WorkError::Damaged(hash))?);
            let (block, merged_position) = self.read_block(hash)?;
            if block.1.is_empty() {
                attachments.push(content);
                continue;
            }
            raw_bytes += postcard::to_stdvec(&block).map_err(WorkError::from_cause)?.len() as u64;
            if (merged_position != Some(*positions.end()) || self.lacks_outline(hash)) && new_bytes <= max_bytes {
                let encoded = postcard::to_stdvec(&(&block, positions.end())).map_err(WorkError::from_cause)?;
                content = self.add_block(compress(&encoded), block.1.len())?;
                new_bytes += u64::from(content.size);
            }
            blocks.push(content);
        }
        Ok(WorkOutput::Built {
            attachment_count: attachments.len(),
            raw_bytes,
            stripes: [blocks, attachments].concat(),
        })
    }

    fn find_unmerged_segment(&self) -> Option<RangeInclusive<WritePosition>> {
        self.listings.iter().find_map(|listing| {
            let blocks = listing.stripes.iter().filter_map(|&hash| self.read_block(hash).ok());
            let mut blocks = blocks.filter(|((_, entries), _)| !entries.is_empty());
            let ((first_position, _), merged_position) = blocks.next()?;
            (merged_position.is_some() && blocks.any(|(_, other)| other != merged_position)
                || listing.stripes.iter().any(|&hash| self.lacks_outline(hash)))
            .then_some(WritePosition(first_position)..=listing.last_position)
        })
    }

    fn write_content(&mut self, salt: [u8; 16], chunks: Vec<ContentChunk>) -> WorkResult<StripeContent> {
        let plaintext = postcard::to_stdvec(&(salt, chunks)).map_err(WorkError::from_cause)?;
        let stripe = self.encrypt_stripe(self.keyring.get_current_id(), &plaintext);
        let content = describe_stripe(&stripe);
        self.write_stripe(content.hash, stripe.into()).map(|()| content)
    }

    fn decode_content(&self, stripe: &[u8]) -> WorkResult<Vec<ContentChunk>> {
        Ok(postcard::from_bytes::<([u8; 16], _)>(&self.decrypt_stripe(stripe)?).map_err(WorkError::from_cause)?.1)
    }

    fn reencrypt_stripes(&mut self, step: &Reencryption) -> WorkResult<BTreeMap<Hash, StripeContent>> {
        let replace_stripe = |&hash: &Hash| {
            let stripe = self.read_stripe(hash).and_then(|stripe| verify_stripe(hash, stripe));
            let stripe = stripe.ok_or(WorkError::Damaged(hash))?;
            let plaintext = self.decrypt_stripe(&stripe)?;
            let replacement = match read_prefix_size(&stripe) {
                Some(_) => encrypt_outlined_block(&self.keyring, &plaintext, self.get_stripe_entries(hash).len()),
                None => self.encrypt_stripe(self.keyring.get_current_id(), &plaintext),
            };
            Ok((hash, self.store_stripe(replacement)?))
        };
        step.selected.iter().map(replace_stripe).collect()
    }

    fn survey_erasures(&self, after: WritePosition, seed: [u8; 32]) -> WorkResult<ErasureSurvey> {
        Ok(Entry::survey_erasures(&self.log, after, seed))
    }

    /// A block that loses no value is encoded to the same stripe as before.
    fn rewrite_segment(
        &mut self,
        positions: RangeInclusive<WritePosition>,
        values: &ErasedValues,
        max_bytes: u64,
    ) -> WorkResult {
        let ends = self.block_ends.range(positions.start().0..=positions.end().0).copied();
        let bounds = Vec::from_iter(std::iter::once(positions.start().0 - 1).chain(ends));
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for pair in bounds.windows(2).rev() {
            let range = WritePosition(pair[0] + 1)..=WritePosition(pair[1]);
            let mut entries = self.read_entries(&range, &ErasedValues::new())?;
            if values.iter().any(|(_, position)| range.contains(position)) {
                let block_bytes: u64 = entries.iter().map(Entry::estimate_stored_bytes).sum();
                if byte_count == 0 || byte_count + block_bytes <= max_bytes {
                    entries = self.read_entries(&range, values)?;
                }
                byte_count += block_bytes;
            }
            blocks.insert(0, (range.start().0, entries));
        }
        self.write_blocks(blocks)
    }
}

/// The first position and the entries of one stripe.
type Block<Entry> = (u64, Vec<Entry>);

impl<Entry: MemoryEntry> MemoryWorkspace<Entry> {
    fn read_entries(&self, positions: &RangeInclusive<WritePosition>, erased: &ErasedValues) -> WorkResult<Vec<Entry>> {
        let (first, last) = (positions.start().0, positions.end().0);
        let entries =
            self.log.get(first as usize - 1..last as usize).map(|entries| Entry::remove_values(entries, erased));
        entries.ok_or_else(|| WorkError::Failed(format!("the log lacks positions {first} to {last}")))
    }

    /// Also returns the last position of the segment for which a merge by key range has encoded the block.
    fn read_block(&self, hash: Hash) -> WorkResult<(Block<Entry>, Option<WritePosition>)> {
        let stripe = self.read_stripe(hash).and_then(|stripe| verify_stripe(hash, stripe));
        self.decode_block(&stripe.ok_or(WorkError::Damaged(hash))?)
    }

    fn decode_block(&self, stripe: &[u8]) -> WorkResult<(Block<Entry>, Option<WritePosition>)> {
        let encoded = decompress(&self.decrypt_stripe(stripe)?, MAX_BLOCK_BYTES).map_err(WorkError::from_cause)?;
        let (block, remainder) = postcard::take_from_bytes(&encoded).map_err(WorkError::from_cause)?;
        Ok((block, postcard::from_bytes(remainder).ok()))
    }

    fn write_blocks(&mut self, blocks: Vec<Block<Entry>>) -> WorkResult {
        let (mut stripes, mut attachments, mut raw_bytes) = (Vec::new(), Vec::new(), 0);
        for block in blocks {
            let encoded = postcard::to_stdvec(&block).map_err(WorkError::from_cause)?;
            raw_bytes += encoded.len() as u64;
            // The space budget relies on a segment being compressed about as well as its batches.
            stripes.push(self.add_block(compress(&encoded), block.1.len())?);
            for (position, entry) in (block.0..).zip(&block.1) {
                let Some(stripe) = self.encode_attachment(entry) else { continue };
                // A merge takes over the listed attachments, without reading them.
                if self.block_ends.last().is_none_or(|&sealed_position| position > sealed_position) {
                    attachments.push(self.add_stripe(stripe)?);
                } else if let Some(stripe) = self.find_installed_stripe(&stripe) {
                    attachments.push(describe_stripe(&stripe));
                }
            }
        }
        Ok(WorkOutput::Built {
            attachment_count: attachments.len(),
            raw_bytes,
            stripes: [stripes, attachments].concat(),
        })
    }

    fn encrypt_stripe(&self, key_id: KeyId, plaintext: &[u8]) -> Vec<u8> {
        if key_id == KeyId::INITIAL {
            plaintext.to_vec()
        } else {
            self.keyring.encrypt_with(key_id, CIPHER_DOMAIN, plaintext)
        }
    }

    fn decrypt_stripe(&self, stripe: &[u8]) -> WorkResult<Vec<u8>> {
        if read_prefix_size(stripe).is_some() {
            return decrypt_outline(&self.keyring, stripe)
                .ok_or_else(|| WorkError::from_cause("an outline is not authentic"));
        }
        if KeyId::from_ciphertext(stripe) == KeyId::INITIAL {
            return Ok(stripe.to_vec());
        }
        self.keyring.decrypt(CIPHER_DOMAIN, stripe).map_err(WorkError::from_cause)
    }

    /// Lists the stripe of `plaintext` under each key.
    fn list_encryptions(&self, plaintext: &[u8]) -> Vec<Vec<u8>> {
        let later_keys = self.keyring.list_later_keys();
        let key_ids = later_keys.iter().map(KeyId::from_key).chain([KeyId::INITIAL]);
        key_ids.map(|id| self.encrypt_stripe(id, plaintext)).collect()
    }

    fn find_installed_stripe(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        self.list_encryptions(plaintext)
            .into_iter()
            .find(|stripe| self.installed_stripes.contains(&Hash::compute(stripe)))
    }

    /// Returns whether the local stripe `hash` is a block that has to be rewritten for the restore policy.
    fn lacks_outline(&self, hash: Hash) -> bool {
        self.writes_outlines
            && !self.get_stripe_entries(hash).is_empty()
            && self.read_stripe(hash).is_some_and(|stripe| read_prefix_size(&stripe).is_none())
    }

    fn add_block(&mut self, plaintext: Vec<u8>, entry_count: usize) -> WorkResult<StripeContent> {
        let outlined =
            self.installed_stripes.iter().filter(|&&hash| self.get_stripe_entries(hash).len() == entry_count);
        let mut installed = outlined.filter_map(|&hash| {
            self.read_stripe(hash)
                .filter(|stripe| read_prefix_size(stripe).is_some())
                .and_then(|stripe| verify_stripe(hash, stripe))
        });
        match installed.find(|stripe| decrypt_outline(&self.keyring, stripe).as_ref() == Some(&plaintext)) {
            Some(stripe) => self.store_stripe(stripe.into()),
            None if self.writes_outlines => {
                self.store_stripe(encrypt_outlined_block(&self.keyring, &plaintext, entry_count))
            }
            None => self.add_stripe(plaintext),
        }
    }

    /// An installed stripe keeps its key.
    fn add_stripe(&mut self, plaintext: Vec<u8>) -> WorkResult<StripeContent> {
        let installed = self.find_installed_stripe(&plaintext);
        self.store_stripe(installed.unwrap_or_else(|| self.encrypt_stripe(self.keyring.get_current_id(), &plaintext)))
    }

    fn store_stripe(&mut self, stripe: Vec<u8>) -> WorkResult<StripeContent> {
        let content = describe_stripe(&stripe);
        self.ingest_stripe(content.hash, &stripe)?;
        self.write_stripe(content.hash, stripe.into())?;
        Ok(content)
    }

    /// Returns `None` unless `entry` is one of those that `attachment_interval` selects.
    fn encode_attachment(&self, entry: &Entry) -> Option<Vec<u8>> {
        let interval = self.attachment_interval?;
        let id = u64::from_le_bytes(*Hash::compute(&postcard::to_stdvec(entry).ok()?).0.first_chunk()?);
        let empty_block: Block<Entry> = id.is_multiple_of(interval).then(|| (id, Vec::new()))?;
        Some(compress(&postcard::to_stdvec(&empty_block).ok()?))
    }
}

fn describe_stripe(stripe: &[u8]) -> StripeContent {
    StripeContent::from_stripe(Hash::compute(stripe), stripe)
}
