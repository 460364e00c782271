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
use crate::import::comparison::{Comparison, ExistingRecords};
use crate::import::csv::parts::check_table_parts;
use crate::import::generated_ids::{adopt_existing_ids, has_collection};
use crate::import::input::{Input, open_file};
use crate::import::loader::{Destination, Loader};
use crate::import::resumption::wait_for_other_import;
use crate::import::summary::ImportSummary;
use crate::import::trace::TraceSource;
use crate::import::{Row, RowOptions, Source};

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
    /// Print the writes as NDJSON instead of making them. With --data-dir, also list the records that differ
    #[arg(long)]
    dry_run: bool,
    /// Report the bad rows and import the others. Without this, a bad row prevents the whole import
    #[arg(long)]
    skip_bad_rows: bool,
    /// Also restore deleted records. By default, an import creates records and changes no existing or deleted one
    #[arg(long, group = "existing")]
    only_missing: bool,
    /// Set the file's columns in the existing records, and keep their other members. An empty cell changes nothing
    #[arg(long, group = "existing")]
    update_columns: bool,
    /// Replace the existing records that differ, and restore deleted ones
    #[arg(long, group = "existing")]
    overwrite: bool,
    /// Size of the rows that are committed together. Live writes wait during each commit
    #[arg(long, value_name = "SIZE", default_value = "192MB")]
    chunk_size: ByteSize,
    /// Print only the summary, as JSON
    #[arg(long, requires = "data_dir")]
    json: bool,
    #[command(flatten)]
    rows: RowOptions,
    /// Size of this part of a trace and all later parts. Live writes wait until the last part is imported
    #[arg(long, value_name = "SIZE", default_value = "0", help_heading = "Trace")]
    expected_bytes: ByteSize,
}

impl ImportCommand {
    pub fn run(self) -> Result<()> {
        let mut client = self.data_dir.as_deref().map(AdminClient::connect).transpose()?;
        let format = match self.format {
            Some(InputFormat::Trace) => {
                return self.import_trace(client.filter(|_| !self.dry_run).context("a trace has no --dry-run")?);
            }
            Some(InputFormat::Ndjson) => Some(Format::Ndjson),
            Some(InputFormat::Csv) => Some(Format::Csv),
            None => None,
        };
        let open_source = |path: PathBuf| {
            let mut input = Input::open(&path)?;
            if let Some(client) = client.as_mut().filter(|_| self.rows.collection.is_none())
                && let Some(collection) = input.derive_former_collection()
                && has_collection(client, &collection)?
            {
                input.collection = Some(collection);
            }
            Source::open(input, format, &self.rows).with_context(|| path.display().to_string())
        };
        let mut sources: Vec<_> = self.list_files()?.into_iter().map(open_source).collect::<Result<_>>()?;
        check_table_parts(&sources)?;
        client.as_mut().filter(|_| !self.dry_run).map(wait_for_other_import).transpose()?;
        if let Some(client) = client.as_mut().filter(|_| self.rows.generate_ids) {
            adopt_existing_ids(client, &mut sources, &self.rows)?;
        }
        match client {
            Some(client) => self.import_sources(client, &sources),
            None => self.check_sources(&sources, |_| Ok(())).and_then(|_| print_rows(&sources)),
        }
    }

