//! `pallas undo`: reverting the writes that one device made in a period.

use anyhow::{Context, Result, bail};
use clap::Args;
use itertools::Itertools;
use jiff::Timestamp;
use pallas_codec::entry::RecordKey;
use pallas_server::admin::AdminClient;
use pallas_server::admin::corrections::{SelectedWrites, UNDO_DEVICE_NAME, WriteSelection};
use pallas_status::finding::format_count;
use serde::Serialize;

use super::write_selection::SelectionArguments;
use crate::correction::bulk_load::{BulkLoad, FULL_BYTES};
use crate::correction::history::take_histories;
use crate::local_time::format_time;
use crate::undo::report::Item;
use crate::undo::{Decision, decide_record, describe_failed_write, format_author};

/// The number of similar device names that an error lists.
const MAX_LISTED_DEVICES: usize = 20;
/// Bounds the time for which the devices' writes wait if the records are small.
const MAX_RECORDS_PER_COMMIT: usize = 8000;

#[derive(Args, Debug)]
#[command(
    mut_arg("device", |argument| argument.required(true)),
    mut_arg("from", |argument| argument.required(true)),
    mut_arg("to", |argument| argument.required(true))
)]
pub struct UndoArguments {
    #[command(flatten)]
    selection: SelectionArguments,
    /// List each member that would be reverted, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON, with whole values
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct UndoReport {
    /// The effective writes of the selection.
    selected_writes: usize,
    /// An attachment counts as a record.
    selected_records: usize,
    changed_records: usize,
    /// The time of the undo's own writes, which selects them.
    time_ms: Option<i64>,
    /// Only a dry run lists these.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    reverted: Vec<Item>,
    undecided: Vec<Item>,
}

impl UndoArguments {
    pub fn run(self) -> Result<()> {
        let selection = self.selection.create_selection()?;
        let mut server = AdminClient::connect(&self.selection.data_dir)?;
        let selected = server.select_writes(selection.clone())?;
        if selected.first_positions.is_empty() {
            bail!("{}", explain_empty_selection(&selection, &selected));
        }
        // In this order, the records of an atomic batch share a commit.
        let keys = selected
            .first_positions
            .into_iter()
            .sorted_by_key(|(_, position)| *position)
            .map(|(key, _)| key)
            .collect_vec();
        let mut report = UndoReport { selected_records: keys.len(), ..UndoReport::default() };
        let result = self.revert_records(&mut server, &selection, &keys, &mut report);
        result.context("the undo may be incomplete; repeat the command, which reverts no write twice")?;
        for (position, key) in selected.failed_writes {
            report.undecided.extend(describe_failed_write(&mut server, position, key)?);
        }
        self.print_report(&selection, &report)
    }

    /// Decides as many records as one commit holds while the devices still write, and then commits them.
    fn revert_records(
        &self,
        server: &mut AdminClient,
        selection: &WriteSelection,
        mut keys: &[RecordKey],
        report: &mut UndoReport,
    ) -> Result<()> {
        let (mut pending, mut pending_bytes) = (Vec::new(), 0);
        while !keys.is_empty() {
            for (key, history) in take_histories(server, &mut keys)? {
                report.selected_writes += history.iter().filter(|entry| selection.matches_entry(entry)).count();
                let decision = decide_record(server, &history, selection)?;
                if let Some(change) = decision.change.as_ref().filter(|_| !self.dry_run) {
                    pending_bytes += key.id.len() + change.value.len();
                    pending.push((key.clone(), decision));
                } else {
                    report.changed_records += usize::from(!decision.reverted.is_empty());
                    report.reverted.extend(decision.reverted);
                    report.undecided.extend(decision.undecided);
                }
            }
            if pending_bytes >= FULL_BYTES
                || pending.len() >= MAX_RECORDS_PER_COMMIT
                || keys.is_empty() && !pending.is_empty()
            {
                self.commit_decisions(selection, std::mem::take(&mut pending), report)?;
                pending_bytes = 0;
            }
        }
        Ok(())
    }

