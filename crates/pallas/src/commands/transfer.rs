//! `pallas transfer`: moving chosen records to another site of the fleet, and back.

use std::collections::BTreeSet;
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args, Subcommand};
use pallas_codec::entry::RecordKey;
use pallas_net::document::Document;
use pallas_server::admin::AdminClient;
use pallas_server::admin::transfer_keys::SiteKey;
use pallas_status::finding::format_count;
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult, SortOrder};

use crate::correction::history::format_key;
use crate::export::output::write_plain_file;
use crate::export::snapshot::Snapshot;
use crate::export::source::Source;
use crate::transfer::documents::{Receipt, Signed, TRANSFER_ID_LENGTH};
use crate::transfer::export::write_records;
use crate::transfer::file::{FileWriter, VerifiedFile};
use crate::transfer::import::{Importer, RecordReport, RecordResult, UnrelatedPolicy};

#[derive(Subcommand, Debug)]
pub enum TransferCommand {
    /// Write this site's address, which other sites need to send it records. It holds no secret
    Address(AddressArguments),
    /// Write records with their histories and attachments to a file that only the receiving site can read
    Export(ExportArguments),
    /// Merge the records of such a file into this site, and print a receipt
    Import(ImportArguments),
    /// Check that a receipt is the receiving site's, and that it has taken every record
    Check(CheckArguments),
}

#[derive(Args, Debug)]
struct ServerArguments {
    /// Data directory of the serving server, which runs on this computer
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

#[derive(Args, Debug)]
pub struct AddressArguments {
    #[command(flatten)]
    server: ServerArguments,
    /// File to write
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Args, Debug)]
#[command(group(ArgGroup::new("selection").required(true).multiple(true)))]
pub struct ExportArguments {
    /// Records to send
    #[arg(value_name = "COLLECTION/ID", value_parser = parse_key, group = "selection")]
    records: Vec<RecordKey>,
    /// Also send the records whose ids start with PREFIX. Repeatable
    #[arg(long, value_name = "COLLECTION/PREFIX", value_parser = parse_key, group = "selection")]
    prefix: Vec<RecordKey>,
    /// Also send the records that this index finds for VALUE, as text or as a number. Repeatable
    #[arg(long, value_name = "NAME=VALUE", group = "selection")]
    index: Vec<String>,
    /// Address of the receiving site, from its `pallas transfer address`
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    #[command(flatten)]
    server: ServerArguments,
    /// File to write. It appears only when it is complete
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Args, Debug)]
pub struct ImportArguments {
    /// File from `pallas transfer export`
    file: PathBuf,
    #[command(flatten)]
    server: ServerArguments,
    /// What to do with a record whose id this site uses for one with another history [default: import nothing]
    #[arg(long, value_name = "ACTION")]
    unrelated: Option<UnrelatedPolicy>,
    /// Also write the receipt to this file
    #[arg(long, value_name = "FILE", conflicts_with = "dry_run")]
    receipt: Option<PathBuf>,
    /// List what would happen to each record, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args, Debug)]
pub struct CheckArguments {
    /// The receipt, or a file with it
    receipt: String,
    /// The file that was sent, or the id that its export printed
    #[arg(long, value_name = "FILE_OR_ID")]
    transfer: String,
    #[command(flatten)]
    server: ServerArguments,
}

impl TransferCommand {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Address(arguments) => arguments.run(),
            Self::Export(arguments) => arguments.run(),
            Self::Import(arguments) => arguments.run(),
            Self::Check(arguments) => arguments.run(),
        }
    }
}

impl AddressArguments {
    fn run(self) -> Result<()> {
        let mut server = AdminClient::connect(&self.server.data_dir)?;
        let (identity, key) = server.get_identity()?;
        Signed::sign(&mut server, key)?.write_to(&self.output)?;
        println!("Wrote the address of site {:?} to {}.", identity.site.name, self.output.display());
        Ok(())
    }
}

