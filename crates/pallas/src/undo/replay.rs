//! Computes what a record would be without some of its writes.
//!
//! The other writes are replayed with the changes that each has made. The author's name of an undo states its selection,
//! so a record's own history says which of its writes are already undone. journal/undo.md has the reasons.

use itertools::izip;
use jiff::Timestamp;
use pallas_codec::entry::{LogEntry, Operation, WritePosition};
use pallas_server::admin::corrections::{UNDO_AUTHOR_PREFIX, WriteSelection};

use crate::correction::history::{State, apply_entry, replay_history};
use crate::correction::merge::{Difference, are_states_equal, rebase_entry};

/// The result of an undo for one record.
#[derive(Debug, Default)]
pub struct RecordUndo<'a> {
    pub current: State,
    pub target: State,
    /// The later writes that have changed a member again. The `new` value of each stays.
    pub later_edits: Vec<(&'a LogEntry, Difference)>,
    /// Whether the undo cancels or restores a write that may matter to a later undo. It then has to be logged, even if
    /// `target` equals `current`.
    pub has_effect: bool,
}

pub fn format_author(device: &str, from: Timestamp, to: Timestamp) -> String {
    format!("{UNDO_AUTHOR_PREFIX}{device} from {from} to {to}")
}

fn parse_author(author: &str) -> Option<WriteSelection> {
    let (device, times) = author.strip_prefix(UNDO_AUTHOR_PREFIX)?.rsplit_once(" from ")?;
    let (from, to) = times.split_once(" to ")?;
    let parse_time = |text: &str| text.parse().ok().map(Timestamp::as_millisecond);
    Some(WriteSelection {
        device: Some(device.into()),
        times_ms: parse_time(from)?..=parse_time(to)?,
        collections: Vec::new(),
    })
}

/// Returns `None` if the earlier undos in `history` do not explain its state, as after a forced recovery that lost writes.
pub fn plan_undo<'a>(history: &'a [LogEntry], selection: &WriteSelection) -> Option<RecordUndo<'a>> {
    let [before, after] =
        [Vec::new(), vec![selection.clone()]].map(|selections| find_remaining_writes(history, selections));
    if before.contains(&false) {
        let unchanged = replay_remaining_writes(history, &before, &before);
        are_states_equal(&unchanged.current, &unchanged.target).then_some(())?;
    }
    let mut undo = replay_remaining_writes(history, &before, &after);
    let first_position = find_first_position(history, selection);
    undo.later_edits.retain(|(entry, _)| entry.position > first_position);
    Some(undo)
}

pub fn find_first_position(history: &[LogEntry], selection: &WriteSelection) -> WritePosition {
    history.iter().find(|entry| selection.matches_entry(entry)).map_or(WritePosition(u64::MAX), |entry| entry.position)
}

/// Returns for each write whether it is neither an undo nor cancelled by one, or by `selections`.
fn find_remaining_writes(history: &[LogEntry], mut selections: Vec<WriteSelection>) -> Vec<bool> {
    // An undo cancels the earlier writes that it selects, unless a later one has cancelled it.
    let is_remaining = |entry: &LogEntry| {
        let (is_cancelled, undone) =
            (selections.iter().any(|other| other.matches_entry(entry)), parse_author(&entry.device));
        let is_remaining = !is_cancelled && undone.is_none();
        selections.extend(undone.filter(|_| !is_cancelled));
        is_remaining
    };
    let mut flags = Vec::from_iter(history.iter().rev().map(is_remaining));
    flags.reverse();
    flags
}

fn replay_remaining_writes<'a>(
    history: &'a [LogEntry],
    was_remaining: &[bool],
    is_remaining: &[bool],
) -> RecordUndo<'a> {
    let common_count = izip!(was_remaining, is_remaining).take_while(|(was, is)| **was && **is).count();
    let current = replay_history(&history[..common_count]);
    let mut undo = RecordUndo { target: current.clone(), current, ..RecordUndo::default() };
    for (entry, &was_remaining, &is_remaining) in izip!(history, was_remaining, is_remaining).skip(common_count) {
        let after = apply_entry(&undo.current, entry);
        undo.has_effect |= was_remaining != is_remaining
            && (entry.operation == Operation::Patch || !are_states_equal(&undo.current, &after));
        if is_remaining && undo.target == undo.current {
            undo.target = after.clone();
        } else if is_remaining {
            let merge = rebase_entry(entry, &undo.current, &after, &undo.target);
            undo.target = merge.state;
            undo.later_edits.extend(merge.conflicts.into_iter().map(|conflict| (entry, conflict)));
        }
        undo.current = after;
    }
    undo
}

