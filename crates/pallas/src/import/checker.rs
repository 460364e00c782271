//! The checks and the generated ids that all formats share. They span all files of one command.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Result, bail};
use pallas_wire::record::validate_change;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

use super::input::Input;
use super::{Row, RowOptions, hash_key};

const GENERATED_ID_BITS: u32 = 80;

#[derive(Clone, Copy)]
struct FirstRow {
    file_index: usize,
    line: u64,
    value_hash: u64,
}

/// The state of one pass over the files.
#[derive(Default)]
pub struct RowChecker {
    paths: Vec<PathBuf>,
    file_name_hash: u64,
    /// By the hash of the key.
    first_rows: HashMap<u128, FirstRow>,
    ids: IdGenerator,
    former_ids: IdGenerator,
}

/// Counts the rows with each hash, so that equal rows stay distinct records.
#[derive(Default)]
struct IdGenerator(HashMap<u128, u64>);

impl IdGenerator {
    fn generate_id(&mut self, hash: u128) -> String {
        let hash = hash >> (u128::BITS - GENERATED_ID_BITS);
        match self.0.entry(hash).and_modify(|count| *count += 1).or_insert(1) {
            1 => format!("{hash:020x}"),
            count => format!("{hash:020x}-{count}"),
        }
    }
}

impl RowChecker {
    pub(super) fn start_file(&mut self, input: &Input) {
        self.paths.push(input.path.clone());
        self.file_name_hash = xxh3_64(input.get_stem().unwrap_or_default().to_lowercase().as_bytes());
        self.former_ids = IdGenerator::default();
    }

    pub(super) fn complete_row(&mut self, line: u64, mut row: Row, options: &RowOptions) -> Result<Row> {
        if let Some(content_hash) = row.content_hash {
            row.change.key.id =
                self.ids.generate_id(xxh3_128_with_seed(&content_hash.to_le_bytes(), self.file_name_hash));
            row.former_id = Some(self.former_ids.generate_id(xxh3_128(&row.change.value)));
        }
        validate_change(&row.change.key, row.change.operation, &row.change.value)?;
        if row.origin.is_none() && row.content_hash.is_none() && !options.allow_repeated_ids {
            self.check_repetition(line, &row)?;
        }
        Ok(row)
    }

    fn check_repetition(&mut self, line: u64, row: &Row) -> Result<()> {
        let key = &row.change.key;
        let current = FirstRow { file_index: self.paths.len() - 1, line, value_hash: xxh3_64(&row.change.value) };
        let first = *self.first_rows.entry(hash_key(key)).or_insert(current);
        if first.value_hash == current.value_hash {
            Ok(())
        } else if first.file_index == current.file_index {
            bail!(
                "id {:?} is also that of line {}; choose a unique --id, or pass --allow-repeated-ids",
                key.id,
                first.line
            )
        } else {
            bail!(
                "id {:?} in collection {:?} is also that of line {} of {}; import the files into different collections, \
                 or pass --allow-repeated-ids",
                key.id,
                key.collection,
                first.line,
                self.paths[first.file_index].display()
            )
        }
    }
}
