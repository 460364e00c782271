//! The state of a server's backup.

use pallas_wire::status::ServerState;
use serde::{Deserialize, Serialize};

use crate::finding::{Detail, Finding, Headline, Label};
use crate::language::Language;

/// `backup_dir` is updated at least every 5 minutes.
const MAX_SCHEDULED_AGE_SECONDS: u64 = 30 * 60;
/// Allows for a weekly `pallas backup`.
pub(crate) const MAX_MANUAL_AGE_SECONDS: u64 = 8 * 24 * 60 * 60;
/// Shorter outages of an uplink are routine.
const MAX_OFFSITE_AGE_SECONDS: u64 = 24 * 60 * 60;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct BackupStatus {
    /// The time since the start of this server's last complete backup.
    pub age_seconds: Option<u64>,
    /// Why the last update of `backup_dir` failed.
    pub error: Option<String>,
    /// Whether this server has a `backup_dir`.
    pub is_scheduled: bool,
    /// Whether `backup_dir` is on the file system of the data directory or of the operating system.
    pub is_on_server_disk: bool,
    /// Whether `backup_dir` is on a tmpfs or a ramfs.
    pub is_in_memory: bool,
    /// For how long the site has had no new backup that this server knows of. `None` if it never had one or a schedule.
    pub unprotected_seconds: Option<u64>,
    /// Whether the previous server had a `backup_dir`, and this one has neither that nor a later backup.
    pub has_stopped: bool,
    /// Whether the last backup is dated in the future, so that its age is unknown.
    pub is_future_dated: bool,
    /// The states of other branches, on this server's disk or in its seed directory, whose writes no server is salvaging.
    pub unsalvaged_state_count: usize,
    /// Present if this server has a `backup_url`.
    pub offsite: Option<OffsiteStatus>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct OffsiteStatus {
    /// The last write that a follower can read.
    pub position: Option<u64>,
    /// The time since the bucket could last restore every saved write. `None` if it has not since this server's start.
    pub age_seconds: Option<u64>,
    /// The size of the stripes that the bucket lacks, of the state that is being uploaded.
    pub missing_bytes: u64,
    /// The bytes that count against today's budget.
    pub used_bytes_today: u64,
    /// Why the last upload failed.
    pub error: Option<String>,
    /// Whether `error` is neither an outage nor the end of the day's budget.
    pub is_refused: bool,
    /// The states from before a forced recovery that the bucket keeps.
    pub earlier_state_count: usize,
}

impl OffsiteStatus {
    pub(crate) fn format_progress(&self, language: &Language) -> String {
        let age = self.age_seconds.map_or(Label::NotYetComplete, |seconds| Label::AsOf { seconds });
        let backlog = (self.missing_bytes > 0).then_some(Label::ToUpload { bytes: self.missing_bytes });
        language.join_list([age].into_iter().chain(backlog).map(|label| language.format_text(label)))
    }

    pub(crate) fn describe_problem(&self) -> Option<Finding> {
        let cause = match (&self.error, self.age_seconds) {
            (_, Some(age)) if age <= MAX_OFFSITE_AGE_SECONDS && !self.is_refused => return None,
            (Some(error), _) => Detail::Cause { cause: error.clone() },
            (None, age) => Detail::OffsiteCopyAge { seconds: age? },
        };
        Some(Finding::new(Headline::OffsiteCopyFailing).with_details([cause]))
    }
}

impl BackupStatus {
    pub(crate) fn describe_age(&self) -> Label {
        match self.age_seconds {
            None => Label::None,
            Some(seconds) if self.is_in_memory => Label::AgoInMemory { seconds },
            Some(seconds) if self.is_on_server_disk => Label::AgoOnServerDisk { seconds },
            Some(seconds) => Label::Ago { seconds },
        }
    }

    pub(crate) fn describe_unsalvaged_states(&self) -> Option<Finding> {
        (self.unsalvaged_state_count > 0)
            .then(|| Finding::new(Headline::UnsalvagedCopy).with_details([Detail::StateOfOtherBranch]))
    }

    pub(crate) fn describe_problem(&self, state: ServerState) -> Option<Finding> {
        if let Some(error) = &self.error {
            let details = [Detail::CheckBackupSpace, Detail::Cause { cause: error.clone() }];
            return Some(Finding::new(Headline::BackupFailing).with_details(details));
        }
        // The serving server answers for the site's backups.
        if state != ServerState::Serving {
            return None;
        }
        if self.has_stopped {
            return Some(Finding::new(Headline::BackupStopped).with_details([Detail::MoveBackupDisk]));
        }
        let (max_seconds, advice) = match self.is_scheduled {
            true => (MAX_SCHEDULED_AGE_SECONDS, Detail::CheckBackupDisk),
            false => (MAX_MANUAL_AGE_SECONDS, Detail::RunBackup),
        };
        let cause = match self.unprotected_seconds {
            _ if self.is_future_dated => Detail::BackupInFuture,
            Some(seconds) if seconds > max_seconds => Detail::NoBackupFor { seconds },
            _ => return None,
        };
        Some(Finding::new(Headline::BackupStale).with_details([cause, advice]))
    }
}