impl ExportArguments {
    fn run(self) -> Result<()> {
        let mut server = AdminClient::connect(&self.server.data_dir)?;
        let site = server.get_identity()?.0.site;
        let (recipient, recipient_key) = Signed::<SiteKey>::read_from(&self.to)?.verify(site.fleet_key)?;
        ensure!(recipient.id != site.id, "{} is this site's own address; use the receiving site's", self.to.display());
        let keys = Vec::from_iter(self.select_keys(&mut server)?);
        let (upload_count, digest) = write_plain_file(&self.output, |output| {
            let mut file = FileWriter::new(BufWriter::new(output), site.id, recipient.clone(), recipient_key)?;
            Ok((write_records(&mut server, &site.name, &keys, &mut file)?, file.finish(&mut server)?))
        })
        .with_context(|| format!("cannot export to {}", self.output.display()))?;
        keys.iter().for_each(|key| println!("{}", format_key(key)));
        let [records, uploads] = [(keys.len(), "record"), (upload_count, "attachment")]
            .map(|(count, noun)| format_count(count as u64, noun));
        println!("Wrote {records} and {uploads} for site {:?} to {}.", recipient.name, self.output.display());
        println!("Transfer id: {}", digest.compute_transfer_id(recipient.id));
        Ok(())
    }

    fn select_keys(&self, server: &mut AdminClient) -> Result<BTreeSet<RecordKey>> {
        let mut keys = BTreeSet::from_iter(self.records.iter().cloned());
        for prefix in &self.prefix {
            let (mut snapshot, mut matches) =
                (Snapshot::open(Source::connect(&self.server.data_dir)?, None)?, Vec::new());
            snapshot.visit_records(&[(prefix.collection.clone(), prefix.id.clone())], |collection, record| {
                matches.push(RecordKey { collection: collection.into(), id: record.id.clone() });
                Ok(())
            })?;
            warn_if_empty(&matches, &format!("--prefix {}", format_key(prefix)));
            keys.extend(matches);
        }
        for condition in &self.index {
            let (name, value) = condition.split_once('=').context("--index takes NAME=VALUE")?;
            let mut matches = query_index(server, name, serde_json::to_string(value)?)?;
            if value.parse::<serde_json::Number>().is_ok() {
                matches.extend(query_index(server, name, value.to_owned())?);
            }
            warn_if_empty(&matches, &format!("--index {condition:?}"));
            keys.extend(matches);
        }
        ensure!(!keys.is_empty(), "no record is selected");
        Ok(keys)
    }
}

impl ImportArguments {
    fn run(self) -> Result<()> {
        let mut server = AdminClient::connect(&self.server.data_dir)?;
        let (identity, current_key) = server.get_identity()?;
        let file = open_file(&self.file, &identity.site)?;
        let recipient = &file.header.recipient;
        ensure!(
            recipient.id == identity.site.id,
            "the file is for site {:?}, and this is {:?}",
            recipient.name,
            identity.site.name
        );
        let key = server.decrypt_file_key(file.header.key.clone(), file.sender.id)?;
        let key =
            key.context("this server lacks the file's key; send the other site a new `pallas transfer address`")?;
        if file.header.key.site_key_id != current_key.id {
            eprintln!("warning: the file uses a key that this site has replaced; send the other site a new address");
        }
        // An outbox of an open branch could apply an increment of the file again.
        server.require_closed_branches()?;
        let importer = Importer { file: &file, key, unrelated_policy: self.unrelated };
        let mut records = importer.preview_records(&mut server)?;
        if !self.dry_run
            && records.iter().any(|record| matches!(record.result, RecordResult::Created | RecordResult::Updated))
        {
            let result = importer.import_records(&self.server.data_dir);
            records = result.context("the import may be incomplete; repeat the command, which logs no write twice")?;
        }
        let skipped_count = records.iter().filter(|record| record.result.is_skipped()).count() as u64;
        let receipt = Receipt { file: file.digest, record_count: records.len() as u64, skipped_count };
        let receipt = (!self.dry_run).then(|| Signed::sign(&mut server, receipt)).transpose()?;
        self.print_report(&file.sender.name, &records, receipt.as_ref().map(Document::to_text));
        receipt.zip(self.receipt).map_or(Ok(()), |(receipt, path)| Ok(receipt.write_to(&path)?))
    }

