//! The snapshots of one connection to a simulated server, whose log is in memory.

use std::collections::BTreeMap;
use std::convert::Infallible;

use pallas_codec::entry::LogEntry;
use pallas_wire::client_message::{ClientReply, ReadRequest};
use pallas_wire::identity::Access;
use pallas_wire::query::Query;
use pallas_wire::snapshot::{PAGE_WINDOW, PagePart, SnapshotReceipt, SnapshotReply};

use super::answer_from_log;
use super::snapshot::SnapshotReader;

#[derive(Debug, Default)]
pub struct MemorySnapshots {
    snapshots: BTreeMap<u64, Snapshot>,
}

#[derive(Debug)]
struct Snapshot {
    request: ReadRequest,
    reader: SnapshotReader,
    sent_page_count: u32,
    decoded_page_count: u32,
}

impl MemorySnapshots {
    /// Returns false unless `request` asks for a snapshot.
    pub fn start_snapshot(&mut self, request: &ReadRequest, max_slice_count: usize) -> bool {
        let Query::Snapshot(query) = &request.query else { return false };
        let reader = SnapshotReader::new(*query.clone(), max_slice_count);
        let snapshot = Snapshot { request: request.clone(), reader, sent_page_count: 0, decoded_page_count: 0 };
        self.snapshots.insert(request.read_id, snapshot);
        true
    }

    pub fn handle_receipt(&mut self, receipt: SnapshotReceipt) {
        if receipt.is_final {
            self.snapshots.remove(&receipt.read_id);
        } else if let Some(snapshot) = self.snapshots.get_mut(&receipt.read_id) {
            snapshot.decoded_page_count = snapshot.decoded_page_count.max(receipt.decoded_page_count);
        }
    }

    /// Returns the next page of each snapshot that the window allows, in `part_count` parts, after any stated size.
    pub fn create_replies(&mut self, log: &[LogEntry], part_count: usize) -> Vec<ClientReply> {
        let mut replies = Vec::new();
        for (&read_id, Snapshot { request, reader, sent_page_count, decoded_page_count }) in &mut self.snapshots {
            let page_number = *sent_page_count;
            while !reader.is_finished()
                && *sent_page_count == page_number
                && page_number < *decoded_page_count + PAGE_WINDOW
            {
                let run_query = |query: &Query| Ok(answer_from_log(log, query, &request.producers, &Access::default()));
                let Ok::<_, Infallible>(step) = reader.read_step(run_query);
                replies.extend(step.stated_size.map(|size| ClientReply::Snapshot(read_id, SnapshotReply::Size(size))));
                let Some(page) = step.page else { continue };
                let mut remainder = Some(PagePart::encode_page(page_number, page, &Default::default()));
                let max_bytes = remainder.as_ref().map_or(0, |part| part.data.len().div_ceil(part_count));
                while let Some(mut part) = remainder {
                    remainder = part.split_off(max_bytes);
                    replies.push(ClientReply::Snapshot(read_id, SnapshotReply::Part(part)));
                }
                *sent_page_count += 1;
            }
        }
        replies
    }
}
