//! Turns stripes into local files, in whatever order they arrive.
//!
//! A block that arrives before its dictionary is *deferred*: it waits in a temporary file, and the call that completes
//! the dictionary decodes it. No call waits for another stripe, so any number of threads makes progress.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::block::{Dictionary, read_dictionary_hash};
use pallas_codec::hash::Hash;
use parking_lot::Mutex;

use super::block::BlockWriter;
use super::dictionary::{DictionaryPart, read_dictionary};
use super::error::Result;
use super::files::{FileKind, FileName, FileSet};
use super::page_file::{PageFile, PageFileWriter};
use super::stripe::{StripePayload, decrypt_payload};
use super::workers::{Priority, map_in_parallel};

struct DeferredBlock {
    dictionary_hash: Hash,
    stripe_size: usize,
    file: Arc<PageFile>,
}

#[derive(Default)]
struct IngestState {
    dictionaries: HashMap<Hash, Arc<Dictionary>>,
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
pub(super) struct Ingester(Mutex<IngestState>);

impl Ingester {
    pub fn ingest_stripe(&self, files: &FileSet, stripe: &[u8]) -> Result<()> {
        let (id, stripe_size) = (Hash::compute(stripe), stripe.len());
        match decrypt_payload(&files.data_key, stripe)? {
            StripePayload::Block(block) => self.ingest_block(files, id, &block, stripe_size),
            StripePayload::DictionaryPart(header, content) => {
                let _part = DictionaryPart::create(files, id, header, &content, stripe_size)?;
                self.decode_deferred_blocks(files, header.dictionary_hash)
            }
        }
    }

    /// Frees the decoded dictionaries. Only a repair needs one again.
    pub fn release_dictionaries(&self) {
        self.0.lock().dictionaries.clear();
    }

    pub fn is_deferred(&self, stripe_hash: Hash) -> bool {
        self.0.lock().deferred_blocks.contains_key(&stripe_hash)
    }

    pub fn retain_deferred_blocks(&self, retained: &HashSet<Hash>) {
        self.0.lock().deferred_blocks.retain(|id, _| retained.contains(id));
    }

    fn ingest_block(&self, files: &FileSet, id: Hash, block: &Bytes, stripe_size: usize) -> Result<()> {
        let Some(dictionary_hash) = read_dictionary_hash(block)? else {
            return decode_block(files, id, &Dictionary::default(), block, stripe_size);
        };
        let mut state = self.0.lock();
        if let Some(dictionary) = state.find_dictionary(files, dictionary_hash)? {
            drop(state);
            return decode_block(files, id, &dictionary, block, stripe_size);
        }
        let file = PageFileWriter::new(files, FileName::create_temporary()).finish(block)?;
        state.deferred_blocks.insert(id, DeferredBlock { dictionary_hash, stripe_size, file });
        Ok(())
    }

    fn decode_deferred_blocks(&self, files: &FileSet, dictionary_hash: Hash) -> Result<()> {
        let mut state = self.0.lock();
        let Some(dictionary) = state.find_dictionary(files, dictionary_hash)? else { return Ok(()) };
        let blocks: Vec<_> =
            state.deferred_blocks.extract_if(|_, block| block.dictionary_hash == dictionary_hash).collect();
        drop(state);
        let decode_deferred = |(id, block): (Hash, DeferredBlock)| {
            decode_block(files, id, &dictionary, &block.file.read_root::<Bytes>()?, block.stripe_size)
        };
        map_in_parallel(blocks.into_iter().map(Ok), Priority::Normal, decode_deferred).map(drop)
    }
}

fn decode_block(files: &FileSet, id: Hash, dictionary: &Dictionary, block: &[u8], stripe_size: usize) -> Result<()> {
    let mut writer = BlockWriter::new(files, FileName { kind: FileKind::Block, id });
    dictionary.visit_entries(block, &mut |entry| writer.push_entry(entry))?;
    writer.finish(stripe_size).map(drop)
}
