//! The ids of `--generate-ids`, which have the form `row-PREFIX-HASH`.
//!
//! The prefix keeps equal rows of two files distinct. The hash depends only on the row, so the ids in a site show which
//! rows each file had, and a renamed file is recognized by them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use pallas_codec::entry::RecordKey;
use pallas_model::record::get_prefix_end;
use pallas_server::admin::AdminClient;
use pallas_wire::query::{Page, Query, QueryResult, Record};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use super::input::Input;
use super::lookup::request_for_keys;
use super::{RowOptions, Source};

const ID_START: &str = "row-";
const HASH_BITS: u32 = 80;
const PAGE_ITEM_COUNT: u32 = 1000;

pub fn parse_prefix(text: &str) -> Result<String> {
    ensure!(!text.is_empty() && text.chars().all(char::is_alphanumeric), "a prefix has only letters and digits");
    Ok(text.to_owned())
}

/// Counts the rows with each hash in each file name, so that equal rows stay distinct records.
#[derive(Default)]
pub(super) struct IdGenerator(HashMap<u128, u64>);

impl IdGenerator {
    fn generate_suffix(&mut self, name_hash: u64, hash: u128) -> String {
        let short_hash = hash >> (u128::BITS - HASH_BITS);
        match self.0.entry(hash ^ u128::from(name_hash)).and_modify(|count| *count += 1).or_insert(1) {
            1 => format!("{short_hash:020x}"),
            count => format!("{short_hash:020x}-{count}"),
        }
    }
}

/// How the rows of the files with one name get their ids.
#[derive(Default)]
pub(super) struct IdAssignment {
    pub name_hash: u64,
    prefix: String,
    /// The ids under which earlier releases or other options imported rows, by the suffix that those rows have now.
    former_ids: HashMap<String, String>,
}

impl IdAssignment {
    pub fn new(input: &Input, options: &RowOptions) -> Self {
        let name_hash = xxh3_64(input.get_stem().unwrap_or_default().to_lowercase().as_bytes());
        let prefix = options.id_prefix.clone().unwrap_or_else(|| format!("{:012x}", name_hash >> 16));
        Self { name_hash, prefix, former_ids: HashMap::new() }
    }

    pub fn generate_id(&self, generator: &mut IdGenerator, content_hash: u128) -> String {
        let suffix = generator.generate_suffix(self.name_hash, content_hash);
        self.former_ids.get(&suffix).cloned().unwrap_or_else(|| format!("{ID_START}{}-{suffix}", self.prefix))
    }
}

struct RowIds {
    collection: String,
    suffix: String,
    /// The ids that releases 0.1.0 and 0.2.0 generated, and the id without `--serial-dates` if it differs.
    former_ids: [Option<String>; 3],
}

