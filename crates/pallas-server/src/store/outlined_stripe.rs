//! Builds the stripe of a block under the restore policy `on-demand`: its outline, small sections, and the metadata.

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::block::{Dictionary, MIN_SECTIONED_SEGMENT_SIZE, join_sections};
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::seekable::{PART_OVERHEAD, SeekableCipher, read_prefix_size};
use pallas_wire::index::IndexDefinition;

use super::block::BlockSummary;
use super::builder::SegmentBuilder;
use super::error::{Result, StoreError};
use super::file_name::FileKind;
use super::index_candidates::{Candidate, visit_candidates};
use super::indexer::compute_index_id;
use super::layer::Layer;
use super::outline::{Outline, OutlineIndex};
use super::stripe::{BlockMetadata, CIPHER_DOMAIN, FORMAT, StripePayload, encrypt_payload, holds_entries};
use super::view::View;

/// A segment of this size has a dictionary with static models.
const MIN_OUTLINED_SEGMENT_BYTES: u64 = if cfg!(test) { 1 << 20 } else { MIN_SECTIONED_SEGMENT_SIZE };

#[derive(PartialEq)]
pub(super) struct OutlinedBlock {
    pub outline: Outline,
    sections: Vec<Bytes>,
    /// The output of [`BlockMetadata::encode_verified`], without the value references.
    metadata: Bytes,
}

/// Returns the cipher and the outline of the stripe that starts with `prefix`.
pub(super) fn open_outline(keyring: &Keyring, prefix: &[u8]) -> Result<(SeekableCipher, Outline)> {
    let opened = SeekableCipher::open_prefix(keyring, CIPHER_DOMAIN, prefix);
    let (cipher, head) = opened.map_err(|error| FORMAT.report_keyring_error(error))?;
    Ok((cipher, Outline::decode(&head)?))
}

/// Returns the offset in the stripe that starts with `prefix` of each section of its `outline`, and that of the metadata.
pub(super) fn list_part_offsets(prefix: &[u8], outline: &Outline) -> Vec<u32> {
    let mut offsets = vec![read_prefix_size(prefix).unwrap_or_default()];
    for (index, size) in outline.section_sizes.iter().enumerate() {
        offsets.push(offsets[index] + size + PART_OVERHEAD as u32);
    }
    offsets
}

impl OutlinedBlock {
    pub fn encrypt(&self, keyring: &Keyring) -> Vec<u8> {
        let head = self.outline.encode();
        let others = self.sections.iter().chain([&self.metadata]).map(|part| &part[..]);
        SeekableCipher::encrypt_parts(keyring, CIPHER_DOMAIN, &[&head[..]].into_iter().chain(others).collect_vec())
    }

    pub fn decrypt(keyring: &Keyring, stripe: &[u8]) -> Result<Self> {
        let (cipher, outline) = open_outline(keyring, stripe)?;
        let offsets =
            list_part_offsets(stripe, &outline).into_iter().map(|offset| offset as usize).chain([stripe.len()]);
        let decrypt_part = |(start, end)| {
            let part = cipher.decrypt_part(start, stripe.get(start..end).unwrap_or_default());
            part.map(Bytes::from).map_err(|error| FORMAT.report_corruption(error))
        };
        let mut sections: Vec<Bytes> = offsets.tuple_windows().map(decrypt_part).try_collect()?;
        Ok(Self { outline, metadata: sections.pop().ok_or(StoreError::InvalidBlock)?, sections })
    }

    /// Returns the block and the metadata that a stripe without an outline would have.
    pub fn decode_parts(&self) -> Result<(Bytes, BlockMetadata)> {
        let metadata = BlockMetadata {
            value_references: self.outline.value_references.clone(),
            outline_index_ids: Some(self.outline.list_index_ids()),
            ..BlockMetadata::decode(&self.metadata)?
        };
        Ok((join_sections(self.outline.dictionary_hash, &self.sections)?.into(), metadata))
    }
}

/// What the blocks of one segment need, so that a spare serves them and their indexes on demand.
pub(super) struct OutlineRequirement {
    /// Each index with its collection. `None` if the blocks need no outlines.
    indexes: Option<Vec<(String, Hash)>>,
}

impl OutlineRequirement {
    pub fn new(writes_outlines: bool, view: &View, segment_raw_bytes: u64) -> Self {
        let indexes =
            view.list_definitions().map(|definition| (definition.collection.clone(), compute_index_id(definition)));
        Self {
            indexes: (writes_outlines && segment_raw_bytes >= MIN_OUTLINED_SEGMENT_BYTES).then(|| indexes.collect()),
        }
    }

