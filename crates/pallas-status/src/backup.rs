//! The state of a server's backup.

use serde::{Deserialize, Serialize};

use crate::finding::{Finding, Headline, format_duration};
use crate::server::ServerOverview;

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
}

impl BackupStatus {
    pub(crate) fn format_age(&self) -> String {
        let location = if self.is_on_server_disk { ", on the server's own disk" } else { "" };
        self.age_seconds.map_or("none".to_owned(), |seconds| format!("{} ago{location}", format_duration(seconds)))
    }
}

impl ServerOverview {
    pub fn with_backup(mut self, backup: BackupStatus) -> Self {
        self.findings.extend(backup.error.as_ref().map(|error| {
            Finding::new(Headline::BackupFailing).with_details([
                "Check that the backup disk is plugged in and has space.".to_owned(),
                format!("Cause: {error}."),
            ])
        }));
        Self { backup, ..self }
    }
}
