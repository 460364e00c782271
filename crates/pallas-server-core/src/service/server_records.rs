//! The server's own records about devices, which it finds again by their write ids.

use pallas_codec::entry::{ProducerId, WriteId};
use pallas_wire::write::{AdmittedWrite, Change, Write};

use crate::archive::generate_write_id;
use crate::erasure::SERVER_AUTHOR;

pub fn derive_producer(content: &str) -> ProducerId {
    generate_write_id(0, content.as_bytes()).producer
}

pub fn create_record_write(id: WriteId, change: Change) -> AdmittedWrite {
    let changes = vec![change];
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms: 0, changes }, SERVER_AUTHOR.into())
}
