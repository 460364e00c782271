//! Stripes of content: chunks of attachments that are placed before their writes are logged, alone or in a pack.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::Ordering;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::block::MAX_BLOCK_RAW_SIZE;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::content::{ContentChunk, MIN_UNPACKED_CHUNK_BYTES};
use pallas_wire::stripe::StripeContent;
use pallas_wire::write::MAX_SMALL_ATTACHMENT_BYTES;

use super::RecordStore;
use super::builder::SegmentBuilder;
use super::error::{Result, StoreError};
use super::external_value::{Availability, ExternalValue, write_value_file};
use super::files::FileSet;
use super::stripe::{StripePayload, StripeSink, ValueReference, decrypt_payload, encrypt_payload};

/// The stripe that has the value of an unsealed entry.
#[derive(Clone, Copy)]
pub(super) struct PlacedContent {
    pub stripe: StripeContent,
    pub chunk_count: usize,
}

impl RecordStore {
    /// Returns the stripe with `chunks`, and its hash. `salt` gives equal chunks different stripes.
    pub fn encode_content(&self, salt: [u8; 16], chunks: Vec<ContentChunk>) -> Result<(Hash, Bytes)> {
        encode_content(&self.shared.files, salt, chunks)
    }

    /// Sets whether new blocks leave their small chunks to packs, which need format level 5.
    pub fn set_chunk_packing(&self, packs_chunks: bool) {
        self.shared.files.packs_chunks.store(packs_chunks, Ordering::Relaxed);
    }

    /// Undoes [`Self::encode_content`].
    pub fn decode_content(&self, stripe: &[u8]) -> Result<Vec<ContentChunk>> {
        match decrypt_payload(&self.shared.files.keyring, stripe)? {
            StripePayload::Content { chunks, .. } => decode_chunks(&chunks),
            _ => Err(StoreError::InvalidBlock),
        }
    }
}

fn encode_content(files: &FileSet, salt: [u8; 16], chunks: Vec<ContentChunk>) -> Result<(Hash, Bytes)> {
    let encoded = compress(&postcard::to_stdvec(&chunks).expect("postcard supports chunks")).into();
    encrypt_payload(
        &files.keyring,
        &StripePayload::Content { salt, chunks: encoded },
        |payload| matches!(payload, StripePayload::Content { chunks: actual, .. } if decode_chunks(actual).is_ok_and(|actual| actual == chunks)),
    )
}

pub(super) fn decode_chunks(encoded: &[u8]) -> Result<Vec<ContentChunk>> {
    let serialized = decompress(encoded, MAX_BLOCK_RAW_SIZE).ok();
    serialized.and_then(|serialized| postcard::from_bytes(&serialized).ok()).ok_or(StoreError::InvalidBlock)
}

/// Returns the contents of the local file of a stripe with `chunks`. Only that of a pack is larger than each value.
pub(super) fn encode_value_file(chunks: &[ContentChunk]) -> Bytes {
    match chunks {
        [chunk] => chunk.value.clone(),
        _ => postcard::to_stdvec(chunks).expect("postcard supports chunks").into(),
    }
}

/// Returns the value of the chunk `id` in the local file of a pack.
pub(super) fn find_packed_value(contents: &[u8], id: &str) -> Option<Bytes> {
    let chunks: Vec<ContentChunk> = postcard::from_bytes(contents).ok()?;
    chunks.into_iter().find(|chunk| chunk.id == id).map(|chunk| chunk.value)
}

fn create_chunk(entry: &LogEntry) -> ContentChunk {
    ContentChunk { id: entry.key.id.clone(), value: entry.value.clone() }
}

/// Writes the local file of `stripe`, which has the values of `entries`, and returns their external values.
fn create_values(files: &FileSet, stripe: StripeContent, entries: &[&LogEntry]) -> Result<Vec<ExternalValue>> {
    let chunks = entries.iter().copied().map(create_chunk).collect_vec();
    let file = write_value_file(files, stripe.hash, &encode_value_file(&chunks))?;
    let create_value = |entry: &&LogEntry| ExternalValue {
        reference: ValueReference {
            position: entry.position,
            stripe_hash: stripe.hash,
            stripe_size: stripe.size.into(),
            value_size: entry.value.len() as u64,
            is_attachment: true,
        },
        availability: Availability::Stored,
        file: file.clone(),
    };
    Ok(entries.iter().map(create_value).collect())
}

