//! `pallas export`: writing the records or the history of a server or a backup to a file.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pallas_codec::entry::WritePosition;
use pallas_server::copy::offsite::BackupLocation;
use pallas_wire::attachment::AttachmentKey;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, is_reserved_collection};
use pallas_wire::query::ChangeFilter;

use crate::export::Format;
use crate::export::line::{ExportLine, write_history_item, write_part_header};
use crate::export::output::write_file;
use crate::export::part::{HistoryItem, PartHeader, PartVisitor};
use crate::export::snapshot::{Scope, Snapshot};
use crate::export::source::Source;
use crate::export::table::{Columns, HISTORY_COLUMNS, MAX_COLUMN_COUNT, format_history_row};

const OUTPUT_BUFFER_BYTES: usize = 256 << 10;

#[derive(Args, Debug)]
pub struct ExportCommand {
    /// Data directory of the running server. With --offline, that of a stopped server, or the directory or URL of a backup
    #[arg(long, value_name = "DIR", value_parser = super::backup::create_location_parser())]
    data_dir: BackupLocation,
    /// Read the directory itself, with no server and no device, and change nothing in it. It needs space in TMPDIR
    #[arg(long, requires = "credential")]
    offline: bool,
    /// Any server credential of the site, whose key decrypts the directory
    #[arg(long, value_name = "FILE", requires = "offline")]
    credential: Option<PathBuf>,
    /// Export what is readable although the directory is damaged or lacks sealed writes
    #[arg(long)]
    allow_incomplete: bool,
    /// File to write. It appears only when it is complete [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// [default: by the extension of --output, or else ndjson]
    #[arg(long)]
    format: Option<Format>,
    /// Export only this collection. Repeatable
    #[arg(long = "collection", value_name = "NAME")]
    collections: Vec<String>,
    /// Export the state after the write at this position [default: the last saved write]
    #[arg(long, value_name = "POSITION")]
    as_of: Option<u64>,
    /// Export every write, in commit order, instead of the records
    #[arg(long)]
    history: bool,
    /// Start the history after this position
    #[arg(long, value_name = "POSITION", requires = "history")]
    after: Option<u64>,
}

impl ExportCommand {
    pub fn run(self) -> Result<()> {
        let mut snapshot = Snapshot::open(self.open_source()?, self.as_of)?;
        let mut write_content = |output: &mut dyn Write| self.write_export(&mut snapshot, output);
        let result = match self.output.as_deref().filter(|path| *path != "-") {
            Some(path) => {
                write_file(path, write_content).with_context(|| format!("cannot export to {}", path.display()))
            }
            None => write_content(&mut io::stdout().lock()),
        };
        match result {
            // The reader, such as `head`, has seen enough.
            Err(error) if is_broken_pipe(&error) => {}
            result => {
                let unit = if self.history { "writes up to" } else { "records as of" };
                eprintln!("Exported {} {unit} position {}.", result?, snapshot.position.0);
            }
        }
        Ok(())
    }

    fn open_source(&self) -> Result<Source> {
        let source = match &self.credential {
            Some(credential_path) => Source::open_copy(&self.data_dir, credential_path)?,
            None => {
                Source::connect(self.data_dir.get_directory().context("a URL needs --offline and --credential FILE")?)?
            }
        };
        if let gaps @ [_, ..] = source.list_gaps() {
            let causes = Vec::from_iter(gaps.iter().map(ToString::to_string)).join(", and ");
            let message = format!("the copy in {} is incomplete: {causes}", self.data_dir);
            ensure!(self.allow_incomplete, "{message}; use another copy, or pass --allow-incomplete");
            eprintln!("warning: {message}; records may be missing or outdated");
        }
        if source.lacks_quorum() {
            eprintln!(
                "warning: this server has no quorum; the export is from its own disk, and lacks any later write that \
                 another server has saved"
            );
        }
        Ok(source)
    }

