//! The members that an undo reverts, and those that it cannot decide.

use std::fmt;
use std::sync::Arc;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use serde::Serialize;
use serde_json::value::RawValue;

use crate::correction::history::format_key;
use crate::correction::merge::Difference;
use crate::local_time::format_time;

/// A longer value is shortened, except in JSON.
const MAX_SHOWN_CHARACTERS: usize = 120;

/// Why a member stays as it is.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Obstacle {
    LaterEdit {
        device: Arc<str>,
        time_ms: i64,
    },
    /// A later write had no effect, and is listed as the conflict at `position`.
    FailedWrite {
        device: Arc<str>,
        time_ms: i64,
        position: WritePosition,
    },
    HasAttachments,
    Erased,
    UploadInProgress,
    TooLarge,
    IncompleteHistory,
}

#[derive(Debug, Serialize)]
pub struct Item {
    #[serde(flatten)]
    record: RecordKey,
    #[serde(skip_serializing_if = "Option::is_none")]
    attachment: Option<String>,
    member: Vec<String>,
    /// The value without the selected writes. A missing one is omitted.
    #[serde(skip_serializing_if = "Option::is_none")]
    earlier: Option<Box<RawValue>>,
    /// The value that the undo replaces, or that it keeps.
    #[serde(skip_serializing_if = "Option::is_none")]
    later: Option<Box<RawValue>>,
    #[serde(flatten)]
    obstacle: Option<Obstacle>,
}

impl Item {
    /// `attachment` is any version of the one whose descriptor has `key`.
    pub fn new(
        key: &RecordKey,
        attachment: Option<&Attachment>,
        difference: Difference,
        obstacle: Option<Obstacle>,
    ) -> Self {
        let [earlier, later] = [difference.old, difference.new].map(|text| RawValue::from_string(text?).ok());
        Self {
            record: attachment.map_or_else(|| key.clone(), |attachment| attachment.key.create_record_key()),
            attachment: attachment.map(|attachment| attachment.key.name.clone()),
            member: difference.path,
            earlier,
            later,
            obstacle,
        }
    }

    fn format_value(&self, value: Option<&RawValue>) -> String {
        match value.map(RawValue::get) {
            None => "missing".into(),
            Some(text) => match serde_json::from_str::<Attachment>(text).ok().filter(|_| self.attachment.is_some()) {
                Some(attachment) => format!("a file of {} bytes", attachment.size),
                None => shorten_value(text),
            },
        }
    }
}

/// Returns the JSON `text` on one line, without any character that a terminal would interpret.
pub fn shorten_value(text: &str) -> String {
    let mut characters = text.chars().filter(|character| !character.is_control());
    let start = String::from_iter(characters.by_ref().take(MAX_SHOWN_CHARACTERS));
    if characters.next().is_some() { start + "…" } else { start }
}

impl fmt::Display for Item {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {}",
            if self.obstacle.is_some() { "keep  " } else { "revert" },
            format_key(&self.record)
        )?;
        match &self.attachment {
            Some(name) => write!(formatter, " attachment {name:?}")?,
            None if !self.member.is_empty() => write!(formatter, " {:?}", self.member.join("."))?,
            None => {}
        }
        let [earlier, later] = [&self.earlier, &self.later].map(|value| self.format_value(value.as_deref()));
        let reason = match &self.obstacle {
            None => return write!(formatter, ": {later} -> {earlier}"),
            Some(Obstacle::IncompleteHistory) => {
                return write!(formatter, ": its history lacks writes that an earlier undo had");
            }
            Some(Obstacle::FailedWrite { device, time_ms, position }) => {
                let time = format_time(*time_ms);
                return write!(
                    formatter,
                    ": a write of {device:?} at {time} had no effect, and is conflict {}",
                    position.0
                );
            }
            Some(Obstacle::LaterEdit { device, time_ms }) => {
                format!("{device:?} wrote that at {}", format_time(*time_ms))
            }
            Some(Obstacle::HasAttachments) => "it has attachments of other writes".into(),
            Some(Obstacle::Erased) => "the earlier file is erased".into(),
            Some(Obstacle::UploadInProgress) => "a device is uploading a new file".into(),
            Some(Obstacle::TooLarge) => "the record would exceed its size limit".into(),
        };
        write!(formatter, ": {later}, because {reason}; it was {earlier}")
    }
}
