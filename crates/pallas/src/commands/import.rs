//! `pallas import`: loading existing data into a running server.

use std::collections::HashSet;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pallas_server::admin::{AdminClient, SegmentLayout};

use crate::export::Format;
use crate::import::checker::RowChecker;
use crate::import::input::{Input, open_file};
use crate::import::loader::{ImportSummary, Loader};
use crate::import::selection::{ExistingRecords, SkippedRows};
use crate::import::trace::TraceSource;
use crate::import::{RowOptions, Source};

/// How many chunks of a trace are parsed ahead of the one that the server is staging.
const PARSED_CHUNK_COUNT: usize = 16;

/// Without --skip-bad-rows, the check stops at this many bad rows.
const MAX_BAD_ROW_COUNT: u64 = 20;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum InputFormat {
    /// JSON objects, one per line, indented or in an array: records, FHIR resources, CouchDB's _all_docs or an export
    #[value(aliases = ["json", "fhir"])]
    Ndjson,
    /// A table as spreadsheets save it, or an export
    Csv,
    /// A whole history from `pallas lab generate`, in one pass that cannot be resumed
    Trace,
}

#[derive(Args, Debug)]
pub struct ImportCommand {
    /// Files (also .gz or .zst), directories of such files, or - for standard input
    #[arg(required = true, value_name = "FILE")]
    paths: Vec<PathBuf>,
    /// Data directory of the running server
    #[arg(long, value_name = "DIR", required_unless_present = "dry_run")]
    data_dir: Option<PathBuf>,
    /// [default: by each file's extension, or else its first character]
    #[arg(long)]
    format: Option<InputFormat>,
    /// Check the files, and print the records as NDJSON instead of importing them
    #[arg(long)]
    dry_run: bool,
    /// Report the bad rows and import the others. Without this, a bad row prevents the whole import
    #[arg(long)]
    skip_bad_rows: bool,
    /// Write only the records that do not exist, deleted ones included
    #[arg(long)]
    only_missing: bool,
    /// Also replace the records that a device has edited, and restore those that one has deleted
    #[arg(long, conflicts_with = "only_missing")]
    overwrite: bool,
    /// Size of the rows that are committed together. Live writes wait during each commit. Resume with the same size
    #[arg(long, value_name = "SIZE", default_value = "192MB")]
    chunk_size: ByteSize,
    /// Print the summary as JSON
    #[arg(long, conflicts_with = "dry_run")]
    json: bool,
    #[command(flatten)]
    rows: RowOptions,
    /// Size of this part of a trace and all later parts. Live writes wait until the last part is imported
    #[arg(long, value_name = "SIZE", default_value = "0", help_heading = "Trace")]
    expected_bytes: ByteSize,
}

impl ImportCommand {
    pub fn run(self) -> Result<()> {
        let client = self.data_dir.as_deref().filter(|_| !self.dry_run).map(AdminClient::connect).transpose()?;
        let format = match self.format {
            Some(InputFormat::Trace) => return self.import_trace(client.context("a trace has no --dry-run")?),
            Some(InputFormat::Ndjson) => Some(Format::Ndjson),
            Some(InputFormat::Csv) => Some(Format::Csv),
            None => None,
        };
        let open_source = |path: PathBuf| {
            Source::open(Input::open(&path)?, format, &self.rows).with_context(|| path.display().to_string())
        };
        let sources: Vec<_> = self.list_files()?.into_iter().map(open_source).collect::<Result<_>>()?;
        let bad_rows = self.check_sources(&sources)?;
        let Some(client) = client else { return print_rows(&sources) };

        let existing_records = match (self.only_missing, self.overwrite) {
            (true, _) => ExistingRecords::Keep,
            (_, true) => ExistingRecords::Replace,
            _ => ExistingRecords::KeepEdited,
        };
        let mut loader = Loader::new(client, existing_records, self.chunk_size.0 as usize);
        let result = visit_sources("importing", &sources, |source, checker, progress| {
            let is_skipped = |row: &Result<Result<_, _>>| self.skip_bad_rows && matches!(row, Ok(Err(_)));
            loader.load_rows(source.read_rows(checker, progress)?.filter(|row| !is_skipped(row)).map(|row| Ok(row??)))
        });
        let summary = result.and_then(|()| loader.finish());
        let summary = summary.context("the import stopped; the same command resumes it without duplicates")?;
        self.print_summary(&ImportSummary { bad_rows, ..summary })
    }

