//! The stored form of static models.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::fitting::FittedTable;
use super::mapper::FIRST_BUCKET;
use super::{ContextValues, StaticModel, StaticModels, hash_context};
use crate::block::columns::ColumnId;
use crate::block::columns::plan::{MAX_CONTEXTS, ModelPlan};
use crate::block::entropy::{Coder, IntegerModel, RangeDecoder, RangeEncoder, StaticTable};
use crate::compression::Compressed;

/// The limit on the tables and symbols of all models together.
const MAX_ITEM_COUNT: usize = 1 << 25;
const MAX_COLUMN_COUNT: usize = 1 << 19;
const MAX_PLANS_SIZE: usize = 32 << 20;

#[derive(Serialize, Deserialize)]
pub struct StoredModels {
    /// Each after the number of columns without a model that precede it.
    plans: Compressed<Vec<(usize, ModelPlan)>>,
    tables: bytes::Bytes,
}

impl StoredModels {
    /// `models` are in ascending order of column.
    pub fn encode(models: impl Iterator<Item = (ColumnId, ModelPlan, Vec<FittedTable>)>) -> Self {
        let (mut coder, mut plans, mut column_count) = (TableCoder::new(RangeEncoder::default()), Vec::new(), 0);
        for (column, plan, tables) in models {
            coder.code_model(plan.clone(), &tables).expect("SymbolCounter bounds the number of symbols");
            plans.push((column.to_index() - column_count, plan));
            column_count = column.to_index() + 1;
        }
        Self { plans: Compressed::new(&plans), tables: coder.coder.finish().into() }
    }

    pub fn decode(&self) -> Option<StaticModels> {
        let (mut coder, mut models) = (TableCoder::new(RangeDecoder::new(&self.tables)), Vec::new());
        for (skipped_count, plan) in self.plans.decode(MAX_PLANS_SIZE)? {
            let column_index = models.len().checked_add(skipped_count).filter(|&index| index < MAX_COLUMN_COUNT)?;
            models.resize_with(column_index, || None);
            models.push(Some(Box::new(coder.code_model(plan, &[])?)));
        }
        Some(StaticModels(models))
    }
}

/// What an integer of the stream means. Each has an adaptive model for each order of context.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Field {
    TableCount,
    Order,
    ContextValue { index: usize, is_first_change: bool },
    SymbolCount,
    IsBucket,
    FirstSymbol,
    SymbolGap,
    Level { previous_bit_length: u32 },
    EscapeLevel,
}

struct TableCoder<C> {
    coder: C,
    models: HashMap<(Field, usize), IntegerModel>,
    /// Those of the previous table.
    order: usize,
    context: ContextValues,
    remaining_item_count: usize,
}

impl<C: Coder> TableCoder<C> {
    fn new(coder: C) -> Self {
        let (models, order, context) = Default::default();
        Self { coder, models, order, context, remaining_item_count: MAX_ITEM_COUNT }
    }

    /// A decoder passes no `tables`.
    fn code_model(&mut self, plan: ModelPlan, tables: &[FittedTable]) -> Option<StaticModel> {
        (self.order, self.context) = Default::default();
        let (table_count, empty) = (self.code_count(Field::TableCount, tables.len())?, FittedTable::default());
        let mut coded = (0..table_count).map(|index| self.code_table(tables.get(index).unwrap_or(&empty)));
        let (magnitude_table, base_table) = (coded.next()??.1, coded.next()??.1);
        Some(StaticModel { plan, context_tables: coded.collect::<Option<_>>()?, base_table, magnitude_table })
    }

    /// Returns the hash of the table's context too.
    fn code_table(&mut self, table: &FittedTable) -> Option<(u64, StaticTable)> {
        let order = self.code_integer(Field::Order, table.context.len() as i64);
        self.order = usize::try_from(order).ok().filter(|&order| order <= MAX_CONTEXTS)?;
        let mut is_first_change = true;
        for index in 0..self.order {
            let gap = table.context.get(index).map_or(0, |value| value.wrapping_sub(self.context[index]));
            let gap = self.code_integer(Field::ContextValue { index, is_first_change }, gap);
            self.context[index] = self.context[index].wrapping_add(gap);
            is_first_change &= gap == 0;
        }

        let (mut symbols, mut previous_bucket, mut weight) = (Vec::new(), None, 0u32);
        for index in 0..self.code_count(Field::SymbolCount, table.symbols.len())? {
            let (symbol, count) = table.symbols.get(index).copied().unwrap_or_default();
            let symbol = self.code_symbol(previous_bucket, symbol);
            previous_bucket = Some(symbol).filter(|&symbol| symbol >= FIRST_BUCKET);
            weight = self.code_weight(Field::Level { previous_bit_length: (weight + 1).ilog2() / 2 }, count);
            symbols.push((symbol, weight));
        }
        let escape_weight = self.code_weight(Field::EscapeLevel, table.escape_count);
        Some((hash_context(&self.context[..self.order]), StaticTable::new(symbols, escape_weight)))
    }

    fn code_symbol(&mut self, previous_bucket: Option<i64>, symbol: i64) -> i64 {
        let (field, origin) = match previous_bucket {
            Some(previous) => (Field::SymbolGap, previous),
            None if self.code_integer(Field::IsBucket, (symbol >= FIRST_BUCKET).into()) == 0 => {
                (Field::SymbolGap, i64::MIN)
            }
            None => (Field::FirstSymbol, 0),
        };
        self.code_integer(field, symbol.wrapping_sub(origin)).wrapping_add(origin)
    }

    /// Codes twice the square root of `count`, whose rounding error is below the sampling error. Returns its square.
    fn code_weight(&mut self, field: Field, count: u32) -> u32 {
        let level = (2.0 * f64::from(count).sqrt()).round() as u16;
        u32::from(self.code_integer(field, level.into()) as u16).pow(2)
    }

    fn code_count(&mut self, field: Field, count: usize) -> Option<usize> {
        let count = usize::try_from(self.code_integer(field, count as i64)).ok()?;
        self.remaining_item_count = self.remaining_item_count.checked_sub(count)?;
        (count <= StaticTable::MAX_SYMBOL_COUNT).then_some(count)
    }

    fn code_integer(&mut self, field: Field, value: i64) -> i64 {
        self.models.entry((field, self.order)).or_default().code(&mut self.coder, value)
    }
}
