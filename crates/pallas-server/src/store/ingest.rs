//! Turns stripes into local files, in whatever order they arrive.
//!
//! A block that arrives before its dictionary is *deferred*: it waits in a temporary file, and the call that completes
//! the dictionary ingests it. No call waits for another stripe, so any number of threads makes progress.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use pallas_codec::block::{Dictionary, read_dictionary_hash, split_sections};
use pallas_codec::hash::Hash;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::block::{Block, BlockWriter};
use super::content::{decode_chunks, encode_value_file};
use super::dictionary::{DictionaryPart, read_dictionary};
use super::error::Result;
use super::external_value::{ingest_value, write_value_file};
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::stored_terms::StoredTerms;
use super::stripe::{BlockMetadata, StripePayload, decrypt_payload};
use super::workers::{Priority, map_in_parallel};

/// Smaller segments are always decoded. That takes seconds, and they hold the records that most writes and reads touch.
pub(super) const MIN_COMPACT_SEGMENT_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 384 << 20 };

/// The local form that a block with sections gets.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum BlockForm {
    Compact,
    Decoded,
    /// Decoded if its segment is small. The cores that a transfer leaves idle are for the indexes.
    Automatic,
}

/// The content of a block's stripe, and the file that it is to become.
#[derive(Serialize, Deserialize)]
struct EncodedBlock {
    stripe_hash: Hash,
    stripe_size: u64,
    block: bytes::Bytes,
    metadata: BlockMetadata,
    /// Serializing `metadata` omits these parts of it.
    outline_index_ids: Option<Vec<Hash>>,
    terms: Vec<StoredTerms>,
    form: BlockForm,
}

struct DeferredBlock {
    dictionary_hash: Hash,
    file: Arc<PageFile>,
}

#[derive(Default)]
struct IngestState {
    dictionaries: HashMap<Hash, Arc<Dictionary>>,
    /// By dictionary hash.
    last_compact_blocks: HashMap<Hash, FileName>,
    /// By stripe hash.
    deferred_blocks: HashMap<Hash, DeferredBlock>,
}

impl IngestState {
    fn find_dictionary(&mut self, files: &FileSet, hash: Hash) -> Result<Option<Arc<Dictionary>>> {
        if !self.dictionaries.contains_key(&hash) {
            self.dictionaries.extend(read_dictionary(files, hash)?.map(|dictionary| (hash, Arc::new(dictionary))));
        }
        Ok(self.dictionaries.get(&hash).cloned())
    }
}

#[derive(Default)]
pub(super) struct Ingester {
    state: Mutex<IngestState>,
    new_blocks: Mutex<Vec<Hash>>,
}

impl Ingester {
    pub fn ingest_stripe(&self, files: &FileSet, stripe: &[u8], form: BlockForm) -> Result<()> {
        let (stripe_hash, stripe_size) = (Hash::compute(stripe), stripe.len() as u64);
        let (block, mut metadata, form) = match decrypt_payload(&files.keyring, stripe)? {
            StripePayload::Block { block, metadata } => (block, BlockMetadata::decode(&metadata)?, form),
            StripePayload::Outlined(outlined) => {
                outlined.decode_parts().map(|(block, metadata)| (block, metadata, form))?
            }
            StripePayload::BlockWithoutMetadata(block) => (block, BlockMetadata::default(), BlockForm::Decoded),
            StripePayload::Value(block) => return ingest_value(files, stripe_hash, &block),
            StripePayload::Content { chunks, .. } => {
                return write_value_file(files, stripe_hash, &encode_value_file(&decode_chunks(&chunks)?)).map(drop);
            }
            StripePayload::DictionaryPart(header, content) => {
                let _part = DictionaryPart::create(files, stripe_hash, header, &content, stripe.len())?;
                return self.ingest_deferred_blocks(files, header.dictionary_hash);
            }
        };
        let (outline_index_ids, terms) = (metadata.outline_index_ids.clone(), std::mem::take(&mut metadata.terms));
        self.ingest_block(
            files,
            &EncodedBlock { stripe_hash, stripe_size, block, metadata, outline_index_ids, terms, form },
        )
    }

    /// Opens the decoded form of the block in the stripe `id`, or else its compact form, or else its outline.
    pub fn open_block(&self, files: &FileSet, id: Hash) -> Result<Block> {
        let find_dictionary = |hash| self.state.lock().find_dictionary(files, hash);
        let open_form = |kind| Block::open(files, FileName { kind, id }, find_dictionary);
        let open_local_form = || open_form(FileKind::Block).or_else(|_| open_form(FileKind::CompactBlock));
        // The stripe may arrive between the first two attempts.
        open_local_form()
            .or_else(|_| files.remote.open_block(files, id, find_dictionary).unwrap_or_else(open_local_form))
    }

    /// Returns the dictionary with `hash`, or `None` while a part has no file. Other calls do not wait for its decoding.
    pub fn load_dictionary(&self, files: &FileSet, hash: Hash) -> Result<Option<Arc<Dictionary>>> {
        let known = self.state.lock().dictionaries.get(&hash).cloned();
        if known.is_some() { Ok(known) } else { Ok(read_dictionary(files, hash)?.map(Arc::new)) }
    }