#[cfg(test)]
mod tests {
    use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};

    use super::*;
    use crate::correction::history::{create_replacement, create_test_entry};
    use crate::correction::merge::get_text;

    /// The time of each write is its position.
    #[derive(Default)]
    struct History(Vec<LogEntry>);

    impl History {
        fn write(mut self, device: &str, operation: Operation, value: &str) -> Self {
            self.0.push(create_test_entry(device, self.0.len() as i64 + 1, operation, value));
            self
        }

        /// Undoes the writes of `device` at `times_ms`, and asserts the result, the listed paths, and that a repeat
        /// changes nothing.
        #[track_caller]
        fn undo(self, device: &str, times_ms: std::ops::RangeInclusive<i64>, expected: &str, paths: &[&str]) -> Self {
            let [from, to] = [times_ms.start(), times_ms.end()].map(|&time| Timestamp::from_millisecond(time).unwrap());
            let selection = WriteSelection { device: Some(device.into()), times_ms, collections: Vec::new() };
            let undo = plan_undo(&self.0, &selection).unwrap();
            assert_eq!(undo.target.as_ref().map_or("", get_text), expected);
            assert_eq!(Vec::from_iter(undo.later_edits.iter().map(|(_, edit)| edit.path.join("."))), paths);
            if !undo.has_effect {
                return self;
            }
            let operation = create_replacement(&self.0[0].key, &undo.target).operation;
            let history = self.write(&format_author(device, from, to), operation, expected);
            let repeat = plan_undo(&history.0, &selection).unwrap();
            assert!(repeat.current == repeat.target && !repeat.has_effect);
            history
        }
    }

    fn create_record(value: &str) -> History {
        History::default().write("ana", Put, value)
    }

    #[test]
    fn later_edits_of_other_members_stay_and_those_of_the_same_member_are_listed() {
        create_record(r#"{"a":1.50,"b":null,"c":{"x":1,"y":2},"d":[1],"e":1}"#)
            .write("script", Put, r#"{"a":0.0,"d":[],"e":9,"f":{"x":1}}"#)
            .write("ben", Put, r#"{ "e": 9, "a": 0, "d": [2], "f": {"x":1}, "g": 1 }"#)
            .write("ana", Patch, r#"{"c":{"z":3},"e":9,"f":{"y":2}}"#)
            .undo(
                "script",
                1..=9,
                r#"{"a":1.50,"b":null,"c":{"x":1,"y":2,"z":3},"d":[2],"e":9,"g":1,"f":{"y":2}}"#,
                &["d", "e"],
            );
    }

    #[test]
    fn increments_are_subtracted_once_and_later_ones_count() {
        create_record(r#"{"n":10.00,"m":5}"#)
            .write("script", Increment, r#"{"n":500}"#)
            .write("script", Patch, r#"{"m":0}"#)
            .write("ben", Increment, r#"{"n":-0.25,"m":1}"#)
            .undo("script", 2..=2, r#"{"n":9.75,"m":1}"#, &[])
            .write("ben", Increment, r#"{"n":1}"#)
            .undo("script", 1..=9, r#"{"n":10.75,"m":6}"#, &[])
            .write("ben", Increment, r#"{"n":1}"#)
            .undo("undo", 5..=7, r#"{"n":511.75,"m":1}"#, &[])
            .undo("undo", 9..=9, r#"{"n":11.75,"m":6}"#, &[]);
    }

    #[test]
    fn a_wider_selection_reverts_what_a_narrower_one_had_to_keep() {
        create_record(r#"{"x":1,"y":1}"#)
            .write("script", Patch, r#"{"x":2,"y":2}"#)
            .write("script", Patch, r#"{"x":3}"#)
            .undo("script", 2..=2, r#"{"x":3,"y":1}"#, &["x"])
            .undo("script", 2..=3, r#"{"x":1,"y":1}"#, &[]);
    }

    #[test]
    fn two_runs_of_a_script_are_undone_in_either_order() {
        for second_edit in [r#"{"x":2}"#, r#"{"x":3}"#] {
            let run_twice =
                || create_record(r#"{"x":1}"#).write("script", Patch, r#"{"x":2}"#).write("script", Patch, second_edit);
            run_twice().undo("script", 2..=2, second_edit, &["x"]).undo("script", 3..=3, r#"{"x":1}"#, &[]);
            run_twice().undo("script", 3..=3, r#"{"x":2}"#, &[]).undo("script", 2..=2, r#"{"x":1}"#, &[]);
        }
    }

    #[test]
    fn a_record_returns_or_goes_as_a_whole_unless_it_was_written_since() {
        let delete_record = || create_record(r#"{ "x": 1 }"#).write("script", Delete, "");
        delete_record().undo("script", 1..=9, r#"{ "x": 1 }"#, &[]);
        delete_record().write("ben", Put, r#"{"y":2}"#).undo("script", 1..=9, r#"{"y":2}"#, &[""]);
        create_record(r#"{"x":1}"#).undo("ana", 1..=1, "", &[]).undo("undo", 2..=2, r#"{"x":1}"#, &[]);
        create_record(r#"{"x":1}"#).write("ben", Increment, r#"{"x":1}"#).undo("ana", 1..=1, r#"{"x":2}"#, &[""]);
        create_record("{}").write("script", Patch, r#"{"x":1}"#).write("ben", Delete, "").undo(
            "script",
            1..=9,
            "",
            &[""],
        );
    }

    #[test]
    fn an_undo_that_the_history_does_not_explain_is_refused() {
        let author = format_author("script", Timestamp::UNIX_EPOCH, Timestamp::MAX);
        let history = create_record(r#"{"x":1}"#).write(&author, Put, r#"{"x":7}"#);
        assert!(plan_undo(&history.0, &parse_author(&author).unwrap()).is_none());
    }
}
