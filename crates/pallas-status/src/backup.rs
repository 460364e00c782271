//! The state of a server's backup.

use pallas_wire::status::ServerState;
use serde::{Deserialize, Serialize};

use crate::finding::{Finding, Headline, format_bytes, format_duration};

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
    pub(crate) fn format_progress(&self) -> String {
        let age =
            self.age_seconds.map_or("not yet complete".into(), |age| format!("as of {} ago", format_duration(age)));
        if self.missing_bytes == 0 { age } else { format!("{age}, {} to upload", format_bytes(self.missing_bytes)) }
    }

    pub(crate) fn describe_problem(&self) -> Option<Finding> {
        let cause = match (&self.error, self.age_seconds) {
            (_, Some(age)) if age <= MAX_OFFSITE_AGE_SECONDS && !self.is_refused => return None,
            (Some(error), _) => format!("Cause: {error}."),
            (None, age) => format!("It is {} old; the uplink may be too slow.", format_duration(age?)),
        };
        Some(Finding::new(Headline::OffsiteCopyFailing).with_details([cause]))
    }
}

impl BackupStatus {
    pub(crate) fn format_age(&self) -> String {
        let location = match (self.is_in_memory, self.is_on_server_disk) {
            (true, _) => ", in the server's memory, which a restart clears",
            (false, true) => ", on the server's own disk",
            (false, false) => "",
        };
        self.age_seconds.map_or("none".to_owned(), |seconds| format!("{} ago{location}", format_duration(seconds)))
    }

    pub(crate) fn describe_unsalvaged_states(&self) -> Option<Finding> {
        let cause =
            "This server's disk or `seed_dir` has a state of another branch. `pallas export --offline` reads it.";
        (self.unsalvaged_state_count > 0).then(|| Finding::new(Headline::UnsalvagedCopy).with_details([cause]))
    }

    pub(crate) fn describe_problem(&self, state: ServerState) -> Option<Finding> {
        if let Some(error) = &self.error {
            let details = [Headline::BackupFailing.get_definition().action, &format!("Cause: {error}.")];
            return Some(Finding::new(Headline::BackupFailing).with_details(details));
        }
        // The serving server answers for the site's backups.
        if state != ServerState::Serving {
            return None;
        }
        if self.has_stopped {
            let advice =
                "Move the backup disk to this server, and set `backup_dir` or `backup_url` in its configuration.";
            return Some(Finding::new(Headline::BackupStopped).with_details([advice]));
        }
        let (max_seconds, advice) = match self.is_scheduled {
            true => (MAX_SCHEDULED_AGE_SECONDS, "Check the backup disk: it may be slow, or have stopped responding."),
            false => (MAX_MANUAL_AGE_SECONDS, "Run `pallas backup`, or set `backup_dir`."),
        };
        let cause = match self.unprotected_seconds {
            _ if self.is_future_dated => "The last backup is dated in the future, so its age is unknown.".to_owned(),
            Some(seconds) if seconds > max_seconds => format!("There has been none for {}.", format_duration(seconds)),
            _ => return None,
        };
        Some(Finding::new(Headline::BackupStale).with_details([&cause, advice]))
    }
}
