//! One record while consecutive writes are evaluated on it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WritePosition};
use pallas_wire::write::{Change, Rules};

use super::document::{Depth, Diff, Document, Object, edit_document};
use super::log_reader::LogReader;
use super::provenance::{Authorship, Reader, has_changed_since};
use super::replay::{KeyState, RecordReplay};
use crate::panic_guard::catch_panic;

/// A `put` writes every member, even those that it leaves as they were. A patch looks behind this many unseen puts to
/// find out whether they changed its members, and otherwise assumes that they did.
const MAX_TRACED_PUTS: usize = 16;

/// An increment adds at most this many bytes to a record for each of its own: a delta takes 5, and a sum up to 45.
const INCREMENT_GROWTH_FACTOR: usize = 9;

pub(super) struct OpenRecord {
    replay: RecordReplay,
    /// At least the size of the record. It is exact after [`Self::serialize`].
    pub size_bound: usize,
    /// `entries` lead from this state to `replay`, which allows a rollback.
    base: KeyState,
    entries: Vec<LogEntry>,
    /// The position of the first entry that changed the record since it was opened.
    first_change: Option<WritePosition>,
    /// The record as it was before each recent `put` or `delete`, by the position of that entry.
    replaced: BTreeMap<WritePosition, RecordReplay>,
    /// The authors of the writes that took effect since the record was opened.
    committed_writes: Authorship,
    /// The device, producer and version for which [`Self::has_only_own_writes`] has last found the log to pass.
    checked_reader: Option<(String, ProducerId, bool, WritePosition)>,
    /// The position of the last `delete` among `committed_writes`.
    deletion_position: Option<WritePosition>,
}

impl OpenRecord {
    pub fn new(base: KeyState) -> Self {
        let (replay, size_bound) = (RecordReplay::new(base.clone()), base.get_value_size());
        let (entries, first_change, replaced, committed_writes, checked_reader, deletion_position) = Default::default();
        Self {
            replay,
            size_bound,
            base,
            entries,
            first_change,
            replaced,
            committed_writes,
            checked_reader,
            deletion_position,
        }
    }

    /// Returns `None` if no entry changed the record.
    pub fn into_changed_state(self) -> Option<KeyState> {
        self.first_change.map(|_| self.replay.into_state())
    }

    pub fn get_replay(&self) -> &RecordReplay {
        &self.replay
    }

    pub fn is_deleted(&self) -> bool {
        self.replay.document.is_none() && self.replay.provenance.writes.get_last_position().0 > 0
    }

    pub fn read_value(&self) -> Option<bytes::Bytes> {
        self.replay.document.clone().map(Document::into_bytes)
    }

    /// Returns whether a write without a store tag may follow `version`. A `put` or `delete` hides the authors before it.
    pub fn may_have_untagged_write_after(&self, version: WritePosition) -> bool {
        let provenance = &self.replay.provenance;
        provenance.writes.untagged.get_last_position().max(provenance.origin.get_last_position()) > version
    }

    pub fn meets_precondition<L: LogReader + ?Sized>(
        &mut self,
        log: &L,
        change: &Change,
        author: Reader<'_>,
    ) -> Result<bool, L::Error> {
        let Some(expected) = change.if_version else { return Ok(true) };
        let (writes, reader) = (&self.replay.provenance.writes, Reader { read_version: expected, ..author });
        if expected == self.replay.document.as_ref().map_or(WritePosition(0), |_| writes.get_last_position()) {
            return Ok(true);
        }
        if !change.follows_own_writes() || expected > writes.get_last_position() || writes.has_unseen_write(reader) {
            return Ok(false);
        }
        match reader.rules {
            Rules::V0_1 => Ok(false),
            Rules::V0_2 | Rules::V0_3 => Ok(!self.has_replaced_unseen_write(log, &change.key, reader)?),
            Rules::V0_4 | Rules::V0_5 => self.has_only_own_writes(log, &change.key, reader),
        }
    }

    /// Returns whether `reader` is the author of every write after its version. Version 0 stands for the last state in
    /// which the record was missing.
    fn has_only_own_writes<L: LogReader + ?Sized>(
        &mut self,
        log: &L,
        key: &RecordKey,
        mut reader: Reader<'_>,
    ) -> Result<bool, L::Error> {
        if reader.read_version == WritePosition(0) {
            reader.read_version = self.deletion_position.unwrap_or_default();
        }
        if self.committed_writes.has_unseen_write(reader) {
            return Ok(false);
        }
        // A backlog of conditional puts would otherwise repeat the search for each of them.
        let checked_reader =
            Some((reader.device.to_owned(), reader.producer, reader.is_tag_shared, reader.read_version));
        let mut as_of = log.get_last_position();
        while as_of > reader.read_version && self.checked_reader != checked_reader {
            let RecordReplay { document, provenance } = RecordReplay::new(log.read_key_state(key, as_of)?);
            if document.is_none() && reader.read_version == WritePosition(0) {
                break;
            }
            if provenance.writes.has_unseen_write(reader) {
                return Ok(false);
            }
            as_of = WritePosition(provenance.origin.get_last_position().0.saturating_sub(1));
        }
        self.checked_reader = checked_reader;
        Ok(true)
    }

