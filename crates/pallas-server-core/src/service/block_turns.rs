//! Has devices encode their next turn in the segment codec while they wait for it, and takes those blocks.
//!
//! A block is half as large as an ordinary turn, and enters a bundle as it is. But a phone needs seconds to encode it, so
//! blocks are used only while many devices wait. journal/backlog-drain.md has the measurements.

use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::ClientReply;
use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::envelope::Envelope;
use pallas_wire::ids::{BranchId, ConnectionId};
use pallas_wire::write_block::{DecodedBlock, WriteBlock};

use super::Service;
use super::admission::Offer;
use super::bundler::MIN_CHANGE_BYTES;
use super::upload_turns::{BlockState, get_max_backlog_bytes};
use crate::context::Context;
use crate::membership::roster::Roster;
use crate::{Effect, StoreEffect};

/// This many devices encode a block or wait with one. They keep the link busy even if each takes 2 ms for a write.
const PREPARED_BLOCK_COUNT: usize = 24;
/// A backlog below this fraction of a full bundle, about 400 writes, compresses too badly by itself.
const MIN_BACKLOG_DIVISOR: usize = 16;
/// The same holds for a smaller turn.
const MIN_BLOCK_BYTES: u64 = 32 << 10;
/// After this long, a device gets an ordinary turn.
const ENCODING_TIMEOUT: Duration = Duration::from_secs(20);

impl Service {
    /// Asks the devices whose turns come next for blocks, if enough others fill the link meanwhile.
    pub(super) fn request_blocks(&mut self, context: &mut Context, roster: &Roster) {
        let bundle_write_count = context.config.archive.bundle_raw_bytes / MIN_CHANGE_BYTES;
        let min_write_count = (bundle_write_count / MIN_BACKLOG_DIVISOR).max(2);
        let (mut candidates, mut prepared_count) = (Vec::new(), 0);
        for (connection, write_count, state) in self.turns.list_backlogs() {
            let find_max_bytes = || {
                context.sessions.get(&connection).filter(|session| session.peer.release >= Release::V0_5)?;
                let max_bytes = get_max_backlog_bytes(context, context.find_holder(connection)?);
                (max_bytes >= MIN_BLOCK_BYTES && write_count as usize >= min_write_count).then_some(max_bytes)
            };
            match state {
                BlockState::Unused | BlockState::Planned => candidates.push((connection, find_max_bytes())),
                BlockState::Encoding { deadline } if deadline <= context.now => {
                    self.turns.set_block_state(connection, BlockState::Late);
                }
                BlockState::Encoding { .. } | BlockState::Prepared { .. } => prepared_count += 1,
                BlockState::Late => {}
            }
        }
        let device_count = prepared_count + candidates.iter().filter(|(_, max_bytes)| max_bytes.is_some()).count();
        self.turns.is_long_drain = 2 * device_count * min_write_count >= 3 * bundle_write_count;
        for (connection, max_bytes) in candidates {
            let state = match max_bytes.filter(|_| self.turns.is_long_drain) {
                Some(max_bytes) if prepared_count < PREPARED_BLOCK_COUNT => {
                    prepared_count += 1;
                    roster.send_reply(context, connection, ClientReply::PrepareBlock { max_bytes: max_bytes as u32 });
                    BlockState::Encoding { deadline: context.now + ENCODING_TIMEOUT }
                }
                Some(_) => BlockState::Planned,
                None => BlockState::Unused,
            };
            self.turns.set_block_state(connection, state);
        }
    }

    pub(super) fn start_block_decoding(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        block: WriteBlock,
        is_outbox_start: bool,
    ) {
        if self.decoding_blocks.insert(connection, is_outbox_start).is_some() {
            tracing::warn!(connection = connection.0, "closing a connection that has sent a block without a turn");
            return context.emit_effect(Effect::Close(connection));
        }
        context.emit_effect(Effect::Store {
            epoch: roster.epoch(),
            effect: StoreEffect::DecodeBlock { connection, block },
        });
    }

    pub fn on_block_decoded(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        decoded: Option<(Vec<Envelope>, DecodedBlock)>,
        find_shared_position: impl Fn(BranchId) -> WritePosition,
    ) {
        // The connection may have closed, or its device may have been revoked.
        let Some(is_outbox_start) = self.decoding_blocks.remove(&connection) else { return };
        let (envelopes, block) = decoded.unzip();
        let create_offer =
            |envelopes| Offer::new(envelopes, is_outbox_start, roster.epoch().branch(), find_shared_position);
        self.queue_writes(context, connection, envelopes.map(create_offer), true);
        let block = block.filter(|_| context.archive.get_format_level() >= FormatLevel::V0_5);
        self.bundle_backlog(context, connection, block);
    }
}