    /// Writes and opens the compact form of a `stripe` that this server has encoded with `dictionary`, if it has one.
    pub fn create_compact_block(&self, files: &FileSet, stripe: &[u8], dictionary: &Arc<Dictionary>) -> Result<Block> {
        if let Some(hash) = dictionary.get_hash() {
            self.state.lock().dictionaries.entry(hash).or_insert_with(|| dictionary.clone());
        }
        self.ingest_stripe(files, stripe, BlockForm::Compact)?;
        let id = Hash::compute(stripe);
        // Its builder indexes it.
        self.new_blocks.lock().retain(|&other| other != id);
        self.open_block(files, id)
    }

    /// Returns the hashes of the blocks that were ingested since the last call.
    pub fn take_new_blocks(&self) -> Vec<Hash> {
        std::mem::take(&mut self.new_blocks.lock())
    }

    /// Frees the decoded dictionaries that no compact block uses. A standby would take seconds to decode one again.
    pub fn release_dictionaries(&self, files: &FileSet) {
        let IngestState { dictionaries, last_compact_blocks, .. } = &mut *self.state.lock();
        last_compact_blocks.retain(|_, name| files.get_handle(*name).has_valid_root());
        dictionaries
            .retain(|hash, dictionary| Arc::strong_count(dictionary) > 1 || last_compact_blocks.contains_key(hash));
    }

    pub fn is_deferred(&self, stripe_hash: Hash) -> bool {
        self.state.lock().deferred_blocks.contains_key(&stripe_hash)
    }

    pub fn retain_deferred_blocks(&self, retained: &HashSet<Hash>) {
        self.state.lock().deferred_blocks.retain(|id, _| retained.contains(id));
    }

    fn ingest_block(&self, files: &FileSet, encoded: &EncodedBlock) -> Result<()> {
        let Some(dictionary_hash) = read_dictionary_hash(&encoded.block)? else {
            return self.write_block(files, encoded, None);
        };
        let mut state = self.state.lock();
        if let Some(dictionary) = state.find_dictionary(files, dictionary_hash)? {
            drop(state);
            return self.write_block(files, encoded, Some((dictionary_hash, &dictionary)));
        }
        let file = PageFileWriter::new(files, FileName::create_temporary()).finish_with_content(encoded)?;
        state.deferred_blocks.insert(encoded.stripe_hash, DeferredBlock { dictionary_hash, file });
        Ok(())
    }

    fn ingest_deferred_blocks(&self, files: &FileSet, dictionary_hash: Hash) -> Result<()> {
        let mut state = self.state.lock();
        let Some(dictionary) = state.find_dictionary(files, dictionary_hash)? else { return Ok(()) };
        let blocks: Vec<_> =
            state.deferred_blocks.extract_if(|_, block| block.dictionary_hash == dictionary_hash).collect();
        drop(state);
        let write_deferred = |(_, block): (Hash, DeferredBlock)| {
            let mut encoded: EncodedBlock = block.file.read_content()?;
            encoded.metadata.outline_index_ids = encoded.outline_index_ids.take();
            self.write_block(files, &encoded, Some((dictionary_hash, &dictionary)))
        };
        map_in_parallel(blocks.into_iter().map(Ok), Priority::Normal, write_deferred).map(drop)
    }

    fn write_block(
        &self,
        files: &FileSet,
        encoded: &EncodedBlock,
        dictionary: Option<(Hash, &Dictionary)>,
    ) -> Result<()> {
        let EncodedBlock { stripe_hash: id, stripe_size, ref block, ref metadata, form, .. } = *encoded;
        let is_segment_large = metadata.segment_raw_bytes >= MIN_COMPACT_SEGMENT_BYTES;
        if (form == BlockForm::Compact || (form == BlockForm::Automatic && is_segment_large))
            && let Some((dictionary_hash, dictionary)) = dictionary
            && let Some(sections) = split_sections(block)?
        {
            let mut writer = BlockWriter::new(files, FileName { kind: FileKind::CompactBlock, id });
            writer.set_terms(&encoded.terms);
            sections.iter().try_for_each(|section| writer.push_section(dictionary, section))?;
            let name = writer.finish(metadata, stripe_size, Some(dictionary_hash))?.file.name;
            self.state.lock().last_compact_blocks.insert(dictionary_hash, name);
        } else {
            let mut writer = BlockWriter::new(files, FileName { kind: FileKind::Block, id });
            let (empty_dictionary, dictionary_hash) = (Dictionary::default(), dictionary.map(|(hash, _)| hash));
            let dictionary = dictionary.map_or(&empty_dictionary, |(_, dictionary)| dictionary);
            dictionary.visit_entries(block, &mut |entry| writer.push_entry(&entry))?;
            writer.finish(metadata, stripe_size, dictionary_hash)?;
        }
        if files.remote.has_block(id) {
            return files.remote.complete_block(id, || self.open_block(files, id));
        }
        self.new_blocks.lock().push(id);
        Ok(())
    }
}
