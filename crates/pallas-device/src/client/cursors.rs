//! Cursors of the change feed. A forced recovery starts a new branch of the log, which reuses positions.

use std::collections::VecDeque;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use pallas_codec::entry::WritePosition;
use pallas_device_core::ClientError;
use pallas_status::server::ServerSnapshot;
use pallas_wire::ids::{BranchId, Epoch, is_same_branch};
use pallas_wire::query::ChangeFilter;
use pallas_wire::status::ServerStatus;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Device;

const MAX_SHOWN_POSITION_COUNT: usize = 4096;

/// Other devices have usually shown fewer positions above a restore point than this, or than this fraction of it.
const MIN_LOST_POSITION_COUNT: u64 = 1024;
const LOST_POSITION_DIVISOR: u64 = 64;

/// The `next` of a page may have the generation above this many bits. JavaScript still represents the sum exactly.
const POSITION_BIT_COUNT: u32 = 36;

/// A position and its branch. Its text is `POSITION@BRANCH`, or a plain position if the branch is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeCursor {
    pub position: WritePosition,
    pub branch: Option<BranchId>,
}

impl ChangeCursor {
    /// Fails if the position may name another write in `branch`. Every branch has position 0.
    pub(super) fn check_branch(self, branch: BranchId) -> Result<(), ClientError> {
        if self.position.0 == 0 || self.branch.is_some_and(|own| is_same_branch(own, branch)) {
            return Ok(());
        }
        let verb = if self.branch.is_some() { "predates" } else { "may predate" };
        Err(ClientError::InvalidRequest(format!(
            "position {} {verb} a forced recovery; list the records again, and follow the changes after the `cursor` of that list",
            self.position.0
        )))
    }
}

impl From<WritePosition> for ChangeCursor {
    fn from(position: WritePosition) -> Self {
        Self { position, branch: None }
    }
}

impl fmt::Display for ChangeCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.position.0)?;
        self.branch.map_or(Ok(()), |branch| write!(formatter, "@{branch}"))
    }
}

impl FromStr for ChangeCursor {
    type Err = ClientError;

    fn from_str(text: &str) -> Result<Self, ClientError> {
        let (position, branch) = text.split_once('@').map_or((text, None), |(left, right)| (left, Some(right)));
        match (position.parse(), branch.map(str::parse).transpose()) {
            (Ok(position), Ok(branch)) => Ok(Self { position: WritePosition(position), branch }),
            _ => Err(ClientError::InvalidRequest(format!(
                "{text:?} is neither a cursor nor a position; list the records again, and follow from there"
            ))),
        }
    }
}

impl Serialize for ChangeCursor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ChangeCursor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// What the device knows about the plain positions that apps may pass after a forced recovery.
#[derive(Default)]
pub(super) struct ShownPositions {
    /// The newest that apps were given to resume from, each with the filter of its changes unless it is a list's.
    cursors: VecDeque<(ChangeCursor, Option<ChangeFilter>)>,
    /// The result of [`find_reused_positions`] in one epoch.
    reused: Option<(Epoch, RangeInclusive<WritePosition>)>,
}

impl ShownPositions {
    fn insert(&mut self, cursor: ChangeCursor, filter: Option<&ChangeFilter>) {
        let cursors = &mut self.cursors;
        if cursors.back().is_none_or(|(last, last_filter)| (*last, last_filter.as_ref()) != (cursor, filter)) {
            cursors.drain(..(cursors.len() + 1).saturating_sub(MAX_SHOWN_POSITION_COUNT));
            cursors.push_back((cursor, filter.cloned()));
        }
    }

    fn contains(&self, cursor: ChangeCursor, filter: &ChangeFilter) -> bool {
        let is_same_filter = |own: &Option<ChangeFilter>| own.as_ref().is_none_or(|own| own == filter);
        self.cursors.iter().any(|(shown, own_filter)| *shown == cursor && is_same_filter(own_filter))
    }
}

/// Returns the positions from the last that all branches share to the last that an app may have from another branch.
/// `shown_position` bounds those that this device has shown in one.
fn find_reused_positions(status: &ServerStatus, shown_position: WritePosition) -> RangeInclusive<WritePosition> {
    let restore_points = status.forced_recoveries.iter().map(|recovery| recovery.restore_point);
    let forks = status.branches.iter().filter(|branch| branch.is_fork).map(|branch| branch.fork_position);
    let positions = restore_points.chain(forks);
    let WritePosition(last) = positions.clone().max().unwrap_or_default();
    let lost_count = MIN_LOST_POSITION_COUNT.max(last / LOST_POSITION_DIVISOR);
    positions.min().unwrap_or_default()..=shown_position.max(WritePosition(last + lost_count))
}

/// Returns the position after which the changes resume for a plain `position` that the device has just shown.
fn find_resume_position(reused: &RangeInclusive<WritePosition>, position: WritePosition) -> WritePosition {
    if reused.contains(&position) { *reused.start() } else { position }
}

