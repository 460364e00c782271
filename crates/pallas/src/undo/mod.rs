//! Reverts the selected writes of one device, and keeps all others.

mod replay;
pub mod report;

use anyhow::Result;
use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_model::record::validate_change;
use pallas_server::admin::AdminClient;
use pallas_server::admin::corrections::WriteSelection;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::query::{ChangeFilter, Query, QueryResult};
use pallas_wire::write::Change;

pub use self::replay::format_author;
use self::replay::{RecordUndo, find_first_position, plan_undo};
use self::report::{Item, Obstacle};
use crate::correction::history::{create_replacement, is_upload_erased, read_attachment_histories, replay_history};
use crate::correction::merge::{Difference, get_text, list_differences};

/// What an undo does to one record or attachment.
#[derive(Default)]
pub struct Decision {
    /// The last write that it has considered.
    pub version: WritePosition,
    /// It may change nothing, and only record the undo in the history.
    pub change: Option<Change>,
    /// The members that `change` reverts.
    pub reverted: Vec<Item>,
    pub undecided: Vec<Item>,
}

impl Decision {
    /// Returns whether the record's `version` alone shows that the decision still holds. One that deletes a record or
    /// writes an attachment also depends on other keys.
    pub fn is_current(&self, version: WritePosition) -> bool {
        let is_local =
            |change: &Change| change.operation != Operation::Delete && !is_reserved_collection(&change.key.collection);
        version == self.version && self.change.as_ref().is_none_or(is_local)
    }
}

/// `history` is not empty.
pub fn decide_record(server: &mut AdminClient, history: &[LogEntry], selection: &WriteSelection) -> Result<Decision> {
    let key = &history[0].key;
    let attachment = history.iter().find_map(|entry| Attachment::parse(key, &entry.value));
    let create_item = |difference, obstacle| Item::new(key, attachment.as_ref(), difference, obstacle);
    let Some(undo) = plan_undo(history, selection) else {
        let difference = Difference { path: Vec::new(), old: None, new: None };
        return Ok(Decision {
            undecided: vec![create_item(difference, Some(Obstacle::IncompleteHistory))],
            ..Decision::default()
        });
    };
    let version = history[history.len() - 1].position;
    let mut decision = Decision { version, ..Decision::default() };
    for (entry, difference) in undo.later_edits.iter().cloned() {
        let obstacle = Obstacle::LaterEdit { device: entry.device.clone(), time_ms: entry.time_ms };
        decision.undecided.push(create_item(difference, Some(obstacle)));
    }
    if !undo.has_effect {
        return Ok(decision);
    }
    let obstacle = find_obstacle(server, history, selection, &undo)?;
    let differences = list_differences(key, &undo.target, &undo.current).into_iter();
    let items = differences.map(|difference| create_item(difference, obstacle.clone()));
    if obstacle.is_some() {
        decision.undecided.extend(items);
    } else {
        decision.reverted.extend(items);
        let can_patch =
            decision.reverted.is_empty() && undo.target.is_some() && !is_reserved_collection(&key.collection);
        let change = if can_patch {
            Change::new(key.clone(), Operation::Patch, "{}")
        } else {
            create_replacement(key, &undo.target)
        };
        decision.change = Some(change);
    }
    Ok(decision)
}

/// Returns `None` if the conflict at `position` is resolved.
pub fn describe_failed_write(
    server: &mut AdminClient,
    position: WritePosition,
    key: RecordKey,
) -> Result<Option<Item>> {
    let filter = ChangeFilter { collection: Some(key.collection), id_prefix: key.id };
    let query = Query::Conflicts { filter, after: WritePosition(position.0 - 1), limit: 1 };
    let Ok(QueryResult::Conflicts(page)) = server.run_query(query)?.result else { return Ok(None) };
    Ok(page.items.into_iter().map(|conflict| conflict.entry).find(|entry| entry.position == position).map(|entry| {
        let LogEntry { key, value, device, time_ms, .. } = entry;
        let difference = Difference { path: Vec::new(), old: None, new: Some(get_text(&value).to_owned()) };
        let obstacle = Obstacle::FailedWrite { device, time_ms, position };
        Item::new(&key, Attachment::parse(&key, &value).as_ref(), difference, Some(obstacle))
    }))
}

fn find_obstacle(
    server: &mut AdminClient,
    history: &[LogEntry],
    selection: &WriteSelection,
    undo: &RecordUndo,
) -> Result<Option<Obstacle>> {
    let change = create_replacement(&history[0].key, &undo.target);
    if validate_change(&change.key, change.operation, &change.value).is_err() {
        return Ok(Some(Obstacle::TooLarge));
    }
    let [target, current] = [&undo.target, &undo.current].map(|state| Attachment::parse(&change.key, state.as_ref()?));
    if let Some(attachment) = &target
        && is_upload_erased(server, attachment)?
    {
        return Ok(Some(Obstacle::Erased));
    }
    // A write to the descriptor would cancel a background upload (rule A4).
    if let Some(attachment) = target.or(current)
        && let Ok(QueryResult::Record(Some(_))) =
            server.run_query(Query::Get { key: attachment.key.create_placeholder_key() })?.result
    {
        return Ok(Some(Obstacle::UploadInProgress));
    }
    let is_record_deleted =
        undo.target.is_none() && undo.current.is_some() && !is_reserved_collection(&change.key.collection);
    Ok((is_record_deleted && hides_attachment(server, &change.key, history, selection)?)
        .then_some(Obstacle::HasAttachments))
}

/// Returns whether deleting the record `key` would hide an attachment that an earlier deletion has not hidden too.
fn hides_attachment(
    server: &mut AdminClient,
    key: &RecordKey,
    history: &[LogEntry],
    selection: &WriteSelection,
) -> Result<bool> {
    let first_position = find_first_position(history, selection);
    let earlier_deletion =
        history.iter().map(|entry| entry.position).take_while(|&position| position < first_position).last();
    let is_hidden = |descriptor_history: &Vec<LogEntry>| {
        let target = plan_undo(descriptor_history, selection)
            .map_or_else(|| replay_history(descriptor_history), |undo| undo.target);
        let upload = descriptor_history.iter().find(|entry| Some(&entry.value) == target.as_ref());
        upload.is_some_and(|entry| Some(entry.position) > earlier_deletion)
    };
    Ok(read_attachment_histories(server, key)?.iter().any(is_hidden))
}
