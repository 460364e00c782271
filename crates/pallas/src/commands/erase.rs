//! `pallas erase`: removing a record, or deleted attachments, from a site's history for good.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{ArgGroup, Args};
use pallas_codec::entry::RecordKey;
use pallas_server::admin::{AdminClient, ErasureProgress, ErasureSummary};
use pallas_server::copy::backup::list_backups_with_old_states;
use pallas_wire::erasure::ErasureTarget;

use super::authority::AuthorityArguments;

#[derive(Args, Debug)]
#[command(group(ArgGroup::new("target").required(true)))]
pub struct EraseArguments {
    /// Collection of the record to erase, with its history and attachments
    #[arg(group = "target", requires = "id")]
    collection: Option<String>,
    /// Id of that record
    id: Option<String>,
    /// Erase the attachments that were replaced or deleted, alone or with their record, instead of a record
    #[arg(long, group = "target", requires = "older_than")]
    deleted_attachments: bool,
    /// Only those deleted or replaced at least this long ago, such as 30days
    #[arg(long, value_name = "DURATION", conflicts_with = "collection")]
    older_than: Option<humantime::Duration>,
    #[command(flatten)]
    authority: AuthorityArguments,
    /// Data directory of the site's running server
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Print what would be erased, and change nothing
    #[arg(long)]
    dry_run: bool,
}

impl EraseArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let target = match self.collection.zip(self.id) {
            Some((collection, id)) => ErasureTarget::Record(RecordKey { collection, id }),
            None => ErasureTarget::DeletedAttachments {
                min_age: self.older_than.expect("clap requires a record or --older-than").into(),
            },
        };
        let order = self.authority.load_authority()?.sign_erasure(target.clone())?;
        let mut server = AdminClient::connect(&self.data_dir)?;
        let (summary, unconfirmed_devices) = server.begin_erasure(order, self.dry_run)?;
        let ErasureSummary { version_count, attachment_count, value_bytes, disputed_count, is_preemptive } = summary;
        let size = ByteSize(value_bytes).display().si();
        let description = format!("record versions: {version_count}, attachments: {attachment_count}, size: {size}");
        if disputed_count > 0 {
            eprintln!(
                "warning: keeping {disputed_count} deleted attachments whose age is not confirmed; that takes later \
                 writes of two other devices whose clocks agree with the server's, and no unfinished import or \
                 salvage; check the server's date"
            );
        }
        if self.dry_run {
            println!("Would erase {description}.");
            return Ok(());
        }
        if !unconfirmed_devices.is_empty() {
            eprintln!(
                "warning: these devices have not confirmed the erasure: {}; like an offline device's, their writes to \
                 this record are logged without their values until they have reached the server",
                unconfirmed_devices.join(", ")
            );
        }
        if value_bytes > 0 {
            println!("Deleted {description}. Rewriting the history; this continues if you end the command.");
        }
        let (progress, kept_state_count) = server.complete_erasures().context(
            "no read returns the erased values, but they are still stored; the server keeps trying to remove them",
        )?;
        if let ErasureTarget::Record(RecordKey { collection, id }) = target {
            ensure!(
                value_bytes > 0 || is_preemptive,
                "the site holds no data of record {id:?} in collection {collection:?}; it is erased already, or the name is misspelled"
            );
        }
        if kept_state_count > 0 {
            eprintln!(
                "warning: the server keeps {kept_state_count} states from before a forced recovery, which may have the \
                 values and writes that the history lacks; it deletes each once it has salvaged those writes"
            );
        }
        for path in list_backups_with_old_states(&self.data_dir) {
            eprintln!(
                "warning: erased values may remain in the backup in {}: it needs a larger disk, or keeps a state from \
                 before a forced recovery; `pallas backup` says which",
                path.display()
            );
        }
        match progress {
            _ if is_preemptive => println!(
                "The history has no data of this record. The erasure is logged, and applies to the writes that may yet \
                 be salvaged after the forced recovery."
            ),
            ErasureProgress::Complete => println!(
                "Erased {description}. Devices, standbys and backups drop their copies when they next reach the server."
            ),
            ErasureProgress::AwaitingCopy => println!(
                "Not complete yet ({description}). No read returns the values, but they stay stored until the server has \
                 copied all records from the devices. It then finishes by itself, and sets `is_complete` in the collection \
                 `_erasures`."
            ),
            ErasureProgress::AwaitingDevices => println!(
                "Not complete yet ({description}). No read returns the values, but they stay stored beside other records \
                 until enough devices connect to hold those as safely as now. The server then finishes by itself, and \
                 sets `is_complete` in the collection `_erasures`."
            ),
        }
        Ok(())
    }
}
