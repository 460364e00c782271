//! `pallas backup`: writing and verifying a backup of a server's data directory.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use clap::builder::{PathBufValueParser, TypedValueParser};
use pallas_net::DataDirectory;
use pallas_server::admin::AdminClient;
use pallas_server::copy::CopyError;
use pallas_server::copy::backup::{
    BackupSummary, BackupWriter, EARLIER_STATES_WARNING, PARTIAL_TRANSFER_WARNING, Trigger, lock_for_reading,
    verify_backup,
};
use pallas_server_core::ServerState;
use pallas_status::finding::{format_bytes, format_count};

#[derive(Args, Debug)]
pub struct BackupCommand {
    /// Data directory of a running or stopped server, or another backup
    #[arg(long, value_name = "DIR", required_unless_present = "verify")]
    data_dir: Option<PathBuf>,
    /// Directory of the backup. Only what it lacks is written
    #[arg(long, short, value_name = "DIR", value_parser = create_directory_parser())]
    output: PathBuf,
    /// Check every file of the backup, and fail if one is damaged. With --data-dir, check before and after the update
    #[arg(long)]
    verify: bool,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

impl BackupCommand {
    pub fn run(self) -> Result<()> {
        const DAMAGE_ADVICE: &str =
            "the backup failed verification; `pallas backup` without --verify repairs what its source still has";
        let mut summary = BackupSummary::default();
        if self.verify && (self.data_dir.is_none() || self.output.exists()) {
            match verify_backup(&self.output) {
                Err(CopyError::NoHistory(_)) if self.data_dir.is_some() => {}
                result => summary = result.context(DAMAGE_ADVICE)?,
            }
        }
        if let Some(data_directory) = &self.data_dir {
            summary = write_backup(data_directory, &self.output)?;
            if self.verify {
                verify_backup(&self.output).context(DAMAGE_ADVICE)?;
            }
        }
        self.print_summary(&summary)
    }

    fn print_summary(&self, summary: &BackupSummary) -> Result<()> {
        if summary.is_partial_transfer {
            eprintln!("{PARTIAL_TRANSFER_WARNING}");
        }
        if summary.earlier_state_count > 0 {
            eprintln!("{EARLIER_STATES_WARNING}");
        }
        if summary.is_in_memory {
            eprintln!("warning: {} is in memory, which a restart clears; copy it to a disk", self.output.display());
        } else if summary.is_on_server_disk && self.data_dir.as_deref().is_some_and(DataDirectory::is_bound) {
            eprintln!("warning: {} is on the server's own disk; copy it to another one", self.output.display());
        }
        if self.json {
            println!("{}", serde_json::to_string(summary)?);
            return Ok(());
        }
        if self.data_dir.is_some() {
            println!("Wrote {} to {}.", format_bytes(summary.written_bytes), self.output.display());
        }
        println!("The backup holds the writes up to position {}.", summary.format_end());
        if self.verify {
            println!("Verified {} and every value file.", format_count(summary.stripe_count as u64, "stripe"));
        }
        Ok(())
    }
}

/// Parses the path of a backup. A URL such as `s3://bucket` would otherwise name the local directory `s3:`.
pub(super) fn create_directory_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| {
        let is_url = path.to_string_lossy().split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/'));
        if is_url { Err("expected the path of a directory, but got a URL") } else { Ok(path) }
    })
}

fn write_backup(data_directory: &Path, output_directory: &Path) -> Result<BackupSummary> {
    let resolve_path = |path: &Path| path.canonicalize().unwrap_or_else(|_| path.to_owned());
    anyhow::ensure!(resolve_path(data_directory) != resolve_path(output_directory), "--output equals --data-dir");
    let mut writer = BackupWriter::new(data_directory, output_directory, Trigger::Command);
    match lock_for_reading(data_directory) {
        Ok(_lock) => Ok(writer.copy_stopped_server()?),
        Err(CopyError::InUse(_)) => {
            let mut client = AdminClient::connect(data_directory)?;
            if client.get_status()?.state != ServerState::Serving {
                eprintln!("warning: this server is not serving; the backup lacks what only another server has saved");
            }
            writer.copy_running_server(|damaged_stripes| Ok(client.take_copy_snapshot(damaged_stripes)?))
        }
        Err(error) => Err(error.into()),
    }
}
