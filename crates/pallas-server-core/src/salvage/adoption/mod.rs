//! Gives the records that salvage has left in another state the one that their branch showed (rule F8).

mod difference;
mod groups;

use std::collections::{BTreeSet, VecDeque};

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_model::record::RETRACTION_AUTHOR;
use pallas_wire::write::{AdmittedWrite, Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES};
use serde::{Deserialize, Serialize};

use self::difference::{Difference, State};
use self::groups::Group;
use super::Replay;
use super::decision::create_authorization;
use super::history::create_state_change;
use super::queries::{QueryResult, QueryRunner};
use super::replay::MAX_PLAN_BYTES;

/// A report names at most this many records of each kind.
const MAX_REPORTED_KEYS: usize = 1000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptionOptions {
    pub is_dry_run: bool,
    /// Whether to replace the values that this log has written too. Each is then listed as overwritten.
    pub includes_edited: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdoptionReport {
    /// The records that get the state of their branch, or whose attachments do.
    pub adopted_count: usize,
    /// The first of those.
    pub adopted_keys: BTreeSet<RecordKey>,
    /// The records that keep their conflicts, because this log has written them or another record of their group.
    pub edited_count: usize,
    pub edited_keys: BTreeSet<RecordKey>,
    pub resolved_conflict_count: usize,
    /// The values that the branch listed as conflicts, and that this log did not.
    pub added_conflict_count: usize,
}

impl AdoptionReport {
    pub fn add_report(&mut self, other: Self) {
        add_keys(&mut self.adopted_count, &mut self.adopted_keys, other.adopted_count, other.adopted_keys);
        add_keys(&mut self.edited_count, &mut self.edited_keys, other.edited_count, other.edited_keys);
        self.resolved_conflict_count += other.resolved_conflict_count;
        self.added_conflict_count += other.added_conflict_count;
    }
}

fn add_keys(count: &mut usize, keys: &mut BTreeSet<RecordKey>, added_count: usize, added_keys: BTreeSet<RecordKey>) {
    *count += added_count - added_keys.intersection(keys).count();
    keys.extend(Vec::from_iter(added_keys.into_iter().take(MAX_REPORTED_KEYS - keys.len())));
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Adoption {
    options: AdoptionOptions,
    /// The groups that are not planned yet, or `None` before the log is scanned.
    groups: Option<VecDeque<Group>>,
    report: AdoptionReport,
}

impl Adoption {
    pub fn new(options: AdoptionOptions) -> Self {
        Self { options, ..Self::default() }
    }
}

impl Replay {
    pub(super) fn plan_adoption(&mut self, run_query: QueryRunner<'_>) -> QueryResult<Vec<AdmittedWrite>> {
        let Some(mut adoption) = self.adoption.take() else { return Ok(Vec::new()) };
        let result = self.advance_adoption(run_query, &mut adoption);
        if adoption.options.is_dry_run {
            self.origins.discard_unlogged_changes();
        }
        match adoption.groups.as_ref().is_some_and(VecDeque::is_empty) {
            true => self.adoption_report = Some(adoption.report),
            false => self.adoption = Some(adoption),
        }
        result
    }

    fn advance_adoption(
        &mut self,
        run_query: QueryRunner<'_>,
        adoption: &mut Adoption,
    ) -> QueryResult<Vec<AdmittedWrite>> {
        let Some(groups) = &mut adoption.groups else {
            adoption.groups = Some(if self.is_closed { VecDeque::new() } else { self.list_groups(run_query)? });
            return Ok(Vec::new());
        };
        let (mut planned, mut report, mut group_count, mut byte_count) = (Vec::new(), AdoptionReport::default(), 0, 0);
        while let Some(group) = groups.get(group_count).filter(|_| byte_count < MAX_PLAN_BYTES) {
            let writes = self.plan_group(run_query, group, adoption.options, &mut report)?;
            byte_count += writes.iter().map(|admitted| admitted.write.size_bytes()).sum::<usize>();
            planned.extend(writes.into_iter().filter(|_| !adoption.options.is_dry_run));
            group_count += 1;
        }
        groups.drain(..group_count);
        adoption.report.add_report(report);
        Ok(planned)
    }

    fn plan_group(
        &self,
        run_query: QueryRunner<'_>,
        group: &Group,
        options: AdoptionOptions,
        report: &mut AdoptionReport,
    ) -> QueryResult<Vec<AdmittedWrite>> {
        let differences: Vec<_> =
            group.keys.iter().map(|key| self.compare_key(run_query, key)).collect::<QueryResult<_>>()?;
        let changed = differences.iter().filter(|difference| difference.change.is_some());
        let keys = BTreeSet::from_iter(changed.filter_map(|difference| difference.record_key.clone()));
        if group.repeats_resolution || differences.iter().any(|difference| difference.is_edited) {
            // A later write of this log is no reason to return to the state of the branch.
            let lacks_change = |difference: &Difference| {
                difference.has_unapplied_change || !difference.is_edited && difference.change.is_some()
            };
            if !differences.iter().any(lacks_change) {
                return Ok(Vec::new());
            } else if !options.includes_edited {
                report.add_report(AdoptionReport { edited_count: keys.len(), edited_keys: keys, ..Default::default() });
                return Ok(Vec::new());
            }
        }
        let resolved_conflict_count = differences.iter().map(|difference| difference.resolved_positions.len()).sum();
        report.add_report(AdoptionReport {
            adopted_count: keys.len(),
            adopted_keys: keys,
            resolved_conflict_count,
            added_conflict_count: differences.iter().map(|difference| difference.listings.len()).sum(),
            ..Default::default()
        });
        Ok(self.create_group_writes(group, differences))
    }

    fn create_group_writes(&self, group: &Group, differences: Vec<Difference>) -> Vec<AdmittedWrite> {
        let (last_position, time_ms) =
            differences.iter().filter_map(|difference| difference.last_entry).max().unwrap_or_default();
        let (mut planned, mut changes, mut resolutions, mut retractions) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for Difference { change, resolved_positions, listings, is_edited, .. } in differences {
            planned.extend(listings);
            resolutions
                .extend(resolved_positions.into_iter().map(|position| (self.create_resolution(position), false)));
            let Some((change, state)) = change else { continue };
            if state == State::NeverWritten {
                retractions.push(create_state_change(&change.key, None, WritePosition(0)));
            }
            changes.push((change, is_edited));
        }
        changes.extend(self.create_effect_list(group, last_position).map(|change| (change, false)));
        changes.extend(resolutions);
        // A group that exceeds the limits of one write takes several.
        let mut remaining = &changes[..];
        while !remaining.is_empty() {
            let mut byte_count = 0;
            let fits = |(change, _): &&(Change, bool)| {
                byte_count += change.value.len();
                byte_count <= MAX_WRITE_BYTES
            };
            let part;
            (part, remaining) =
                remaining.split_at(remaining.iter().take(MAX_BATCH_CHANGES).take_while(fits).count().max(1));
            let overwriting_indexes =
                (0..).zip(part).filter(|(_, (_, is_edited))| *is_edited).map(|(index, _)| index).collect();
            let changes = Vec::from_iter(part.iter().map(|(change, _)| change.clone()));
            let keys = Vec::from_iter(changes.iter().map(|change| change.key.clone()));
            let admitted = self.generate_write(&(last_position, keys), time_ms, changes);
            planned.push(AdmittedWrite { authorization: create_authorization(overwriting_indexes), ..admitted });
        }
        for change in retractions {
            let admitted =
                self.generate_write(&(RETRACTION_AUTHOR, last_position, change.key.clone()), time_ms, vec![change]);
            planned.push(AdmittedWrite { device: RETRACTION_AUTHOR.into(), ..admitted });
        }
        planned
    }
}