impl Device {
    /// Notes that an app may resume the changes of `filter`, or any if that is `None`, from the position of `cursor`.
    pub(super) fn record_shown_position(&self, cursor: ChangeCursor, filter: Option<&ChangeFilter>) {
        if self.get_epoch().generation > 0 {
            self.shown_positions.lock().insert(cursor, filter);
        }
    }

    /// Adds the device's branch to a plain position. After a forced recovery, that fails unless the device has just shown
    /// the position. If an app may also have it from another branch, the result is the last position that both share.
    pub(super) async fn resolve_cursor(
        &self,
        cursor: ChangeCursor,
        filter: &ChangeFilter,
    ) -> Result<ChangeCursor, ClientError> {
        let (epoch, WritePosition(number)) = (self.get_epoch(), cursor.position);
        let create_cursor = |position| ChangeCursor { position, branch: Some(epoch.branch()) };
        if cursor.branch.is_some() {
            Ok(cursor)
        } else if number == 0 || number >> POSITION_BIT_COUNT == u64::from(epoch.generation) {
            Ok(create_cursor(WritePosition(number % (1 << POSITION_BIT_COUNT))))
        } else if self.shown_positions.lock().contains(create_cursor(cursor.position), filter) {
            let reused = self.fetch_reused_positions(epoch).await?;
            Ok(create_cursor(find_resume_position(&reused, cursor.position)))
        } else {
            cursor.check_branch(epoch.branch()).map(|()| cursor)
        }
    }

    /// Returns the `next` of a page that ends at `cursor`. It names the generation if the plain position could repeat
    /// changes, so that paging ends.
    pub(super) async fn create_next_position(&self, cursor: ChangeCursor) -> Result<WritePosition, ClientError> {
        let epoch = self.get_epoch();
        cursor.check_branch(epoch.branch())?;
        let is_reused = epoch.generation > 0 && self.fetch_reused_positions(epoch).await?.contains(&cursor.position);
        let generation = if is_reused { u64::from(epoch.generation) } else { 0 };
        Ok(WritePosition(cursor.position.0 + (generation << POSITION_BIT_COUNT)))
    }

    async fn fetch_reused_positions(&self, epoch: Epoch) -> Result<RangeInclusive<WritePosition>, ClientError> {
        let known = self.shown_positions.lock().reused.clone();
        if let Some((_, positions)) = known.filter(|(known_epoch, _)| *known_epoch == epoch) {
            return Ok(positions);
        }
        let (_, shown_position) = self.call_engine(|engine| Ok(engine.machine.get_branch_history())).await?;
        let answers = self.query_server_statuses().await;
        let snapshots = answers.iter().filter_map(|answer| serde_json::from_slice::<ServerSnapshot>(answer).ok());
        let mut statuses = snapshots.map(|snapshot| snapshot.overview.status);
        let is_current = |status: &ServerStatus| status.epoch == u64::from(epoch) && status.prefetch.is_none();
        let positions = find_reused_positions(&statuses.find(is_current).ok_or(ClientError::Offline)?, shown_position);
        self.shown_positions.lock().reused = Some((epoch, positions.clone()));
        Ok(positions)
    }
}

#[cfg(test)]
mod tests {
    use pallas_wire::status::ForcedRecoveryStatus;

    use super::*;

    fn create_status(restore_points: &[u64]) -> ServerStatus {
        let create_recovery = |&position: &u64| {
            let (epoch, excluded_devices, salvage_devices, salvaged_write_count, incomplete_ranges) =
                Default::default();
            let restore_point = WritePosition(position);
            ForcedRecoveryStatus {
                epoch,
                excluded_devices,
                restore_point,
                salvage_devices,
                salvaged_write_count,
                incomplete_ranges,
            }
        };
        ServerStatus { forced_recoveries: restore_points.iter().map(create_recovery).collect(), ..Default::default() }
    }

    #[test]
    fn the_reused_positions_start_at_the_first_fork_and_cover_those_that_the_device_has_shown() {
        let status = create_status(&[640_000, 40]);
        for (shown_position, expected_end) in [(0, 650_000), (700_000, 700_000)] {
            let positions = find_reused_positions(&status, WritePosition(shown_position));
            assert_eq!(positions, WritePosition(40)..=WritePosition(expected_end));
        }
    }

    /// Known issue: the request equals that of an app that resumes from this device's list.
    #[test]
    #[should_panic(expected = "the changes of the new branch are skipped")]
    fn a_plain_position_from_another_device_far_above_the_fork_skips_no_changes() {
        // Another device has shown position 5,000 in the old branch, and a list of this one shows it in the new branch.
        let (fork_position, old_position) = (WritePosition(40), WritePosition(5000));
        let cursor = ChangeCursor { position: old_position, branch: Some(1) };
        let mut shown_positions = ShownPositions::default();
        shown_positions.insert(cursor, None);
        let reused = find_reused_positions(&create_status(&[fork_position.0]), fork_position);

        let is_accepted = shown_positions.contains(cursor, &ChangeFilter::default());
        let resume_position = is_accepted.then(|| find_resume_position(&reused, old_position));
        assert!(resume_position <= Some(fork_position), "the changes of the new branch are skipped");
    }
}
