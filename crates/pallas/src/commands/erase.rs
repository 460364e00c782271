//! `pallas erase`: removing a record, or deleted attachments, from a site's history for good.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use clap::{ArgGroup, Args};
use pallas_codec::entry::RecordKey;
use pallas_server::admin::{AdminClient, ErasureSummary};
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
    /// Erase the attachments that were deleted or replaced, instead of a record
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
        let ErasureSummary { version_count, attachment_count, value_bytes } =
            server.begin_erasure(order, self.dry_run)?;
        let size = ByteSize(value_bytes).display().si();
        let description = format!("record versions: {version_count}, attachments: {attachment_count}, size: {size}");
        if self.dry_run {
            println!("Would erase {description}.");
            return Ok(());
        }
        if value_bytes > 0 {
            println!("Deleted {description}. Rewriting the history; this continues if you end the command.");
        }
        server
            .complete_erasures()
            .context("the history still holds erased values; the server keeps trying to remove them")?;
        if let ErasureTarget::Record(RecordKey { collection, id }) = target {
            ensure!(
                value_bytes > 0,
                "the site holds no data of record {id:?} in collection {collection:?}; it is erased already, or the name is misspelled"
            );
        }
        println!(
            "Erased {description}. Devices, standbys and backups drop their copies when they next reach the server."
        );
        Ok(())
    }
}
