//! Grants the turns in which devices upload the content of attachments, and tells them what is placed (rule A1).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pallas_wire::client_message::ClientReply;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::content::ContentPart;
use pallas_wire::ids::ConnectionId;
use pallas_wire::time::Instant;

use super::Service;
use super::allowance::Demand;
use super::upload_turns::get_max_backlog_bytes;
use crate::Effect;
use crate::archive::SpaceUse;
use crate::context::Context;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;

/// A device must read its content before it can send it.
const MAX_PREPARATION_DELAY: Duration = Duration::from_secs(1);
/// The turns that are granted and have not arrived. More would all arrive after the placer's queue is full.
const MAX_RUNNING_TURNS: usize = 4;

#[derive(Debug, Default)]
pub struct ContentTurns {
    /// Each with the bytes that it has to send.
    waiting: VecDeque<(ConnectionId, u32)>,
    running: BTreeMap<ConnectionId, TurnId>,
    pub next_deadline: Option<Instant>,
}

impl ContentTurns {
    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.waiting.retain(|&(other, _)| other != connection);
    }

    /// Their content is still accepted when it arrives.
    pub fn cancel_late_turns(&mut self, context: &mut Context) {
        let (now, scheduler) = (context.now, &mut context.link.scheduler);
        let late = self.running.extract_if(.., |_, turn| now > scheduler.get_deadline(*turn) + MAX_PREPARATION_DELAY);
        Vec::from_iter(late).into_iter().for_each(|(_, turn)| scheduler.cancel_turn(now, turn));
    }
}

impl Service {
    /// A device in the middle of a chunk goes first, so that few chunks are incomplete at once.
    pub(super) fn request_content_turn(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        byte_count: u32,
    ) {
        let turns = &mut self.content_turns;
        turns.remove_connection(connection);
        if context.archive.get_format_level() < FormatLevel::V0_5 {
            roster.send_reply(context, connection, ClientReply::ContentDeclined);
        } else if self.admission.content.has_partial_chunk(connection) {
            turns.waiting.push_front((connection, byte_count));
        } else {
            turns.waiting.push_back((connection, byte_count));
        }
    }

    pub(super) fn handle_content_turn(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        connection: ConnectionId,
        parts: Vec<ContentPart>,
        remaining_bytes: u32,
    ) {
        if let Some(turn) = self.content_turns.running.remove(&connection) {
            context.link.scheduler.finish_turn(context.now, turn);
        }
        if let Err(error) = parts.into_iter().try_for_each(|part| self.admission.content.add_part(connection, part)) {
            tracing::warn!(connection = connection.0, %error, "closing a connection whose content is invalid");
            context.emit_effect(Effect::Close(connection));
        } else if remaining_bytes > 0 {
            self.request_content_turn(context, roster, connection, remaining_bytes);
        }
    }

    /// Reports the chunks that are placed, and lets their writes proceed.
    pub(super) fn collect_placed_content(&mut self, context: &mut Context, roster: &Roster) {
        self.admission.content.is_stalled = context.archive.is_content_stalled(context.now);
        if context.archive.take_content_progress() {
            self.admission.resume_content_sources();
            for (connection, chunk_ids) in self.admission.content.take_placed_ids() {
                roster.send_reply(context, connection, ClientReply::ContentPlaced(chunk_ids));
            }
        }
    }

    /// Has the new chunks placed, and grants the turns that are due.
    pub(super) fn advance_content(&mut self, context: &mut Context, roster: &Roster) {
        let chunks = std::mem::take(&mut self.admission.content.requests);
        if !chunks.is_empty() {
            context.archive.place_content(context.now, &mut context.presence, &mut context.link, &chunks);
        }
        self.content_turns.next_deadline = None;
        while let Some(&(connection, byte_count)) = self.content_turns.waiting.front()
            && self.content_turns.running.len() < MAX_RUNNING_TURNS
            && context.archive.accepts_content()
            && self.admits_offers(context)
            && self.unsealed.admits_bulk_writes()
            && !self.is_in_startup_period(context.now)
        {
            let turns = &mut self.content_turns;
            if let Some(holder) = context.find_holder(connection) {
                let transfer = Transfer::new(Flow::ContentUpload, Class::Attachment, holder);
                let grant = match context.link.poll_grant(context.now, transfer) {
                    Ok(grant) => grant,
                    Err(retry_time) => return turns.next_deadline = Some(retry_time),
                };
                let max_bytes = grant.max_bytes.min(get_max_backlog_bytes(context, holder));
                let turn = context.link.start_turn(context.now, grant, max_bytes.min(byte_count.into()));
                turns.running.insert(connection, turn);
                roster.send_reply(context, connection, ClientReply::ContentTurnGranted { max_bytes: max_bytes as u32 });
            }
            turns.waiting.pop_front();
        }
    }

    /// Returns one demand for each device whose content waits for space.
    pub(super) fn list_content_demands(&self, context: &Context) -> Vec<Demand> {
        let Some(byte_count) = context.archive.find_content_shortage() else { return Vec::new() };
        let device_count = self.content_turns.waiting.len() + self.admission.content.waiting_sources.len();
        vec![Demand { batch_bytes: 0, segment_bytes: byte_count, space_use: SpaceUse::Bulk }; device_count.max(1)]
    }
}