    /// The approximation of [`Self::has_only_own_writes`] in [`Rules::V0_2`]. Returns whether a recent `put` or
    /// `delete` hides a write that `reader` has not seen.
    fn has_replaced_unseen_write<L: LogReader + ?Sized>(
        &mut self,
        log: &L,
        key: &RecordKey,
        reader: Reader<'_>,
    ) -> Result<bool, L::Error> {
        let mut position = self.replay.provenance.origin.get_last_position();
        for _ in 0..MAX_TRACED_PUTS {
            if reader.read_version == WritePosition(0) || position <= reader.read_version {
                break;
            }
            let earlier = &self.load_replaced_state(log, key, position)?.provenance;
            if earlier.writes.has_unseen_write(reader) {
                return Ok(true);
            }
            position = earlier.origin.get_last_position();
        }
        Ok(false)
    }

    /// Returns the record as it was before the `put` or `delete` at `position`.
    fn load_replaced_state<L: LogReader + ?Sized>(
        &mut self,
        log: &L,
        key: &RecordKey,
        position: WritePosition,
    ) -> Result<&mut RecordReplay, L::Error> {
        Ok(match self.replaced.entry(position) {
            Entry::Occupied(occupied) => occupied.into_mut(),
            Entry::Vacant(vacant) => {
                let as_of = WritePosition(position.0 - 1).min(log.get_last_position());
                vacant.insert(RecordReplay::new(log.read_key_state(key, as_of)?))
            }
        })
    }

    /// Applies `entry`, which logs `change`, and returns its outcome. After a conflict, the caller must roll back.
    pub fn apply_change<L: LogReader + ?Sized>(
        &mut self,
        log: &L,
        change: &Change,
        entry: &LogEntry,
        author: Reader<'_>,
    ) -> Result<Outcome, L::Error> {
        let has_legacy_rules = author.rules == Rules::V0_1;
        let is_checked = change.if_version.is_none() && (!has_legacy_rules || change.operation == Operation::Put);
        let read_version = change.read_version.filter(|_| is_checked);
        let reader = read_version.map(|read_version| author.with_read_version(read_version));
        let Some(Some((mut has_overwritten, diff))) = catch_panic(|| self.apply_entry(entry, reader, has_legacy_rules))
        else {
            return Ok(Outcome::Conflict);
        };
        if let Some(reader) = reader.filter(|_| !has_overwritten && !diff.is_empty()) {
            has_overwritten = self.overwrites_unseen_put(log, &entry.key, diff, reader)?;
        }
        Ok(if has_overwritten { Outcome::Overwrote } else { Outcome::Applied })
    }

    /// Makes `size_bound` exact.
    pub fn serialize(&mut self) {
        let state = std::mem::take(&mut self.replay).into_state();
        self.size_bound = state.get_value_size();
        self.replay = RecordReplay::new(state);
    }

    /// Makes the entries from position `start` on final.
    pub fn commit_write(&mut self, start: WritePosition) {
        for entry in self.entries.iter().rev().take_while(|entry| entry.position >= start) {
            self.committed_writes.add_writes(&Authorship::new(entry));
            if entry.operation == Operation::Delete {
                self.deletion_position = self.deletion_position.max(Some(entry.position));
            }
        }
        while self.replaced.len() > MAX_TRACED_PUTS {
            self.replaced.pop_first();
        }
    }

    /// Undoes the entries from position `start` on. Returns `None` if that leaves the record as the log has it.
    pub fn roll_back(mut self, start: WritePosition) -> Option<Self> {
        let first_change = Some(self.first_change.filter(|&position| position < start)?);
        let mut entries = self.entries.iter().filter(|entry| entry.position < start);
        let replay = entries.try_fold(RecordReplay::new(self.base), RecordReplay::apply_entry);
        self.replaced.retain(|&position, _| position < start);
        let state = replay.expect("these entries were applied to this state before").into_state();
        let Self { replay, size_bound, base, entries, .. } = Self::new(state);
        Some(Self { replay, size_bound, base, entries, first_change, ..self })
    }

