//! The server's own records about devices, which it finds again by their write ids.

use bytes::Bytes;
use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_wire::write::{AdmittedWrite, Change, Write};

use crate::erasure::SERVER_AUTHOR;

/// That of an annotation.
const PRODUCER_PREFIX: [u8; 4] = [0xc0, 0x77, 0x3e, 0];

pub fn derive_producer(content: &str) -> ProducerId {
    let bytes = [&PRODUCER_PREFIX[..], &Hash::compute(content.as_bytes()).0].concat();
    ProducerId(*bytes.first_chunk().expect("a hash is longer than a producer id"))
}

pub fn create_record_write(id: WriteId, key: RecordKey, value: impl Into<Bytes>) -> AdmittedWrite {
    let changes = vec![Change::new(key, Operation::Put, value)];
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, SERVER_AUTHOR.into())
}