    fn print_report(&self, sender: &str, records: &[RecordReport], receipt: Option<String>) {
        if self.json {
            return println!("{:#}", serde_json::json!({"sender": sender, "records": records, "receipt": receipt}));
        }
        for RecordReport { key, result, conflicts } in records {
            let remark = match result {
                RecordResult::Deleted => {
                    ": skipped, because this site has deleted it since; `pallas undo` restores it".into()
                }
                RecordResult::Erased => ": skipped, because this site has erased it".into(),
                RecordResult::Unrelated => ": skipped, because this site has another record with that id".into(),
                _ if *conflicts > 0 => format!(": {}", format_count(*conflicts as u64, "conflict")),
                _ => String::new(),
            };
            println!("{:9} {}{remark}", format!("{result:?}").to_lowercase(), format_key(key));
        }
        let (verb, count) = (
            if self.dry_run { "Would take" } else { "Took" },
            records.iter().filter(|record| !record.result.is_skipped()).count(),
        );
        println!("{verb} {count} of {} from site {sender:?}.", format_count(records.len() as u64, "record"));
        if records.iter().any(|record| record.conflicts > 0) {
            println!(
                "In a conflict, the file's value replaces this site's. `pallas conflicts list` and the apps show both."
            );
        }
        receipt.iter().for_each(|text| println!("Send this receipt back:\n{text}"));
    }
}

impl CheckArguments {
    fn run(self) -> Result<()> {
        let site = AdminClient::connect(&self.server.data_dir)?.get_identity()?.0.site;
        let receipt = match self.receipt.trim_start().starts_with("pallas-transfer-receipt:") {
            true => Signed::<Receipt>::from_text(&self.receipt)?,
            false => Signed::read_from(self.receipt.as_ref())?,
        };
        let (signer, Receipt { file, record_count, skipped_count }) = receipt.verify(site.fleet_key)?;
        let expected_id = if self.transfer.len() == TRANSFER_ID_LENGTH && hex::decode(&self.transfer).is_ok() {
            self.transfer.to_lowercase()
        } else {
            let file = open_file(self.transfer.as_ref(), &site)?;
            file.digest.compute_transfer_id(file.header.recipient.id)
        };
        let (id, name, records) =
            (file.compute_transfer_id(signer.id), signer.name, format_count(record_count, "record"));
        ensure!(id == expected_id, "this receipt of site {name:?} is for transfer {id}, and not for {expected_id}");
        ensure!(
            skipped_count == 0,
            "site {name:?} has skipped {skipped_count} of the {records}; its import has listed them"
        );
        println!("Site {name:?} has saved the {records} of transfer {id}.");
        Ok(())
    }
}

fn open_file(path: &Path, own_site: &pallas_wire::identity::Site) -> Result<VerifiedFile> {
    VerifiedFile::open(path, own_site.fleet_key).with_context(|| format!("cannot read {}", path.display()))
}

fn parse_key(text: &str) -> Result<RecordKey> {
    let (collection, id) =
        text.split_once('/').context("expected a collection, a slash and an id, such as patients/p-1")?;
    ensure!(!is_reserved_collection(collection), "collection {collection:?} is reserved");
    Ok(RecordKey { collection: collection.into(), id: id.into() })
}

/// `operand` is JSON.
fn query_index(server: &mut AdminClient, name: &str, operand: String) -> Result<Vec<RecordKey>> {
    let (mut keys, mut after, condition) = (Vec::new(), None, IndexCondition::Equal(operand));
    loop {
        let (name, condition) = (name.to_owned(), condition.clone());
        let query = Query::Index { name, condition, after, limit: MAX_PAGE_ITEMS, order: SortOrder::Ascending };
        let QueryResult::Matches(page, index) = server.run_query(query)?.result? else {
            bail!("the server's answer does not match the query");
        };
        keys.extend(
            page.items.into_iter().map(|record| RecordKey { collection: index.collection.clone(), id: record.id }),
        );
        after = page.next;
        if after.is_none() {
            return Ok(keys);
        }
    }
}

fn warn_if_empty(keys: &[RecordKey], option: &str) {
    if keys.is_empty() {
        eprintln!("warning: {option} matches no record");
    }
}