    /// Returns whether `entry` replaced a record or an edit that `reader` had not seen, and the members that it
    /// replaced of an unseen `put`. Returns `None` if it conflicts.
    fn apply_entry(
        &mut self,
        entry: &LogEntry,
        reader: Option<Reader<'_>>,
        has_legacy_rules: bool,
    ) -> Option<(bool, Diff)> {
        let mut has_overwritten = false;
        match entry.operation {
            Operation::Put | Operation::Delete => {
                // Equal puts that follow a read may be two counts of which one is lost.
                let follows_read =
                    entry.operation == Operation::Put && reader.is_some_and(Reader::may_have_missed_removal);
                has_overwritten = reader.is_some_and(|reader| self.has_unseen_version(reader))
                    && (has_legacy_rules || follows_read || !self.equals_result(entry));
                self.start_version(entry);
            }
            Operation::Increment if has_legacy_rules && !self.has_integer_operands(entry)? => return None,
            Operation::Increment => self.size_bound += entry.value.len() * INCREMENT_GROWTH_FACTOR,
            Operation::Patch => self.size_bound += entry.value.len(),
        }
        let diff = edit_document(&mut self.replay.document, entry.operation, &entry.value).ok()?;
        has_overwritten |= reader.is_some_and(|reader| self.replay.provenance.has_unseen_edit(&diff, reader));
        let mut inherited = Diff::new();
        if entry.operation == Operation::Patch
            && let Some(reader) = reader.filter(|&reader| self.replay.provenance.origin.has_unseen_write(reader))
        {
            inherited = diff.clone();
            self.replay.provenance.retain_inherited_members(&mut inherited, reader.rules);
        }
        self.replay.record_authorship(entry, &diff);
        self.entries.push(entry.clone());
        self.first_change.get_or_insert(entry.position);
        Some((has_overwritten, inherited))
    }

    /// Sets the record aside for the `put` or `delete` in `entry`, unless the log can supply it again.
    fn start_version(&mut self, entry: &LogEntry) {
        let previous = std::mem::take(&mut self.replay);
        match self.first_change {
            Some(_) => _ = self.replaced.insert(entry.position, previous),
            None => self.base = KeyState::default(),
        }
        self.size_bound = entry.value.len();
    }

    fn has_unseen_version(&self, reader: Reader<'_>) -> bool {
        self.replay.provenance.writes.has_unseen_write(reader)
            && (self.replay.document.is_some() || reader.may_have_missed_removal())
    }

    /// Returns whether the `put` or `delete` in `entry` leaves the record as it is.
    fn equals_result(&mut self, entry: &LogEntry) -> bool {
        match &mut self.replay.document {
            Some(document) => {
                entry.operation == Operation::Put && document.equals(&mut Document::Text(entry.value.clone()))
            }
            None => entry.operation == Operation::Delete,
        }
    }

    fn has_integer_operands(&mut self, increment: &LogEntry) -> Option<bool> {
        let record = self.replay.document.as_mut()?.expand_object(Depth::TopLevel).ok()?;
        let is_integer = |value: &Document| {
            value.get_text().is_some_and(|text| text.iter().all(|byte| matches!(byte, b'-' | b'0'..=b'9')))
        };
        let mut deltas = Object::parse(&increment.value, Depth::TopLevel).ok()?.into_members();
        Some(
            deltas
                .all(|(name, delta)| is_integer(&delta) && record.get_mut(&name).is_none_or(|value| is_integer(value))),
        )
    }

    /// Returns whether an unseen `put` or `delete` changed a member in `diff`, or kept an unseen edit of one.
    fn overwrites_unseen_put<L: LogReader + ?Sized>(
        &mut self,
        log: &L,
        key: &RecordKey,
        mut diff: Diff,
        reader: Reader<'_>,
    ) -> Result<bool, L::Error> {
        let mut put = self.replay.provenance.origin.clone();
        for _ in 0..MAX_TRACED_PUTS {
            if !put.has_unseen_write(reader) {
                break;
            }
            let earlier = self.load_replaced_state(log, key, put.get_last_position())?;
            let has_unseen_value = || {
                has_changed_since(&mut diff, earlier.document.as_mut(), reader)
                    || earlier.provenance.has_unseen_edit(&diff, reader)
            };
            let has_overwritten = catch_panic(has_unseen_value).unwrap_or(true);
            earlier.provenance.retain_inherited_members(&mut diff, reader.rules);
            let traces_deletions = reader.rules >= Rules::V0_4 && reader.may_have_missed_removal();
            if has_overwritten || diff.is_empty() || (earlier.document.is_none() && !traces_deletions) {
                return Ok(has_overwritten);
            }
            put = earlier.provenance.origin.clone();
        }
        Ok(put.has_unseen_write(reader))
    }
}