    /// Returns the number of rows.
    fn write_export(&self, snapshot: &mut Snapshot, output: &mut dyn Write) -> Result<u64> {
        let format = self.format.or_else(|| Format::from_path(self.output.as_ref()?)).unwrap_or(Format::Ndjson);
        let mut scopes = snapshot.list_scopes(&self.collections)?;
        let mut missing_chunks = BTreeMap::new();
        if !self.history {
            (scopes, missing_chunks) = snapshot.exclude_obsolete_chunks(scopes)?;
        }
        if format == Format::Csv && scopes.iter().any(|(collection, _)| collection == CHUNK_COLLECTION) {
            eprintln!("warning: a CSV export has no attachments; use --format ndjson to include them");
        }
        scopes.retain(|(collection, _)| format == Format::Ndjson || !is_reserved_collection(collection));
        let style = ProgressStyle::with_template("{spinner} {human_pos} rows in {elapsed}")?;
        let progress = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        let mut output = BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, output);
        if format == Format::Csv {
            self.write_table(snapshot, &scopes, &mut output, &progress)?;
        } else if self.history {
            self.write_history(snapshot, &scopes, &mut output, &progress)?;
        } else {
            snapshot.visit_records(&scopes, |collection, record| {
                progress.inc(1);
                if collection == CHUNK_COLLECTION {
                    missing_chunks.remove(&record.id);
                }
                Ok(ExportLine::from_record(collection, record).write_to(&mut output)?)
            })?;
            let format_key = |key: AttachmentKey| format!("{:?} of {:?} in {:?}", key.name, key.id, key.collection);
            for attachment in BTreeSet::from_iter(missing_chunks.into_values().map(format_key)) {
                eprintln!("warning: the site has lost bytes of the attachment {attachment}, so the export lacks them");
            }
        }
        output.flush()?;
        Ok(progress.position())
    }

    fn write_table(
        &self,
        snapshot: &mut Snapshot,
        scopes: &[Scope],
        output: impl Write,
        progress: &ProgressBar,
    ) -> Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        if self.history {
            writer.write_record(HISTORY_COLUMNS)?;
            for filters in self.group_filters(scopes) {
                snapshot.visit_entries(&filters, self.get_start(snapshot), snapshot.position, |_, entry| {
                    progress.inc(1);
                    Ok(writer.write_record(format_history_row(entry))?)
                })?;
            }
        } else {
            let mut columns = Columns::default();
            snapshot.visit_records(scopes, |_, record| {
                ensure!(
                    columns.member_names.len() < MAX_COLUMN_COUNT,
                    "the records need over {MAX_COLUMN_COUNT} columns; use --format ndjson"
                );
                columns.add_record(record)
            })?;
            writer.write_record(columns.format_header())?;
            snapshot.visit_records(scopes, |collection, record| {
                progress.inc(1);
                Ok(writer.write_record(columns.format_row(collection, record)?)?)
            })?;
        }
        Ok(writer.flush()?)
    }

    fn write_history(
        &self,
        snapshot: &mut Snapshot,
        scopes: &[Scope],
        output: &mut impl Write,
        progress: &ProgressBar,
    ) -> Result<()> {
        let (groups, after) = (self.group_filters(scopes), self.get_start(snapshot));
        if after.0 > 0 {
            write_part_header(PartHeader::read(snapshot, scopes, &groups, after)?, output)?;
        }
        let mut part = PartVisitor::new(after, |item| {
            progress.inc(matches!(item, HistoryItem::Write(..)).into());
            write_history_item(item, output)
        });
        groups.iter().try_for_each(|filters| {
            snapshot
                .visit_entries(filters, after, snapshot.position, |snapshot, entry| part.visit_entry(snapshot, entry))
        })
    }

    fn get_start(&self, snapshot: &Snapshot) -> WritePosition {
        WritePosition(self.after.unwrap_or(0)).min(snapshot.position)
    }

    /// Returns the filters of `scopes`, in groups whose entries share one order.
    fn group_filters(&self, scopes: &[Scope]) -> Vec<Vec<ChangeFilter>> {
        // The default filter passes all but the chunks of attachments.
        let is_whole_site = self.collections.is_empty();
        let scopes = scopes.iter().filter(|(collection, _)| !is_whole_site || collection == CHUNK_COLLECTION).cloned();
        let filters = scopes.map(|(collection, id_prefix)| ChangeFilter { collection: Some(collection), id_prefix });
        let filters = Vec::from_iter(is_whole_site.then(ChangeFilter::default).into_iter().chain(filters));
        // The deletion of a record removes only the attachments before it, so they share one order.
        filters
            .chunk_by(|_, next| matches!(next.collection.as_deref(), Some(ATTACHMENT_COLLECTION | CHUNK_COLLECTION)))
            .map(Vec::from)
            .collect()
    }
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let io_error = match error.downcast_ref().map(csv::Error::kind) {
        Some(csv::ErrorKind::Io(error)) => Some(error),
        _ => error.downcast_ref::<io::Error>(),
    };
    io_error.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe)
}
