//! Sends the content of attachments to the server of one session, in turns and ahead of its writes (rule A1).

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::content::{ContentPart, MAX_UNLOGGED_CONTENT_BYTES};

use crate::outbox::ChunkSummary;
use crate::storage::StorageError;

/// The content of the outbox, and again that of background uploads, that may be on its way at once.
pub const WINDOW_BYTES: usize = MAX_UNLOGGED_CONTENT_BYTES / 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum TurnState {
    #[default]
    Idle,
    Requested,
    Granted {
        max_bytes: usize,
    },
}

#[derive(Debug)]
struct SentChunk {
    size: usize,
    is_placed: bool,
    /// Whether its upload is cancelled. The server hears of that after it has reported the chunk placed.
    is_discarded: bool,
}

#[derive(Debug, Default)]
pub(super) struct ContentUpload {
    /// Whether the server or the site's format level needs content in its writes.
    pub is_declined: bool,
    turn: TurnState,
    /// The id and the value of the chunk that is being sent, and the offset of its next part.
    partial: Option<(String, Bytes, usize)>,
    /// The chunks that the server has, and that no offer has claimed, by id.
    sent: BTreeMap<String, SentChunk>,
}

impl ContentUpload {
    pub fn has_grant(&self) -> bool {
        matches!(self.turn, TurnState::Granted { .. })
    }

    pub fn is_sent(&self, chunk_id: &str) -> bool {
        self.sent.contains_key(chunk_id)
    }

    pub fn is_placed(&self, chunk_id: &str) -> bool {
        self.sent.get(chunk_id).is_some_and(|chunk| chunk.is_placed && !chunk.is_discarded)
    }

    pub fn sum_sent_bytes(&self) -> usize {
        self.sent.values().map(|chunk| chunk.size).sum()
    }

    /// Records that an offer names the placed chunk.
    pub fn claim_chunk(&mut self, chunk_id: &str) {
        self.sent.remove(chunk_id);
    }

    pub fn discard_chunks(&mut self, is_discarded: impl Fn(&str) -> bool) {
        self.sent.iter_mut().for_each(|(id, chunk)| chunk.is_discarded |= is_discarded(id));
    }

    pub fn handle_grant(&mut self, max_bytes: u32) {
        if self.turn == TurnState::Requested {
            self.turn = TurnState::Granted { max_bytes: (max_bytes as usize).max(1) };
        }
    }

    pub fn handle_placement(&mut self, chunk_ids: Vec<String>) {
        for id in chunk_ids {
            self.sent.entry(id).and_modify(|chunk| chunk.is_placed = true);
        }
    }

    /// Appends the due requests. `list_unsent` returns the chunks to send next, and `load_chunk` the value of one.
    pub fn collect_requests(
        &mut self,
        requests: &mut Vec<ClientRequest>,
        list_unsent: impl FnOnce(&Self) -> Vec<ChunkSummary>,
        load_chunk: impl Fn(&str) -> Result<Option<Bytes>, StorageError>,
    ) -> Result<(), StorageError> {
        let discarded = self.sent.extract_if(.., |_, chunk| chunk.is_placed && chunk.is_discarded);
        requests.extend(discarded.map(|(id, _)| ClientRequest::DiscardContent(id)));
        if self.is_declined || self.turn == TurnState::Requested {
            return Ok(());
        }
        let has_discarded = self.sent.values().any(|chunk| chunk.is_discarded);
        let mut unsent = if has_discarded { Vec::new() } else { list_unsent(self) };
        // The server drops an incomplete chunk when another begins.
        match self.partial.as_ref().and_then(|(id, ..)| unsent.iter().position(|(other, _)| other == id)) {
            Some(index) => unsent[..=index].rotate_right(1),
            None => self.partial = None,
        }
        let sent_offset = self.partial.as_ref().map_or(0, |&(_, _, offset)| offset);
        let unsent_bytes = unsent.iter().map(|(_, size)| size).sum::<usize>() - sent_offset;
        let TurnState::Granted { max_bytes } = self.turn else {
            if unsent_bytes > 0 {
                self.turn = TurnState::Requested;
                requests.push(ClientRequest::RequestContentTurn { byte_count: unsent_bytes as u32 });
            }
            return Ok(());
        };
        let (mut parts, mut byte_count) = (Vec::new(), 0);
        for (id, _) in unsent {
            if byte_count == max_bytes {
                break;
            }
            let (value, offset) = match self.partial.take() {
                Some((_, value, offset)) => (value, offset),
                // The next load of the store handles the damage.
                None => (load_chunk(&id)?.ok_or(StorageError::Corrupt)?, 0),
            };
            let end = value.len().min(offset + max_bytes - byte_count);
            let is_last = end == value.len();
            parts.push(ContentPart {
                chunk_id: id.clone(),
                offset: offset as u32,
                is_last,
                data: value.slice(offset..end),
            });
            byte_count += end - offset;
            if is_last {
                self.sent.insert(id, SentChunk { size: end, is_placed: false, is_discarded: false });
            } else {
                self.partial = Some((id, value, end));
            }
        }
        let remaining_bytes = unsent_bytes.saturating_sub(byte_count) as u32;
        self.turn = if remaining_bytes > 0 { TurnState::Requested } else { TurnState::Idle };
        requests.push(ClientRequest::ContentTurn { parts, remaining_bytes });
        Ok(())
    }
}
