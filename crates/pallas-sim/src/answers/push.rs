//! The server's side of rules W8 and W9, with the production code that builds frames and snapshots, and the app's side of a change stream.

use pallas_device_core::{Read, ReadOutput, ReadValue};
use pallas_model::execution::MemorySnapshots;
use pallas_model::execution::push::{Follower, RecentChanges};
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::identity::Access;
use pallas_wire::push::FramePart;
use pallas_wire::query::Query;
use rand::Rng;

use super::{Failure, Simulation};

/// About the size of one change.
const FRAME_BYTES_PER_ITEM: usize = 25;

#[derive(Default)]
pub(super) struct Push {
    set_number: u64,
    follower: Option<Follower>,
    recent: RecentChanges,
    pub snapshots: MemorySnapshots,
}

impl Push {
    pub fn end_session(&mut self) {
        (self.set_number, self.follower, self.snapshots) = Default::default();
    }
}

impl Simulation {
    pub(super) fn handle_push_request(&mut self, request: ClientRequest) {
        match (request, &mut self.push) {
            (ClientRequest::Follow(set), Some(push)) if set.number > push.set_number => {
                (push.set_number, push.follower) = (set.number, Some(Follower::new(set, Access::default())));
            }
            (ClientRequest::FrameReceived(receipt), Some(Push { follower: Some(follower), .. })) => {
                follower.handle_receipt(&receipt);
            }
            (ClientRequest::SnapshotReceipt(receipt), Some(push)) => push.snapshots.handle_receipt(receipt),
            _ => {}
        }
    }

    /// Sends the next page of each snapshot. Without one, the server sends a frame.
    pub(super) fn send_snapshot_pages(&mut self) {
        let part_count = self.rng.random_range(1..=2);
        let replies = self.push.as_mut().map(|push| push.snapshots.create_replies(&self.oracle.log, part_count));
        match replies.filter(|replies| !replies.is_empty()) {
            Some(replies) => self.replies.extend(replies),
            None => self.send_frame(),
        }
    }

    /// Sends the next frame, sometimes twice. Without one, the server handles a request.
    pub(super) fn send_frame(&mut self) {
        let Some(Push { follower: Some(follower), recent, .. }) = &mut self.push else { return self.handle_request() };
        if follower.is_empty() || follower.awaits_receipt() {
            return self.handle_request();
        }
        if self.rng.random_bool(0.1) {
            *recent = RecentChanges::default();
        }
        let max_bytes = (self.max_page_items as usize).saturating_mul(FRAME_BYTES_PER_ITEM);
        let Some(mut frame) = follower.create_frame(&self.oracle.log[..], recent, max_bytes, self.rng.random()) else {
            return;
        };
        if let Some((_, part)) = frame.parts.first_mut().filter(|_| self.rng.random_bool(0.05)) {
            *part = FramePart::Ended;
        }
        let frame = follower.encode_frame(&self.oracle.log[..], &frame);
        let copy_count = 1 + usize::from(self.rng.random_bool(0.05));
        self.replies.extend(vec![ClientReply::Frame(frame); copy_count]);
    }

    /// Checks that the answer of a stream has exactly the entries up to its end, and usually reads on from there.
    pub(super) fn continue_stream(&mut self, read: &Read, output: &ReadOutput) -> Result<(), Failure> {
        let (true, Query::Changes { filter, after, limit }, ReadValue::Entries(page)) =
            (read.is_stream, &read.query, &output.value)
        else {
            return Ok(());
        };
        let end = page.next.unwrap_or(output.position);
        if page.items != self.oracle.log[after.0 as usize..end.0 as usize] {
            return Err(format!("the stream of {read:?} skips or repeats an entry: {page:?}").into());
        }
        let query = Query::Changes { filter: filter.clone(), after: end, limit: *limit };
        // A slow app leaves frames unread.
        for _ in 0..self.rng.random_range(0..3) {
            self.send_frame();
            let index = self.replies.iter().position(|reply| matches!(reply, ClientReply::Frame(_)));
            if let Some(reply) = index.map(|index| self.replies.swap_remove(index)) {
                self.client.handle_reply(self.now, &mut self.storage, reply)?;
                self.finish_transaction()?;
            }
        }
        if self.rng.random_bool(0.8) { self.start_read(Read { query, ..read.clone() }) } else { Ok(()) }
    }
}
