//! The dictionary of a large segment. It travels as several stripes, its *parts*, each with a local file.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::block::Dictionary;
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::page::PageLocation;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::stripe::{PartHeader, StripePayload, StripeSink, encrypt_payload};

/// About the size of a block's stripe, so that both are placed equally wide.
const MAX_PART_BYTES: usize = if cfg!(test) { 256 } else { 1 << 20 };

/// The root page of a part's file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PartSummary {
    pub header: PartHeader,
    content: PageLocation,
    pub stripe_size: u64,
}

#[derive(Clone)]
pub(super) struct DictionaryPart {
    pub file: Arc<PageFile>,
    pub summary: PartSummary,
}

impl DictionaryPart {
    pub fn open(files: &FileSet, id: Hash) -> Result<Self> {
        let file = files.get_handle(FileName { kind: FileKind::Dictionary, id });
        Ok(Self { summary: file.read_root()?, file })
    }

    pub fn create(files: &FileSet, id: Hash, header: PartHeader, content: &Bytes, stripe_size: usize) -> Result<Self> {
        let mut writer = PageFileWriter::new(files, FileName { kind: FileKind::Dictionary, id });
        let summary = PartSummary { header, content: writer.append_page(content), stripe_size: stripe_size as u64 };
        Ok(Self { file: writer.finish(&summary)?, summary })
    }
}

/// Splits the `encoded` dictionary into parts of equal size, and passes their stripes to `sink`.
pub(super) fn write_dictionary(files: &FileSet, encoded: &[u8], sink: StripeSink<'_>) -> Result<Vec<DictionaryPart>> {
    let contents = encoded.chunks(encoded.len().div_ceil(encoded.len().div_ceil(MAX_PART_BYTES)));
    let (dictionary_hash, part_count) = (Hash::compute(encoded), contents.len());
    let write_part = |(part_index, content): (usize, Bytes)| {
        let header = PartHeader { dictionary_hash, part_index, part_count };
        let payload = StripePayload::DictionaryPart(header, content.clone());
        let (hash, stripe) = encrypt_payload(&files.keyring, &payload, |actual| *actual == payload)?;
        let part = DictionaryPart::create(files, hash, header, &content, stripe.len())?;
        sink(hash, stripe)?;
        Ok(part)
    };
    contents.map(Bytes::copy_from_slice).enumerate().map(write_part).collect()
}

/// Returns the dictionary with `hash`, or `None` while a part has no file.
pub(super) fn read_dictionary(files: &FileSet, hash: Hash) -> Result<Option<Dictionary>> {
    let parts = files.list_ids(FileKind::Dictionary)?.into_iter().filter_map(|id| DictionaryPart::open(files, id).ok());
    let parts = parts.filter(|part| part.summary.header.dictionary_hash == hash);
    let parts: BTreeMap<_, _> = parts.map(|part| (part.summary.header.part_index, part)).collect();
    if parts.values().next().is_none_or(|part| part.summary.header.part_count != parts.len()) {
        return Ok(None);
    }
    let mut encoded = Vec::new();
    for part in parts.values() {
        encoded.extend_from_slice(&part.file.read_page::<Bytes>(part.summary.content)?);
    }
    Ok(Some(Dictionary::decode(&encoded)?))
}
