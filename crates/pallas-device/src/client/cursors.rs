//! Cursors of the change feed. A forced recovery starts a new branch of the log, which reuses positions.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;

use pallas_codec::entry::WritePosition;
use pallas_device_core::ClientError;
use pallas_wire::ids::{BranchId, is_same_branch};
use pallas_wire::query::ChangeFilter;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Device;

const MAX_SHOWN_POSITION_COUNT: usize = 4096;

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

/// The newest positions that apps were given to resume from, each with the filter of its changes unless it is a list's.
#[derive(Default)]
pub(super) struct ShownPositions(VecDeque<(ChangeCursor, Option<ChangeFilter>)>);

impl ShownPositions {
    fn insert(&mut self, cursor: ChangeCursor, filter: Option<&ChangeFilter>) {
        if self.0.back().is_none_or(|(last, last_filter)| (*last, last_filter.as_ref()) != (cursor, filter)) {
            self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_SHOWN_POSITION_COUNT));
            self.0.push_back((cursor, filter.cloned()));
        }
    }

    fn contains(&self, cursor: ChangeCursor, filter: &ChangeFilter) -> bool {
        self.0.iter().any(|(shown, own_filter)| *shown == cursor && own_filter.as_ref().is_none_or(|own| own == filter))
    }

    /// Adds `branch` to the plain `cursor`. `reused_position` bounds the positions that the device showed in earlier branches.
    fn resolve_position(
        &self,
        cursor: ChangeCursor,
        filter: &ChangeFilter,
        branch: BranchId,
        reused_position: WritePosition,
    ) -> Result<ChangeCursor, ClientError> {
        let resolved = ChangeCursor { branch: Some(branch), ..cursor };
        let is_current = cursor.position > reused_position || self.contains(resolved, filter);
        if is_current { Ok(resolved) } else { cursor.check_branch(branch).map(|()| resolved) }
    }
}

impl Device {
    /// Notes that an app may resume the changes of `filter`, or any if that is `None`, from the position of `cursor`.
    pub(super) fn record_shown_position(&self, cursor: ChangeCursor, filter: Option<&ChangeFilter>) {
        if self.has_forced_recovery() {
            self.shown_positions.lock().insert(cursor, filter);
        }
    }

    /// Adds the device's branch to a plain position, unless the device may have shown it only in an earlier branch.
    pub(super) async fn resolve_cursor(
        &self,
        cursor: ChangeCursor,
        filter: &ChangeFilter,
    ) -> Result<ChangeCursor, ClientError> {
        if cursor.branch.is_some() {
            return Ok(cursor);
        }
        if !self.has_forced_recovery() {
            return Ok(ChangeCursor { branch: Some(0), ..cursor });
        }
        let (branch, reused_position) = self.call_engine(|engine| Ok(engine.machine.get_branch_history())).await?;
        self.shown_positions.lock().resolve_position(cursor, filter, branch, reused_position)
    }

    fn has_forced_recovery(&self) -> bool {
        self.get_epoch().generation > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEW_BRANCH: BranchId = 1;

    /// An app has this position from the branch before [`NEW_BRANCH`].
    const OLD_POSITION: WritePosition = WritePosition(40);

    fn resolve_old_position(shown: &ShownPositions, reused_position: u64) -> Result<ChangeCursor, ClientError> {
        let filter = ChangeFilter::default();
        shown.resolve_position(OLD_POSITION.into(), &filter, NEW_BRANCH, WritePosition(reused_position))
    }

    /// Known issue: a device that was enrolled after the forced recovery has shown no position of an earlier branch.
    #[test]
    #[should_panic(expected = "the old position resumes in the new branch")]
    fn an_old_position_from_another_device_is_refused() {
        let result = resolve_old_position(&ShownPositions::default(), 0);
        assert!(result.is_err(), "the old position resumes in the new branch: {result:?}");
    }

    /// Known issue: the request equals that of an app which follows the changes after that list.
    #[test]
    #[should_panic(expected = "the old position resumes in the new branch")]
    fn an_old_position_is_refused_after_a_list_with_the_same_number() {
        let mut shown = ShownPositions::default();
        assert!(resolve_old_position(&shown, 1024).is_err());

        shown.insert(ChangeCursor { position: OLD_POSITION, branch: Some(NEW_BRANCH) }, None);

        let result = resolve_old_position(&shown, 1024);
        assert!(result.is_err(), "the old position resumes in the new branch: {result:?}");
    }
}
