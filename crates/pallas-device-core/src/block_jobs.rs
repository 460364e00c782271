//! Encoding the next turn of a long backlog and decoding a page of a snapshot, which take too long for the storage thread.

use bytes::Bytes;
use pallas_wire::envelope::Envelope;
use pallas_wire::snapshot::SnapshotPage;
use pallas_wire::write_block::WriteBlock;

/// The driver runs this on another thread, and passes the result to [`crate::Input::BlockJobFinished`]. If that is late
/// or never comes, the device uploads the writes in an ordinary turn, or repeats the job of the page.
#[derive(Debug)]
pub struct BlockJob(Task);

#[derive(Debug)]
enum Task {
    Encode { start_index: u64, envelopes: Vec<Envelope>, max_bytes: u32 },
    Decode(Bytes),
}

#[derive(Clone, Debug)]
pub struct BlockResult(pub(crate) Outcome);

#[derive(Clone, Debug)]
pub(crate) enum Outcome {
    Encoded(EncodedBlock),
    /// The page is `None` if it is corrupt.
    Decoded(Bytes, Option<SnapshotPage>),
}

#[derive(Clone, Debug)]
pub(crate) struct EncodedBlock {
    pub start_index: u64,
    pub write_count: usize,
    pub block: WriteBlock,
}

impl BlockJob {
    /// `start_index` is the outbox index of the first of `envelopes`.
    pub(crate) fn encode_writes(start_index: u64, envelopes: Vec<Envelope>, max_bytes: u32) -> Self {
        Self(Task::Encode { start_index, envelopes, max_bytes })
    }

    pub(crate) fn decode_page(encoded: Bytes) -> Self {
        Self(Task::Decode(encoded))
    }

    /// Returns whether nothing waits for the result, so that the job should have a low priority.
    pub fn is_optional(&self) -> bool {
        matches!(self.0, Task::Encode { .. })
    }

    pub fn run(self) -> BlockResult {
        BlockResult(match self.0 {
            Task::Encode { start_index, envelopes, max_bytes } => {
                let (block, write_count) = WriteBlock::encode(envelopes, max_bytes);
                Outcome::Encoded(EncodedBlock { start_index, write_count, block })
            }
            Task::Decode(encoded) => Outcome::Decoded(encoded.clone(), SnapshotPage::decode(&encoded)),
        })
    }
}
