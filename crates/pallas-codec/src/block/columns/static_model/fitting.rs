//! Chooses the contexts and symbols that a static model lists. This is not part of the format.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::ContextValues;
use crate::block::columns::model::Quantizer;
use crate::block::columns::plan::MAX_CONTEXTS;

/// The bits that a stored table and each of its symbols take.
const TABLE_BITS: f64 = 18.0;
const SYMBOL_BITS: f64 = 12.0;
/// Among many contexts, some seem to save this many bits by chance.
const CHANCE_BITS: f64 = 6.0;
/// The count that stands for an event that the sample lacks.
const UNSEEN_COUNT: f64 = 0.25;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Occurrence {
    pub contexts: ContextValues,
    pub symbol: i64,
}

#[derive(Default)]
pub struct FittedTable {
    pub context: Vec<i64>,
    /// In ascending order, each with the number of cells that the table codes as it.
    pub symbols: Vec<(i64, u32)>,
    pub escape_count: u32,
}

struct Row {
    occurrence: Occurrence,
    count: u32,
    /// The cost of one cell under the tables so far.
    bits: f64,
    /// The indexes of the table and of the slot that code the symbol, if any table lists it.
    slot: Option<(u32, u32)>,
    /// The indexes of the more specific tables.
    escapes: arrayvec::ArrayVec<u32, { MAX_CONTEXTS + 1 }>,
}

/// Returns the table of magnitudes, the table without context and the other tables, and the bits of all counted cells.
/// Each cell is estimated as if it had not been counted, and the cells bear `sampled_share` of the tables' size.
pub fn fit_tables(
    counts: HashMap<Occurrence, u32>,
    context_count: usize,
    sampled_share: f64,
) -> (Vec<FittedTable>, f64) {
    let create_row =
        |(occurrence, count)| Row { occurrence, count, bits: 0.0, slot: None, escapes: Default::default() };
    let mut rows: Vec<Row> = counts.into_iter().map(create_row).collect();
    let (magnitude_counts, total_count) = (count_magnitudes(&rows), sum_counts(&rows));
    for row in &mut rows {
        let magnitude = Quantizer::MAGNITUDE.quantize(row.occurrence.symbol);
        row.bits =
            estimate_bits(magnitude_counts[&magnitude].into(), total_count) + (magnitude.abs() - 1).max(0) as f64;
    }

    let mut tables = vec![FittedTable::default()];
    for order in 0..=context_count {
        let compare_contexts =
            |left: &Row, right: &Row| left.occurrence.contexts[..order].cmp(&right.occurrence.contexts[..order]);
        rows.sort_unstable_by(|left, right| {
            compare_contexts(left, right).then(left.occurrence.symbol.cmp(&right.occurrence.symbol))
        });
        for rows in rows.chunk_by_mut(|left, right| compare_contexts(left, right).is_eq()) {
            fit_context(rows, order, sampled_share, &mut tables);
        }
    }

    tables[0].symbols = count_magnitudes(&rows).into_iter().collect();
    for row in &rows {
        row.escapes.iter().for_each(|&table_index| tables[table_index as usize].escape_count += row.count);
        if let Some((table_index, slot_index)) = row.slot {
            tables[table_index as usize].symbols[slot_index as usize].1 += row.count;
        }
    }
    let table_bits: f64 = tables.iter().map(|table| TABLE_BITS + SYMBOL_BITS * table.symbols.len() as f64).sum();
    let bits = sum_bits(&rows) + sampled_share * table_bits + CHANCE_BITS * tables.len() as f64;
    (tables, bits)
}

/// Adds a table for the context of `rows` if listing some of its symbols saves bits. Order 0 always gets one.
fn fit_context(rows: &mut [Row], order: usize, sampled_share: f64, tables: &mut Vec<FittedTable>) {
    let (total_count, context) = (sum_counts(rows), rows[0].occurrence.contexts);
    if order > 0 && total_count < 2.0 {
        return;
    }
    let score_symbol = |rows: &[Row]| {
        let count = sum_counts(rows);
        (count, (sum_bits(rows) - sampled_share * SYMBOL_BITS) / count - estimate_bits(count, total_count))
    };
    let groups = rows.chunk_by_mut(|left, right| left.occurrence.symbol == right.occurrence.symbol);
    let mut groups: Vec<_> = groups.map(|rows| (score_symbol(rows), rows)).collect();
    groups.sort_by(|(left, _), (right, _)| (right.0 > 1.0).cmp(&(left.0 > 1.0)).then(right.1.total_cmp(&left.1)));

    let (mut gain, mut escape_count, mut best_gain, mut listed_count) =
        (0.0, total_count, sampled_share * TABLE_BITS + CHANCE_BITS, 0);
    for (&((count, gain_per_cell), _), prefix_length) in groups.iter().take_while(|(score, _)| score.0 > 1.0).zip(1..) {
        gain += count * gain_per_cell;
        escape_count -= count;
        let net_gain = gain - escape_count * estimate_bits(escape_count, total_count);
        if net_gain > best_gain || order == 0 && escape_count == 0.0 && prefix_length == 1 {
            (best_gain, listed_count) = (net_gain, prefix_length);
        }
    }
    if order > 0 && listed_count == 0 {
        return;
    }

    let (listed, unlisted) = groups.split_at_mut(listed_count);
    listed.sort_unstable_by_key(|(_, rows)| rows[0].occurrence.symbol);
    let table_index = tables.len() as u32;
    for (((count, _), rows), slot_index) in listed.iter_mut().zip(0..) {
        for row in rows.iter_mut() {
            (row.bits, row.slot) = (estimate_bits(*count, total_count), Some((table_index, slot_index)));
            row.escapes.clear();
        }
    }
    let escape_bits = estimate_bits(unlisted.iter().map(|(score, _)| score.0).sum(), total_count);
    for row in unlisted.iter_mut().flat_map(|(_, rows)| rows.iter_mut()) {
        row.bits += escape_bits;
        row.escapes.push(table_index);
    }
    let symbols = listed.iter().map(|(_, rows)| (rows[0].occurrence.symbol, 0)).collect();
    tables.push(FittedTable { context: context[..order].to_vec(), symbols, escape_count: 0 });
}

/// Returns the cost of one of `count` equal cells, given the others among `total_count`.
fn estimate_bits(count: f64, total_count: f64) -> f64 {
    ((total_count - 1.0 + UNSEEN_COUNT) / (count - 1.0).max(UNSEEN_COUNT)).log2()
}

fn count_magnitudes(rows: &[Row]) -> BTreeMap<i64, u32> {
    let mut counts = BTreeMap::new();
    for row in rows.iter().filter(|row| row.slot.is_none()) {
        *counts.entry(Quantizer::MAGNITUDE.quantize(row.occurrence.symbol)).or_default() += row.count;
    }
    counts
}

fn sum_counts(rows: &[Row]) -> f64 {
    rows.iter().map(|row| f64::from(row.count)).sum()
}

fn sum_bits(rows: &[Row]) -> f64 {
    rows.iter().map(|row| f64::from(row.count) * row.bits).sum()
}