    fn import_sources(&self, mut client: AdminClient, sources: &[Source<'_>]) -> Result<()> {
        let existing_records = match self {
            Self { only_missing: true, .. } => ExistingRecords::RestoreDeleted,
            Self { update_columns: true, .. } => ExistingRecords::UpdateColumns,
            Self { overwrite: true, .. } => ExistingRecords::Replace,
            _ => ExistingRecords::Keep,
        };
        let mut comparison = Comparison::new(&mut client, &self.rows, existing_records)?;
        let (bad_row_count, checker) = self.check_sources(sources, |row| comparison.add_row(row))?;
        let plan = comparison.create_plan(&checker, self.skip_bad_rows)?;
        drop(checker);

        let destination = match (self.dry_run, self.json) {
            (false, _) => Destination::Site,
            (true, false) => Destination::StandardOutput,
            (true, true) => Destination::Discard,
        };
        let summary = ImportSummary::new(self.dry_run, bad_row_count);
        let mut loader = Loader::new(client, destination, plan, self.chunk_size.0 as usize, summary);
        if self.rows.generate_ids && !self.dry_run {
            // Every file then has its prefix in the site, so a resumed run takes none for an edition of another.
            loader.add_early_rows(Source::read_first_rows(sources)?);
        }
        let result = visit_sources("importing", sources, |source, checker, progress| {
            let is_skipped = |row: &Result<Result<_, _>>| self.skip_bad_rows && matches!(row, Ok(Err(_)));
            source
                .read_rows(checker, progress)?
                .filter(|row| !is_skipped(row))
                .try_for_each(|row| loader.add_row(row??))
        });
        let summary = result.and_then(|_| loader.finish());
        let summary = summary.context("the import stopped; the same command resumes it without duplicates")?;
        match (self.json, self.dry_run) {
            (true, _) => println!("{}", serde_json::to_string(&summary)?),
            (false, true) => eprintln!("{summary}"),
            (false, false) => println!("{summary}"),
        }
        Ok(())
    }

    fn list_files(&self) -> Result<Vec<PathBuf>> {
        let mut files = Vec::new();
        for path in &self.paths {
            if !path.is_dir() {
                files.push(path.clone());
                continue;
            }
            let mut children: Vec<_> = path.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
            children.sort();
            for child in children.extract_if(.., |child| Format::from_path(child).is_none()) {
                eprintln!("{}: skipped, because it is not named like an NDJSON or CSV file", child.display());
            }
            ensure!(!children.is_empty(), "directory {} has no NDJSON or CSV file", path.display());
            files.extend(children);
        }
        let mut distinct_paths = HashSet::new();
        files.retain(|path| distinct_paths.insert(path.canonicalize().unwrap_or_else(|_| path.clone())));
        Ok(files)
    }

    /// Passes the good rows to `visit_row`, reports the bad ones, and returns their count.
    fn check_sources(
        &self,
        sources: &[Source<'_>],
        mut visit_row: impl FnMut(Row) -> Result<()>,
    ) -> Result<(u64, RowChecker)> {
        let mut bad_row_count = 0;
        let checker = visit_sources("checking", sources, |source, checker, progress| {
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
                match row? {
                    Ok(row) => visit_row(row)?,
                    Err(bad_row) => {
                        print_message(bad_row.to_string());
                        bad_row_count += 1;
                    }
                }
            }
            Ok(())
        })?;
        ensure!(
            bad_row_count == 0 || self.skip_bad_rows,
            "nothing was imported; correct the rows above, or pass --skip-bad-rows to import the others"
        );
        Ok((bad_row_count, checker))
    }

    fn import_trace(&self, mut client: AdminClient) -> Result<()> {
        let [path] = &self.paths[..] else { bail!("--format trace takes one file") };
        let mut source = TraceSource::new(BufReader::new(open_file(path)?));
        std::thread::scope(|scope| {
            let (sender, chunks) = mpsc::sync_channel(PARSED_CHUNK_COUNT);
            let mut results = std::iter::from_fn(|| source.read_writes().transpose());
            scope.spawn(move || results.try_for_each(|result| sender.send(result)));
            chunks.into_iter().try_for_each(|writes| anyhow::Ok(client.stage_writes(writes?).map(drop)?))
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
) -> Result<RowChecker> {
    let progress = ProgressBar::new(sources.iter().map(|source| source.input.size_bytes).sum())
        .with_style(ProgressStyle::with_template("{msg} {wide_bar} {percent}% of {decimal_total_bytes}, {eta} left")?)
        .with_message(label)
        .with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(250));
    let mut checker = RowChecker::default();
    sources.iter().try_for_each(|source| {
        visit_source(source, &mut checker, &progress).context(source.input.path.display().to_string())
    })?;
    Ok(checker)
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
