//! The format of a *bundle*: many writes in the segment codec, which travel in the chunks of consecutive batches.
//!
//! A bundle is encoded ahead of its admission. Its last chunk therefore lists the writes that do not enter the log.

use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::block::Dictionary;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::LogEntry;
use pallas_codec::versioned::{DecodeError, Format};
use pallas_wire::transport::MAX_MESSAGE_BYTES;
use pallas_wire::write::AdmittedWrite;
use pallas_wire::write_block::{DecodedBlock, decode_entries, encode_entries, extract_entries, restore_entries};
use serde::{Deserialize, Serialize};

/// A bundle of one part, and the remainders of any part. The versions differ from the first byte of a zstd frame, with
/// which the chunks of a large write begin.
const FORMAT: Format = Format::new("a bundle", 1);
/// A bundle of several parts, from format level 5.
const MULTIPART_FORMAT: Format = Format::new("a bundle", 2);

#[derive(Serialize, Deserialize)]
struct Part {
    /// One entry for each change. Positions give their order.
    block: Bytes,
    /// The compressed writes, without the fields that `block` has. A device's own block lacks its name.
    remainders: Bytes,
}

impl Part {
    fn new(block: Bytes, remainders: &[AdmittedWrite]) -> Self {
        Self { block, remainders: compress(&FORMAT.encode(&remainders)).into() }
    }

    fn encode(writes: &[AdmittedWrite], dictionary: &Dictionary) -> Self {
        let (remainders, entries) = split_writes(writes, std::mem::take);
        Self::new(encode_entries(entries, dictionary), &remainders)
    }

    /// Returns the part of the first of `writes`, if `block` has exactly their entries.
    fn reuse_block(writes: &[AdmittedWrite], block: &DecodedBlock) -> Option<Self> {
        let (remainders, entries) = split_writes(writes.get(..block.write_count)?, |_| Arc::default());
        (entries == block.entries).then(|| Self::new(block.encoded.clone(), &remainders))
    }

    fn decode_remainders(&self) -> Result<Vec<AdmittedWrite>, DecodeError> {
        let remainders =
            decompress(&self.remainders, MAX_MESSAGE_BYTES).map_err(|error| FORMAT.report_corruption(error))?;
        FORMAT.decode(&remainders)
    }

    fn decode(&self) -> Result<Vec<AdmittedWrite>, DecodeError> {
        let (mut writes, mut entries) = (self.decode_remainders()?, decode_entries(&self.block)?.into_iter());
        for AdmittedWrite { write, device, .. } in &mut writes {
            let author = restore_entries(write, &mut entries)
                .ok_or_else(|| FORMAT.report_corruption("it has fewer entries than changes"))?;
            if !author.is_empty() {
                *device = author;
            }
        }
        Ok(writes)
    }
}

/// Returns what remains of `writes`, and their entries. `take_author` gets the name of each write's device.
fn split_writes(
    writes: &[AdmittedWrite],
    take_author: fn(&mut Arc<str>) -> Arc<str>,
) -> (Vec<AdmittedWrite>, Vec<LogEntry>) {
    let (mut remainders, mut entries) = (writes.to_vec(), Vec::new());
    for admitted in remainders.iter_mut().filter(|admitted| !admitted.write.changes.is_empty()) {
        extract_entries(&mut admitted.write, take_author(&mut admitted.device), &mut entries);
    }
    (remainders, entries)
}

/// Encodes `writes`, except for the runs that are in one of `blocks` already. `dictionary` must be empty.
///
/// Below format level 5, `blocks` must be empty.
pub fn encode_bundle(writes: &[AdmittedWrite], blocks: &[DecodedBlock], dictionary: &Dictionary) -> Bytes {
    let (mut parts, mut start, mut index) = (Vec::new(), 0, 0);
    while index < writes.len() {
        let mut candidates = blocks.iter().filter(|block| block.first_id == writes[index].write.id);
        match candidates.find_map(|block| Some((Part::reuse_block(&writes[index..], block)?, block.write_count))) {
            Some((part, write_count)) => {
                parts.extend((start < index).then(|| Part::encode(&writes[start..index], dictionary)));
                parts.push(part);
                index += write_count;
                start = index;
            }
            None => index += 1,
        }
    }
    if parts.is_empty() {
        return FORMAT.encode(&Part::encode(writes, dictionary)).into();
    }
    parts.extend((start < index).then(|| Part::encode(&writes[start..], dictionary)));
    MULTIPART_FORMAT.encode(&parts).into()
}

/// Completes the last chunk of a bundle with the ascending indexes of the writes that stay out of the log.
pub fn append_omissions(last_chunk: &[u8], omitted_indexes: &[usize]) -> Vec<u8> {
    postcard::to_extend(omitted_indexes, last_chunk.to_vec()).expect("postcard supports integers")
}

pub fn is_bundle(chunk_data: &[u8]) -> bool {
    chunk_data.first().is_some_and(|version| [FORMAT.version, MULTIPART_FORMAT.version].contains(version))
}

/// Returns the writes that enter the log.
pub fn decode_bundle(chunk_data: &[u8]) -> Result<Vec<AdmittedWrite>, DecodeError> {
    decode_parts(chunk_data, Part::decode)
}

