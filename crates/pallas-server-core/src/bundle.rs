//! The format of a *bundle*: many writes in the segment codec, which travel in the chunks of consecutive batches.
//!
//! A bundle is encoded ahead of its admission. Its last chunk therefore lists the writes that do not enter the log.

use std::mem::{replace, take};

use bytes::Bytes;
use pallas_codec::block::{Dictionary, encode_rows, get_raw_size};
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, Operation, Outcome, WriteId, WritePosition};
use pallas_codec::versioned::{DecodeError, Format};
use pallas_wire::transport::MAX_MESSAGE_BYTES;
use pallas_wire::write::AdmittedWrite;
use serde::{Deserialize, Serialize};

/// Its version differs from the first byte of a zstd frame, with which the chunks of a large write begin.
const FORMAT: Format = Format::new("a bundle", 1);

/// Below this raw size, the columnar layout is slow and gains nothing.
const MIN_COLUMNAR_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
struct StoredBundle {
    /// One entry for each change. Positions give their order.
    block: Bytes,
    /// The compressed writes, without the fields that `block` has.
    remainders: Bytes,
}

/// Encodes `writes`, and checks that the result decodes to them.
///
/// `dictionary` must be empty. It remembers the plans of the columns, which halves the time of the next bundle.
pub fn encode_bundle(writes: &[AdmittedWrite], dictionary: &Dictionary) -> Bytes {
    let (mut remainders, mut entries) = (writes.to_vec(), Vec::new());
    for AdmittedWrite { write, device, .. } in
        remainders.iter_mut().filter(|admitted| !admitted.write.changes.is_empty())
    {
        let write_id = replace(&mut write.id, WriteId { producer: Default::default(), sequence: 0 });
        let (device, time_ms) = (take(device), take(&mut write.time_ms));
        for change in &mut write.changes {
            entries.push(LogEntry {
                position: WritePosition(entries.len() as u64 + 1),
                write_id,
                device: device.clone(),
                time_ms,
                key: take(&mut change.key),
                operation: replace(&mut change.operation, Operation::Put),
                value: take(&mut change.value),
                outcome: Outcome::Applied,
            });
        }
    }
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    let remainders = Bytes::from(compress(&FORMAT.encode(&remainders)));
    let encode_with =
        |block: Vec<u8>| FORMAT.encode(&StoredBundle { block: block.into(), remainders: remainders.clone() });
    (entries.iter().map(get_raw_size).sum::<usize>() >= MIN_COLUMNAR_BYTES)
        .then(|| encode_with(dictionary.encode_block(&entries)))
        .filter(|encoded| decode_bundle(&append_omissions(encoded, &[])).is_ok_and(|decoded| decoded == writes))
        .unwrap_or_else(|| encode_with(encode_rows(&entries)))
        .into()
}

/// Completes the last chunk of a bundle with the ascending indexes of the writes that stay out of the log.
pub fn append_omissions(last_chunk: &[u8], omitted_indexes: &[usize]) -> Vec<u8> {
    postcard::to_extend(omitted_indexes, last_chunk.to_vec()).expect("postcard supports integers")
}

pub fn is_bundle(chunk_data: &[u8]) -> bool {
    chunk_data.first() == Some(&FORMAT.version)
}

/// Returns the writes that enter the log.
pub fn decode_bundle(chunk_data: &[u8]) -> Result<Vec<AdmittedWrite>, DecodeError> {
    let (StoredBundle { block, remainders }, omitted_indexes): (_, Vec<usize>) = FORMAT.decode(chunk_data)?;
    let remainders = decompress(&remainders, MAX_MESSAGE_BYTES).map_err(|error| FORMAT.report_corruption(error))?;
    let mut entries = Dictionary::default().decode_block(&block)?;
    entries.sort_unstable_by_key(|entry| entry.position);
    let (mut entries, mut writes) = (entries.into_iter(), Vec::new());
    for (index, mut admitted) in FORMAT.decode::<Vec<AdmittedWrite>>(&remainders)?.into_iter().enumerate() {
        let AdmittedWrite { write, device, .. } = &mut admitted;
        for change in &mut write.changes {
            let entry = entries.next().ok_or_else(|| FORMAT.report_corruption("it has fewer entries than changes"))?;
            (write.id, write.time_ms, *device) = (entry.write_id, entry.time_ms, entry.device);
            (change.key, change.operation, change.value) = (entry.key, entry.operation, entry.value);
        }
        writes.extend(omitted_indexes.binary_search(&index).is_err().then_some(admitted));
    }
    Ok(writes)
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::{ProducerId, RecordKey};
    use pallas_wire::write::{Authorization, Change, Write};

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
            let chunk_data = append_omissions(&encode_bundle(&writes, &Dictionary::default()), &[3, 4]);
            assert!(is_bundle(&chunk_data) && !is_bundle(&compress(&chunk_data)));
            assert_eq!(decode_bundle(&chunk_data).unwrap(), [&writes[..3], &writes[5..]].concat());
            assert!(decode_bundle(&chunk_data[..chunk_data.len() - 1]).is_err());
        }
    }
}
