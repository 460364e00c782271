//! `pallas backup`: writing and verifying a backup of a server's data directory.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PathBufValueParser, TypedValueParser};
use itertools::Either;
use pallas_net::{Credential, DataDirectory};
use pallas_server::admin::AdminClient;
use pallas_server::copy::backup::{
    BackupSummary, BackupWriter, EARLIER_STATES_WARNING, PARTIAL_TRANSFER_WARNING, Trigger, has_intact_stripe,
    lock_for_reading, verify_backup,
};
use pallas_server::copy::offsite::{
    BackupLocation, Bucket, OffsiteError, OffsiteUpdate, download_backup, upload_update, verify_bucket,
};
use pallas_server::copy::{CopyError, CopySnapshot};
use pallas_server_core::ServerState;
use pallas_status::finding::{format_bytes, format_count};
use pallas_wire::identity::Role;
use tempfile::TempDir;

const DAMAGE_ADVICE: &str =
    "the backup failed verification; `pallas backup` without --verify repairs what its source still has";

#[derive(Args, Debug)]
pub struct BackupCommand {
    /// Data directory of a running or stopped server, or the directory or URL of another backup
    #[arg(long, value_name = "DIR", required_unless_present = "verify", value_parser = create_location_parser())]
    data_dir: Option<BackupLocation>,
    /// Directory of the backup, or s3://BUCKET/PREFIX or file:///PATH. Only what it lacks is written
    #[arg(long, short, value_name = "DIR", value_parser = create_location_parser())]
    output: BackupLocation,
    /// Any server credential of the site. Needed between a URL and anything but a running server
    #[arg(long, value_name = "FILE", requires = "data_dir")]
    credential: Option<PathBuf>,
    /// Check every file of the backup, and fail if one is damaged. With --data-dir, check before and after the update
    #[arg(long)]
    verify: bool,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

impl BackupCommand {
    pub fn run(self) -> Result<()> {
        let verify_output = || {
            verify_existing_backup(&self.output)?
                .with_context(|| format!("{} holds no history; expected a backup", self.output))
        };
        let Some(source) = &self.data_dir else { return self.print_summary(&verify_output()?) };
        if self.verify {
            verify_existing_backup(&self.output)?;
        }
        let summary = self.write_backup(source)?;
        if self.verify {
            verify_output()?;
        }
        self.print_summary(&summary)
    }

    fn write_backup(&self, source: &BackupLocation) -> Result<BackupSummary> {
        let resolve_path = |location: &BackupLocation| location.get_directory()?.canonicalize().ok();
        let is_same_directory = resolve_path(source).is_some_and(|path| Some(path) == resolve_path(&self.output));
        ensure!(*source != self.output && !is_same_directory, "--output equals --data-dir");
        let download;
        let data_directory = match source {
            BackupLocation::Directory(directory) => directory,
            BackupLocation::Bucket(url) => {
                let path = self.credential.as_deref().context("a URL in --data-dir needs --credential FILE")?;
                let credential = Credential::load_with_data_key(path)?;
                download = TempDir::with_prefix("pallas-download-")?;
                let is_stored = |hash| self.output.get_directory().is_some_and(|path| has_intact_stripe(path, hash));
                download_backup(&Bucket::open(url)?, &credential, download.path(), is_stored)?;
                download.path()
            }
        };
        match &self.output {
            BackupLocation::Directory(output_directory) => write_directory(data_directory, output_directory),
            BackupLocation::Bucket(url) => {
                write_bucket(data_directory, &Bucket::open(url)?, self.credential.as_deref())
            }
        }
    }

    fn print_summary(&self, summary: &BackupSummary) -> Result<()> {
        if summary.is_partial_transfer {
            eprintln!("{PARTIAL_TRANSFER_WARNING}");
        }
        if summary.earlier_state_count > 0 {
            eprintln!("{EARLIER_STATES_WARNING}");
        }
        if summary.is_in_memory {
            eprintln!("warning: {} is in memory, which a restart clears; copy it to a disk", self.output);
        } else if summary.is_on_server_disk
            && self.data_dir.as_ref().and_then(BackupLocation::get_directory).is_some_and(DataDirectory::is_bound)
        {
            eprintln!("warning: {} is on the server's own disk; copy it to another one", self.output);
        }
        if self.json {
            println!("{}", serde_json::to_string(summary)?);
            return Ok(());
        }
        if self.data_dir.is_some() {
            println!("Wrote {} to {}.", format_bytes(summary.written_bytes), self.output);
        }
        println!("The backup holds the writes up to position {}.", summary.format_end());
        if self.verify {
            println!("Verified {} and every value file.", format_count(summary.stripe_count as u64, "stripe"));
        }
        Ok(())
    }
}

pub(super) fn create_location_parser() -> impl TypedValueParser<Value = BackupLocation> {
    PathBufValueParser::new().try_map(BackupLocation::try_from)
}

/// Returns `None` if `location` holds no backup yet.
fn verify_existing_backup(location: &BackupLocation) -> Result<Option<BackupSummary>> {
    let result = match location {
        BackupLocation::Directory(directory) if !directory.exists() => return Ok(None),
        BackupLocation::Directory(directory) => verify_backup(directory).map_err(OffsiteError::from),
        BackupLocation::Bucket(url) => verify_bucket(&Bucket::open(url)?),
    };
    match result {
        Err(OffsiteError::NoState(_) | OffsiteError::Copy(CopyError::NoHistory(_))) => Ok(None),
        Err(error @ (OffsiteError::Copy(_) | OffsiteError::DamagedObject { .. })) => Err(error).context(DAMAGE_ADVICE),
        result => Ok(Some(result?)),
    }
}

/// Returns the lock of a directory that no server is using, or else a connection to its server.
fn open_source(data_directory: &Path) -> Result<Either<File, AdminClient>> {
    match lock_for_reading(data_directory) {
        Ok(lock) => Ok(Either::Left(lock)),
        Err(CopyError::InUse(_)) => {
            let mut client = AdminClient::connect(data_directory)?;
            if client.get_status()?.state != ServerState::Serving {
                eprintln!("warning: this server is not serving; the backup lacks what only another server has saved");
            }
            Ok(Either::Right(client))
        }
        Err(error) => Err(error.into()),
    }
}

fn write_directory(data_directory: &Path, output_directory: &Path) -> Result<BackupSummary> {
    let mut writer = BackupWriter::new(data_directory, output_directory, Trigger::Command);
    match open_source(data_directory)? {
        Either::Left(_lock) => Ok(writer.copy_stopped_server()?),
        Either::Right(mut client) => {
            writer.copy_running_server(|damaged_stripes| Ok(client.take_copy_snapshot(damaged_stripes)?))
        }
    }
}

fn write_bucket(data_directory: &Path, bucket: &Bucket, credential_path: Option<&Path>) -> Result<BackupSummary> {
    match open_source(data_directory)? {
        Either::Left(_lock) => {
            let path = credential_path
                .context("no server is running on --data-dir, so --credential FILE must sign the copy")?;
            let credential = Credential::load(path, Role::Server)?;
            let keyring = credential.create_keyring()?;
            let snapshot = CopySnapshot::read_directory(data_directory, Some(&keyring))?;
            upload_update(bucket, data_directory, |_| {
                Ok(OffsiteUpdate::create(&snapshot, data_directory, (&credential, &keyring), None)?)
            })
        }
        Either::Right(mut client) => {
            upload_update(bucket, data_directory, |damaged_stripes| Ok(client.create_offsite_update(damaged_stripes)?))
        }
    }
}