    /// Decides a record again if a device has written it meanwhile.
    fn commit_decisions(
        &self,
        selection: &WriteSelection,
        decisions: Vec<(RecordKey, Decision)>,
        report: &mut UndoReport,
    ) -> Result<()> {
        let [from, to] =
            [selection.times_ms.start(), selection.times_ms.end()].map(|&time| Timestamp::from_millisecond(time));
        let author = std::sync::Arc::<str>::from(format_author(get_device(selection), from?, to?));
        let mut load = BulkLoad::open(&self.selection.data_dir)?;
        let summaries = load.server.summarize_records(decisions.iter().map(|(key, _)| key.clone()).collect())?;
        let (mut current, mut outdated_keys) = (Vec::new(), Vec::new());
        for ((key, decision), summary) in decisions.into_iter().zip(summaries) {
            if decision.is_current(summary.version) { current.push(decision) } else { outdated_keys.push(key) }
        }
        let mut outdated_keys = &outdated_keys[..];
        while !outdated_keys.is_empty() {
            for (_, history) in take_histories(&mut load.server, &mut outdated_keys)? {
                current.push(decide_record(&mut load.server, &history, selection)?);
            }
        }
        for decision in current {
            report.changed_records += usize::from(!decision.reverted.is_empty());
            report.undecided.extend(decision.undecided);
            if let Some(change) = decision.change {
                let time_ms = *report.time_ms.get_or_insert_with(|| Timestamp::now().as_millisecond());
                load.add_write(author.clone(), time_ms, change, false)?;
            }
        }
        load.commit()
    }

    fn print_report(&self, selection: &WriteSelection, report: &UndoReport) -> Result<()> {
        if self.json {
            println!("{}", serde_json::to_string_pretty(report)?);
            return Ok(());
        }
        report.reverted.iter().chain(&report.undecided).for_each(|item| println!("{item}"));
        let [writes, records, changed, undecided] = [
            (report.selected_writes, "write"),
            (report.selected_records, "record"),
            (report.changed_records, "record"),
            (report.undecided.len(), "value"),
        ]
        .map(|(count, noun)| format_count(count as u64, noun));
        println!("Selected {writes} to {records}, by {:?} {}.", get_device(selection), format_period(selection));
        let verbs = if self.dry_run { ["Would revert", "keep"] } else { ["Reverted", "kept"] };
        println!("{} {changed}, and {} {undecided} for you to review.", verbs[0], verbs[1]);
        if let Some(time_ms) = report.time_ms {
            println!("To undo this undo, run it with: --device {UNDO_DEVICE_NAME} --from {time_ms} --to {time_ms}");
            println!(
                "Conflicts stay listed. `pallas conflicts resolve` with the same options resolves the selected ones."
            );
        }
        Ok(())
    }
}

fn get_device(selection: &WriteSelection) -> &str {
    selection.device.as_deref().expect("clap requires --device")
}

fn format_period(selection: &WriteSelection) -> String {
    format!("from {} to {}", format_time(*selection.times_ms.start()), format_time(*selection.times_ms.end()))
}

fn explain_empty_selection(selection: &WriteSelection, selected: &SelectedWrites) -> String {
    let (device, start) = (get_device(selection), *selection.times_ms.start());
    let authors = selected.nearest_times_ms.iter().sorted_by_key(|(_, time_ms)| time_ms.abs_diff(start)).collect_vec();
    let scope =
        if selection.collections.is_empty() { "the site".into() } else { format!("{:?}", selection.collections) };
    match authors.iter().find(|(author, _)| selection.matches_device(author)) {
        _ if authors.is_empty() => format!("{scope} has no write; check the spelling of --collection"),
        Some(&(_, &time_ms)) => format!(
            "{device:?} has no write in {scope} {}; by its clock, its nearest one is at {}",
            format_period(selection),
            format_time(time_ms)
        ),
        None => {
            let names =
                authors.iter().map(|(author, _)| author).sorted_by_key(|name| !name.eq_ignore_ascii_case(device));
            let names = names.take(MAX_LISTED_DEVICES).collect_vec();
            format!("{scope} has no write of a device {device:?}; those with writes nearest to --from are {names:?}")
        }
    }
}