/// As [`decode_bundle`] in a small part of its time, but the writes have no ids, keys or values.
pub fn decode_bundle_remainders(chunk_data: &[u8]) -> Result<Vec<AdmittedWrite>, DecodeError> {
    decode_parts(chunk_data, Part::decode_remainders)
}

fn decode_parts(
    chunk_data: &[u8],
    decode_part: fn(&Part) -> Result<Vec<AdmittedWrite>, DecodeError>,
) -> Result<Vec<AdmittedWrite>, DecodeError> {
    let (parts, omitted_indexes): (Vec<Part>, Vec<usize>) = if chunk_data.first() == Some(&FORMAT.version) {
        FORMAT.decode(chunk_data).map(|(part, omitted_indexes)| (vec![part], omitted_indexes))?
    } else {
        MULTIPART_FORMAT.decode(chunk_data)?
    };
    let writes = parts.iter().map(decode_part).collect::<Result<Vec<_>, _>>()?.into_iter().flatten().enumerate();
    Ok(writes.filter(|(index, _)| omitted_indexes.binary_search(index).is_err()).map(|(_, write)| write).collect())
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
    use pallas_wire::envelope::Envelope;
    use pallas_wire::write::{Authorization, Change, Write};
    use pallas_wire::write_block::WriteBlock;

    use super::*;

    /// Varies every field, and includes placeholders, atomic batches and values that are not JSON.
    fn create_write(index: u64) -> AdmittedWrite {
        let id = WriteId { producer: ProducerId([index as u8 % 3; 12]), sequence: index / 3 + 1 };
        let changes = (0..index % 4).map(|offset| Change {
            key: RecordKey { collection: "stock".into(), id: (index * offset % 50).to_string() },
            operation: [Operation::Put, Operation::Patch, Operation::Delete][offset as usize],
            value: if index.is_multiple_of(11) { vec![255; 9] } else { format!(r#"{{"count": {index}}}"#).into() }
                .into(),
            if_version: index.is_multiple_of(5).then_some(WritePosition(index)),
            read_version: Some(WritePosition(offset)),
        });
        let previous_producer_write = index.is_multiple_of(7).then_some(id);
        AdmittedWrite {
            content: None,
            write: Write { id, previous_producer_write, time_ms: 500 - index as i64, changes: changes.collect() },
            device: format!("device-{}", index % 3).into(),
            authorization: Authorization {
                rejection: index.is_multiple_of(6).then_some(Outcome::Refused),
                ..Default::default()
            },
            context: index.is_multiple_of(2).then(Default::default),
        }
    }

    #[test]
    fn a_bundle_decodes_to_its_writes_without_the_omitted_ones() {
        for write_count in [10, 1_000] {
            let writes = Vec::from_iter((0..write_count).map(create_write));
            let chunk_data = append_omissions(&encode_bundle(&writes, &[], &Dictionary::default()), &[3, 4]);
            assert!(is_bundle(&chunk_data) && !is_bundle(&compress(&chunk_data)));
            assert_eq!(decode_bundle(&chunk_data).unwrap(), [&writes[..3], &writes[5..]].concat());
            assert!(decode_bundle(&chunk_data[..chunk_data.len() - 1]).is_err());
        }
    }

    #[test]
    fn a_bundle_reuses_a_block_only_if_it_has_all_its_writes_unchanged() {
        let mut writes = Vec::from_iter((0..900).map(create_write));
        let encode_block = |writes: &[AdmittedWrite]| {
            let envelopes = writes.iter().map(|admitted| Envelope::new(Default::default(), admitted.write.clone()));
            WriteBlock::encode(envelopes.collect(), u32::MAX).0.decode().unwrap().1
        };
        let blocks = [10..300, 300..600, 700..900].map(|range| encode_block(&writes[range]));
        writes[401].write.changes[0].value = "{}".into();
        writes.pop();

        let chunk_data = append_omissions(&encode_bundle(&writes, &blocks, &Dictionary::default()), &[11]);

        let is_reused =
            |block: DecodedBlock| chunk_data.windows(block.encoded.len()).any(|bytes| bytes == block.encoded);
        assert_eq!(blocks.map(is_reused), [true, false, false]);
        assert!(is_bundle(&chunk_data) && chunk_data[0] == 2);
        assert_eq!(decode_bundle(&chunk_data).unwrap(), [&writes[..11], &writes[12..]].concat());
    }

    #[test]
    fn a_stored_bundle_of_version_2_decodes() {
        let create_write = |sequence| {
            let change = Change::new(RecordKey { collection: "stock".into(), id: "1".into() }, Operation::Put, "{}");
            let id = WriteId { producer: ProducerId([1; 12]), sequence };
            AdmittedWrite::new(
                Write { id, previous_producer_write: None, time_ms: 5, changes: vec![change] },
                "ana".into(),
            )
        };
        // The first write is in a device's block, and the second is omitted.
        let chunk_data = hex::decode(
            "02022302002028b52ffd201ebd0000880101000a0573746f636b013100027b7d00010007c0021928b52ffd201d8500004001\
             010003616e6102020033332083212e02002b28b52ffd2041150100c002010203616e610a0573746f636b013100027b7d0002\
             01030300437911188c03581828b52ffd20327d000028010200010003003b17000396c1100101",
        );
        assert_eq!(decode_bundle(&chunk_data.unwrap()).unwrap(), [1, 3].map(create_write));
    }
}
