//! `pallas conflicts`: listing and resolving many conflicts at once.

use anyhow::{Result, bail};
use clap::{ArgGroup, Subcommand};
use pallas_codec::entry::WritePosition;
use pallas_server::admin::AdminClient;
use pallas_server::admin::corrections::WriteSelection;
use pallas_status::finding::format_count;
use pallas_wire::attachment::Attachment;
use pallas_wire::query::{ChangeFilter, Conflict, MAX_PAGE_ITEMS, Query, QueryResult};

use super::write_selection::SelectionArguments;
use crate::correction::history::{apply_entry, format_key};
use crate::correction::merge::{get_text, list_differences};
use crate::device_api::ConflictBody;
use crate::local_time::format_time;
use crate::undo::report::shorten_value;

/// An erasure waits for at most this many resolutions.
const RESOLUTIONS_PER_REQUEST: usize = 5000;

#[derive(Subcommand, Debug)]
pub enum ConflictsCommand {
    /// List the open conflicts, with the values that each write replaced
    List {
        #[command(flatten)]
        selection: SelectionArguments,
        /// Print one JSON object for each, as the device API does
        #[arg(long)]
        json: bool,
    },
    /// Remove conflicts from the list of every device. It changes no record, and cannot be undone
    #[command(group(ArgGroup::new("filter").args(["device", "from", "to", "collection"]).required(true).multiple(true)))]
    Resolve {
        #[command(flatten)]
        selection: SelectionArguments,
        /// List the conflicts, and change nothing
        #[arg(long)]
        dry_run: bool,
    },
}

impl ConflictsCommand {
    pub fn run(self) -> Result<()> {
        let (Self::List { selection, .. } | Self::Resolve { selection, .. }) = &self;
        let (mut server, selection) = (AdminClient::connect(&selection.data_dir)?, selection.create_selection()?);
        let (epoch, mut positions) = (server.get_status()?.epoch, Vec::new());
        visit_conflicts(&mut server, &selection, |conflict| {
            positions.push(conflict.entry.position);
            match self {
                Self::List { json: true, .. } => println!("{}", serde_json::to_string(&ConflictBody::from(conflict))?),
                Self::Resolve { dry_run: false, .. } => {}
                _ => print_conflict(conflict),
            }
            Ok(())
        })?;
        let count = format_count(positions.len() as u64, "conflict");
        match self {
            Self::List { .. } => eprintln!("Listed {count}."),
            Self::Resolve { dry_run: true, .. } => println!("Would resolve {count}."),
            Self::Resolve { .. } => {
                for chunk in positions.chunks(RESOLUTIONS_PER_REQUEST) {
                    server.resolve_conflicts(epoch, chunk.to_vec())?;
                }
                println!("Resolved {count}.");
            }
        }
        Ok(())
    }
}

fn visit_conflicts(
    server: &mut AdminClient,
    selection: &WriteSelection,
    mut visit: impl FnMut(Conflict) -> Result<()>,
) -> Result<()> {
    let mut cursor = Some(WritePosition(0));
    while let Some(after) = cursor {
        let query = Query::Conflicts { filter: ChangeFilter::default(), after, limit: MAX_PAGE_ITEMS };
        let QueryResult::Conflicts(page) = server.run_query(query)?.result? else {
            bail!("the server's answer does not match the query");
        };
        page.items.into_iter().filter(|conflict| selection.matches_entry(&conflict.entry)).try_for_each(&mut visit)?;
        cursor = page.next;
    }
    Ok(())
}

fn print_conflict(Conflict { entry, previous }: Conflict) {
    let previous = previous.map(|record| record.value);
    let attachment = [&entry.value].into_iter().chain(&previous).find_map(|value| Attachment::parse(&entry.key, value));
    let subject = match &attachment {
        Some(Attachment { key, .. }) => format!("{} attachment {:?}", format_key(&key.create_record_key()), key.name),
        None => format_key(&entry.key),
    };
    let [operation, outcome] =
        [format!("{:?}", entry.operation), format!("{:?}", entry.outcome)].map(|name| name.to_lowercase());
    println!(
        "{} {subject}: {operation} of {:?} at {}, {outcome}",
        entry.position.0,
        entry.device,
        format_time(entry.time_ms)
    );
    if attachment.is_some() {
        return;
    }
    if entry.outcome.is_effective() {
        for difference in list_differences(&entry.key, &previous, &apply_entry(&previous, &entry)) {
            let [old, new] =
                [difference.old, difference.new].map(|text| text.as_deref().map_or("missing".into(), shorten_value));
            let member =
                if difference.path.is_empty() { "record".into() } else { format!("{:?}", difference.path.join(".")) };
            println!("    {member}: {old} -> {new}");
        }
    } else if !entry.value.is_empty() {
        println!("    not applied: {}", shorten_value(get_text(&entry.value)));
    }
}