    fn list_files(&self) -> Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        for path in &self.paths {
            if !path.is_dir() {
                files.push(path.clone());
                continue;
            }
            let mut children: Vec<_> = path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
            children.retain(|child| Format::from_path(child).is_some());
            ensure!(!children.is_empty(), "directory {} has no NDJSON or CSV file", path.display());
            children.sort();
            files.extend(children);
        }
        let mut distinct_paths = HashSet::new();
        files.retain(|path| distinct_paths.insert(path.canonicalize().unwrap_or_else(|_| path.clone())));
        Ok(files)
    }

    /// Reports the bad rows, and returns their count.
    fn check_sources(&self, sources: &[Source<'_>]) -> Result<u64> {
        let mut bad_row_count = 0;
        visit_sources("checking", sources, |source, checker, progress| {
            let print_message =
                |message: String| progress.suspend(|| eprintln!("{}: {message}", source.input.path.display()));
            let conversions = source.table.as_ref().map(|table| table.describe_conversions()).unwrap_or_default();
            if !conversions.is_empty() {
                print_message(format!("reading {}; --text COLUMN keeps a column as text", conversions.join(", ")));
            }
            for row in source.read_rows(checker, progress)? {
                if bad_row_count == MAX_BAD_ROW_COUNT && !self.skip_bad_rows {
                    break;
                }
                if let Err(bad_row) = row? {
                    print_message(bad_row.to_string());
                    bad_row_count += 1;
                }
            }
            Ok(())
        })?;
        ensure!(
            bad_row_count == 0 || self.skip_bad_rows,
            "nothing was imported; correct the rows above, or pass --skip-bad-rows to import the others"
        );
        Ok(bad_row_count)
    }

    fn print_summary(&self, summary: &ImportSummary) -> Result<()> {
        if self.json {
            println!("{}", serde_json::to_string(summary)?);
            return Ok(());
        }
        let ImportSummary { written, skipped: SkippedRows { unchanged, kept, kept_keys }, bad_rows, .. } = summary;
        println!("Imported {written} rows. {unchanged} were already in the site, and {bad_rows} were bad.");
        match kept {
            0 => {}
            _ if self.only_missing => println!("{kept} records exist with another value, and keep it."),
            _ => println!(
                "{kept} rows were skipped, because their records were edited or deleted in the site; --overwrite writes \
                 them too. The first are {kept_keys:?}."
            ),
        }
        Ok(())
    }

    fn import_trace(&self, mut client: AdminClient) -> Result<()> {
        let [path] = &self.paths[..] else { bail!("--format trace takes one file") };
        let mut source = TraceSource::new(BufReader::new(open_file(path)?));
        std::thread::scope(|scope| {
            let (sender, chunks) = mpsc::sync_channel(PARSED_CHUNK_COUNT);
            let mut results = std::iter::from_fn(|| source.read_writes().transpose());
            scope.spawn(move || results.try_for_each(|result| sender.send(result)));
            chunks.into_iter().try_for_each(|writes| anyhow::Ok(client.stage_writes(writes?)?))
        })?;
        let remaining_raw_bytes = self.expected_bytes.as_u64().saturating_sub(source.consumed_bytes);
        let sealed_position = client.commit_staged_writes(SegmentLayout::Merged { remaining_raw_bytes })?;
        println!("The site's history is sealed up to position {}.", sealed_position.0);
        Ok(())
    }
}

/// Runs one pass over `sources` under one progress bar.
fn visit_sources(
    label: &'static str,
    sources: &[Source<'_>],
    mut visit_source: impl FnMut(&Source<'_>, &mut RowChecker, &ProgressBar) -> Result<()>,
) -> Result<()> {
    let progress = ProgressBar::new(sources.iter().map(|source| source.input.size_bytes).sum())
        .with_style(ProgressStyle::with_template("{msg} {wide_bar} {percent}% of {decimal_total_bytes}, {eta} left")?)
        .with_message(label)
        .with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(250));
    let mut checker = RowChecker::default();
    sources.iter().try_for_each(|source| {
        visit_source(source, &mut checker, &progress).context(source.input.path.display().to_string())
    })
}

fn print_rows(sources: &[Source<'_>]) -> Result<()> {
    let (mut output, mut checker) = (std::io::stdout().lock(), RowChecker::default());
    for source in sources {
        for row in source.read_rows(&mut checker, &ProgressBar::hidden())? {
            if let Ok(row) = row? {
                crate::export::line::ExportLine::from_change(&row.change).write_to(&mut output)?;
            }
        }
    }
    Ok(())
}