/// Gives the rows of `sources` the ids under which the site already has them.
pub fn adopt_existing_ids(client: &mut AdminClient, sources: &mut [Source<'_>], options: &RowOptions) -> Result<()> {
    let mut groups = BTreeMap::<u64, Vec<&mut Source<'_>>>::new();
    sources.iter_mut().for_each(|source| groups.entry(source.ids.name_hash).or_default().push(source));
    ensure!(groups.len() == 1 || options.id_prefix.is_none(), "--id-prefix identifies one file; pass only that file");
    for (name_hash, group) in groups {
        let (path, mut prefix) = (group[0].input.path.display().to_string(), group[0].ids.prefix.clone());
        let rows = read_row_ids(client, &group, name_hash).context(path.clone())?;
        let former_ids = find_former_ids(client, &rows)?;
        if options.id_prefix.is_none()
            && former_ids.is_empty()
            && let Some(adopted) = find_earlier_edition(client, &rows, &prefix).context(path.clone())?
        {
            eprintln!(
                "{path}: an edition of this file was imported under another name, and its rows are not imported again; \
                 if they are new records, pass --id-prefix {prefix}"
            );
            prefix = adopted;
        }
        let ids = Arc::new(IdAssignment { name_hash, prefix, former_ids });
        group.into_iter().for_each(|source| source.ids = ids.clone());
    }
    Ok(())
}

/// Skips a table whose collection has no write in the site.
fn read_row_ids(client: &mut AdminClient, sources: &[&mut Source<'_>], name_hash: u64) -> Result<Vec<RowIds>> {
    let (mut rows, mut generator, mut generator_0_2) = (Vec::new(), IdGenerator::default(), IdGenerator::default());
    let mut unconverted_generator = IdGenerator::default();
    for source in sources {
        let mut generator_0_1 = IdGenerator::default();
        for row in source.read_rows(&mut Default::default(), &ProgressBar::hidden())? {
            // The next pass reports the bad rows.
            let Ok(super::Row { change, content_hash: Some(content_hash), .. }) = row? else { continue };
            if rows.is_empty() && source.table.is_some() && !has_collection(client, &change.key.collection)? {
                break;
            }
            let former_ids = [
                Some(generator_0_1.generate_suffix(0, xxh3_128(&change.value))),
                Some(
                    generator_0_2.generate_suffix(0, xxh3_128_with_seed(&content_hash.former.to_le_bytes(), name_hash)),
                ),
                (content_hash.unconverted != content_hash.current)
                    .then(|| source.ids.generate_id(&mut unconverted_generator, content_hash.unconverted)),
            ];
            let suffix = generator.generate_suffix(0, content_hash.current);
            rows.push(RowIds { collection: change.key.collection, suffix, former_ids });
        }
    }
    Ok(rows)
}

pub fn has_collection(client: &mut AdminClient, collection: &String) -> Result<bool> {
    let mut after = None;
    loop {
        match client.run_query(Query::Collections { after, limit: PAGE_ITEM_COUNT })?.result? {
            QueryResult::Collections(page) if page.items.contains(collection) => return Ok(true),
            QueryResult::Collections(Page { next: next @ Some(_), .. }) => after = next,
            _ => return Ok(false),
        }
    }
}

fn find_former_ids(client: &mut AdminClient, rows: &[RowIds]) -> Result<HashMap<String, String>> {
    let mut former_ids = HashMap::new();
    // The ids of 0.1.0 do not depend on the file, so only a majority of them shows that it imported this one.
    for (index, min_count) in [rows.len() / 2 + 1, 1, 1].into_iter().enumerate() {
        let candidates = rows.iter().filter_map(|row| Some((row, row.former_ids[index].clone()?)));
        let keys = candidates.clone().map(|(row, id)| RecordKey { collection: row.collection.clone(), id });
        let summaries = request_for_keys(keys, |keys| client.summarize_records(keys))?;
        let existing = Vec::from_iter(candidates.zip(summaries).filter(|(_, summary)| summary.version.0 > 0));
        if existing.len() >= min_count {
            former_ids.extend(existing.into_iter().map(|((row, id), _)| (row.suffix.clone(), id)));
        }
    }
    Ok(former_ids)
}

/// Returns the prefix of an imported file all of whose records are among `rows`, and are most of them. Returns `None`
/// if `own_prefix` is in use. Fails if `rows` only resemble an imported file.
fn find_earlier_edition(client: &mut AdminClient, rows: &[RowIds], own_prefix: &str) -> Result<Option<String>> {
    let collections = BTreeSet::from_iter(rows.iter().map(|row| &row.collection));
    let suffixes: HashSet<_> = rows.iter().map(|row| row.suffix.as_str()).collect();
    // For each prefix, the number of its records that are among `rows`, and of all.
    let mut counts = BTreeMap::<String, (usize, usize)>::new();
    for collection in collections {
        let mut cursor = Some(String::new());
        while let Some(after) = cursor {
            let page = list_generated_records(client, collection, after)?;
            cursor = page.next;
            for (prefix, suffix) in page.items.iter().filter_map(|record| record.id[ID_START.len()..].split_once('-')) {
                if prefix == own_prefix {
                    return Ok(None);
                }
                let (shared_count, total_count) = counts.entry(prefix.to_owned()).or_default();
                (*shared_count, *total_count) =
                    (*shared_count + usize::from(suffixes.contains(suffix)), *total_count + 1);
                // `rows` cannot be most of a file with twice as many records.
                if *total_count == 2 * rows.len() {
                    cursor = Some(get_prefix_end(&format!("{ID_START}{prefix}-")));
                    break;
                }
            }
        }
    }
    let similar = counts.into_iter().filter(|(_, (shared_count, total_count))| 2 * shared_count > *total_count);
    let Some((prefix, (shared_count, total_count))) = similar.max_by_key(|(_, counts)| counts.0) else {
        return Ok(None);
    };
    ensure!(
        shared_count == total_count && 2 * shared_count > rows.len(),
        "{shared_count} of its {} rows were imported from a file with another name and {total_count} rows; pass \
         --id-prefix {prefix} if this is an edition of that file, or --id-prefix {own_prefix} if all its rows are new",
        rows.len()
    );
    Ok(Some(prefix))
}

fn list_generated_records(client: &mut AdminClient, collection: &str, after: String) -> Result<Page<Record, String>> {
    let (collection, prefix, order) = (collection.to_owned(), ID_START.to_owned(), Default::default());
    let query = Query::List { collection, prefix, after: Some(after), limit: PAGE_ITEM_COUNT, order, as_of: None };
    match client.run_query(query)?.result? {
        QueryResult::Records(page) => Ok(page),
        _ => bail!("the server's answer does not match the query"),
    }
}