/// An import or an earlier format level has such chunks without a stripe. In a block, a rebuild could not defer them.
fn is_small_chunk(entry: &LogEntry) -> bool {
    entry.key.collection == CHUNK_COLLECTION
        && (MAX_SMALL_ATTACHMENT_BYTES + 1..MIN_UNPACKED_CHUNK_BYTES).contains(&entry.value.len())
}

/// Divides `entries`, which are sorted by key, into packs of about the size of a full chunk, without an id twice in one.
fn group_chunks<'a>(entries: &[&'a LogEntry]) -> Vec<Vec<&'a LogEntry>> {
    let (mut packs, mut byte_count) = (Vec::<Vec<&LogEntry>>::new(), 0);
    for &entry in entries {
        match packs.last_mut() {
            Some(pack) if byte_count < ATTACHMENT_CHUNK_BYTES && pack[pack.len() - 1].key != entry.key => {
                pack.push(entry)
            }
            _ => {
                packs.push(vec![entry]);
                byte_count = 0;
            }
        }
        byte_count += entry.value.len();
    }
    packs
}

/// Returns the hashes of the stripes that more than one of `values` name.
pub(super) fn list_packs<'a>(values: impl Iterator<Item = &'a ExternalValue>) -> HashSet<Hash> {
    values.map(|value| value.reference.stripe_hash).duplicates().collect()
}

impl SegmentBuilder<'_> {
    /// Returns the values of the unsealed entries whose stripes the new segment takes over. Those are the stripes of which
    /// it has every chunk, so that no stripe keeps bytes that an erasure could not find.
    pub fn adopt_placed_content(&self) -> Result<HashMap<WritePosition, ExternalValue>> {
        let placed = self.view.tail.list_placed_content().filter_map(|(entry, content)| {
            let entry = self.filter_entry(entry.clone()).filter(|entry| !entry.value.is_empty())?;
            Some((content.stripe.hash, (entry, content)))
        });
        let mut values = HashMap::new();
        for members in placed.into_group_map().into_values().filter(|members| members.len() == members[0].1.chunk_count)
        {
            let entries = members.iter().map(|(entry, _)| entry).collect_vec();
            let created = create_values(self.files, members[0].1.stripe, &entries)?;
            values.extend(created.into_iter().map(|value| (value.reference.position, value)));
        }
        Ok(values)
    }

    /// Moves those of `entries` to new packs whose old ones are outdated, or are unsealed and not among `placed`, and
    /// the small chunks that have no stripe.
    pub fn repack_values(
        &self,
        entries: &[LogEntry],
        placed: &HashMap<WritePosition, ExternalValue>,
        sink: StripeSink<'_>,
    ) -> Result<HashMap<WritePosition, ExternalValue>> {
        let (mut packs, mut values) = (BTreeMap::<Hash, Vec<LogEntry>>::new(), HashMap::new());
        let mut unpacked = Vec::new();
        for entry in entries.iter().filter(|entry| !placed.contains_key(&entry.position)) {
            if let Some(old) = self.find_missing_value(entry)
                && self.outdated_packs.contains(&old.reference.stripe_hash)
            {
                let entry = LogEntry { value: old.read_value(&entry.key)?, ..entry.clone() };
                packs.entry(old.reference.stripe_hash).or_default().push(entry);
            } else if let Some(old) =
                self.view.tail.placed_content.get(&entry.position).filter(|_| !entry.value.is_empty())
            {
                packs.entry(old.stripe.hash).or_default().push(entry.clone());
            } else if self.files.packs_chunks.load(Ordering::Relaxed) && is_small_chunk(entry) {
                unpacked.push(entry);
            }
        }
        for members in packs.values().map(|members| members.iter().collect_vec()).chain(group_chunks(&unpacked)) {
            let created = self.create_pack(&members, sink)?;
            values.extend(created.into_iter().map(|value| (value.reference.position, value)));
        }
        Ok(values)
    }

    /// Passes a new pack with the values of `entries`, whose ids differ, to `sink`.
    fn create_pack(&self, entries: &[&LogEntry], sink: StripeSink<'_>) -> Result<Vec<ExternalValue>> {
        let salt = u128::from(entries[0].position.0).to_le_bytes();
        let (hash, stripe) = encode_content(self.files, salt, entries.iter().copied().map(create_chunk).collect())?;
        let values =
            create_values(self.files, StripeContent { outline_size: 0, hash, size: stripe.len() as u32 }, entries)?;
        sink(hash, stripe)?;
        Ok(values)
    }
}
