//! Encoding the next turn of a long backlog, which takes too long for the storage thread.

use pallas_wire::envelope::Envelope;
use pallas_wire::write_block::WriteBlock;

/// The driver runs this on a thread of low priority, and passes the result to [`crate::Input::BlockEncoded`]. If that is
/// late or never comes, the device uploads the writes in an ordinary turn.
#[derive(Debug)]
pub struct BlockJob {
    /// The outbox index of the first of `envelopes`.
    pub(crate) start_index: u64,
    pub(crate) envelopes: Vec<Envelope>,
    pub(crate) max_bytes: u32,
}

#[derive(Clone, Debug)]
pub struct EncodedBlock {
    pub(crate) start_index: u64,
    pub(crate) write_count: usize,
    pub(crate) block: WriteBlock,
}

impl BlockJob {
    pub fn encode_block(self) -> EncodedBlock {
        let (block, write_count) = WriteBlock::encode(self.envelopes, self.max_bytes);
        EncodedBlock { start_index: self.start_index, write_count, block }
    }
}