    pub fn is_required(&self) -> bool {
        self.indexes.is_some()
    }

    pub fn is_met_by(&self, block: &BlockSummary) -> bool {
        let Some(indexes) = &self.indexes else { return true };
        let collections = &block.first_key.0.collection..=&block.last_key.0.collection;
        let mut required = indexes.iter().filter(|(collection, _)| collections.contains(&collection));
        block.outline_index_ids.as_ref().is_some_and(|ids| required.all(|(_, id)| ids.contains(id)))
    }
}

impl SegmentBuilder<'_> {
    pub fn get_outline_requirement(&self) -> OutlineRequirement {
        OutlineRequirement::new(self.writes_outlines, self.view, self.estimate_raw_bytes())
    }

    /// Returns the stripe of `entries` with an outline, if the store writes those and `dictionary` has static models.
    /// It then adds the indexes of that outline to `metadata`.
    pub fn encode_outlined_stripe(
        &self,
        dictionary: &Dictionary,
        entries: &[LogEntry],
        metadata: &mut BlockMetadata,
    ) -> Result<Option<(Hash, Bytes)>> {
        let Some(dictionary_hash) = dictionary.get_static_hash().filter(|_| self.writes_outlines) else {
            return Ok(None);
        };
        let sections = dictionary.encode_small_sections(entries);
        let mut outline =
            Outline::new(entries, &sections, dictionary_hash, |producer| self.find_last_sequence(producer))?;
        let collections = outline.first_key.0.collection.clone()..=outline.last_key.0.collection.clone();
        for definition in self.view.list_definitions().unique().filter(|index| collections.contains(&index.collection))
        {
            outline.indexes.extend(self.build_outline_index(&outline, entries, definition)?);
        }
        outline.value_references = std::mem::take(&mut metadata.value_references);
        let encoded_metadata = metadata.encode_verified();
        metadata.value_references.clone_from(&outline.value_references);
        let sections = sections.into_iter().map(|(_, section)| section).collect();
        let block = OutlinedBlock { outline, sections, metadata: encoded_metadata? };
        let (joined, decoded_metadata) = block.decode_parts()?;
        if !holds_entries(&joined, dictionary, entries) {
            // A defect of the columnar encoder must not stop sealing.
            tracing::error!(
                "the small sections of a block do not decode to its entries; storing it without an outline"
            );
            return Ok(None);
        }
        *metadata = decoded_metadata;
        let payload = StripePayload::Outlined(block.into());
        encrypt_payload(&self.files.keyring, &payload, |actual| *actual == payload).map(Some)
    }

    /// Returns the highest sequence of `producer` in the inputs that the new segment has in full.
    fn find_last_sequence(&self, producer: ProducerId) -> Option<u64> {
        let is_contained = |end: &WritePosition| self.positions.contains(end);
        let inputs = self
            .inputs
            .iter()
            .filter(|input| [input.positions.start(), input.positions.end()].into_iter().all(is_contained));
        inputs.filter_map(|input| input.get_last_sequence(producer)).max()
    }

    /// Returns `None` if a term depends on the state of a record in a bulk load, whose blocks are deleted as they are read.
    /// A later merge adds that index.
    fn build_outline_index(
        &self,
        outline: &Outline,
        entries: &[LogEntry],
        definition: &IndexDefinition,
    ) -> Result<Option<OutlineIndex>> {
        let is_bulk_load = self.list_input_blocks().any(|block| block.file.name.kind == FileKind::Staged);
        let (mut rows, mut is_complete) = (Vec::new(), true);
        let entries = entries.iter().filter(|entry| entry.key.collection == definition.collection);
        visit_candidates(entries.cloned().map(Ok), &[definition], |_, candidate| {
            let create_key = |id| RecordKey { collection: definition.collection.clone(), id };
            let (key, terms) = match candidate {
                Candidate::Row(row) => (create_key(row.id), vec![row.term]),
                Candidate::Unresolved(_) if is_bulk_load => {
                    is_complete = false;
                    return Ok(());
                }
                Candidate::Unresolved(id) => {
                    let key = create_key(id.into());
                    let terms = self.view.read_record_terms(definition, &key, *self.positions.end())?;
                    (key, terms)
                }
            };
            let section = outline.locate_entry(&key, WritePosition(u64::MAX));
            rows.extend(terms.into_iter().map(|term| (term, section)));
            Ok(())
        })?;
        Ok(is_complete.then(|| OutlineIndex::new(compute_index_id(definition), rows)))
    }
}
