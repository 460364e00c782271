//! Prediction by partial matching (PPM) over arbitrary 64-bit symbols.
//!
//! A symbol is coded in the most specific context that has seen it. Each more specific context codes an escape and
//! then learns the symbol. A symbol that no context has seen is coded as a literal integer.

use foldhash::HashMap;

use super::{BitModel, Coder, FrequencyTable, IntegerModel};

/// Bounds the memory of all models of one block: once it is used up, they learn no new symbol or context.
#[derive(Clone)]
pub struct SlotBudget(u32);

impl Default for SlotBudget {
    fn default() -> Self {
        Self(1 << 21)
    }
}

/// Classes of the ratio between a table's occurrences and its singletons, in powers of two.
const RATIO_CLASSES: usize = 12;
/// Classes of a table's occurrence count: 1, 2 to 3, 4 to 15, and more.
const COUNT_CLASSES: usize = 4;

/// Learns the probability of an escape for each class of table, across all contexts of one order.
#[derive(Clone)]
struct EscapeModel([[[BitModel; 2]; COUNT_CLASSES]; RATIO_CLASSES]);

impl Default for EscapeModel {
    /// Starts from the Good-Turing estimate, singletons / occurrences.
    fn default() -> Self {
        Self(std::array::from_fn(|ratio| [[BitModel::with_probability(0xA000_0000 >> ratio); 2]; COUNT_CLASSES]))
    }
}

impl EscapeModel {
    /// Codes whether `table` contains `symbol` and, if so, which symbol it is.
    #[inline(always)]
    fn code_in_table<C: Coder>(
        &mut self,
        coder: &mut C,
        table: &mut FrequencyTable,
        initial_weight: u32,
        symbol: i64,
    ) -> Option<i64> {
        let count_exponent = table.get_occurrence_count().checked_ilog2()?;
        let ratio_class = (count_exponent + 1 - (2 * table.get_singleton_count() + 1).ilog2()) as usize;
        let count_class = (2 * count_exponent + 1).ilog2() as usize;
        let is_deterministic = table.get_symbol_count() == 1;
        let models = &mut self.0[ratio_class.min(RATIO_CLASSES - 1)][count_class.min(COUNT_CLASSES - 1)];

        let slot = if C::IS_DECODER { None } else { table.find_by_symbol(symbol) };
        if models[usize::from(is_deterministic)].code(coder, slot.is_none()) {
            return None;
        }
        let slot = if is_deterministic { 0 } else { coder.code_slot(table, slot.unwrap_or(0)) };
        Some(table.count_repetition(slot, initial_weight))
    }
}

#[derive(Clone, Default)]
struct ContextOrder {
    tables: HashMap<u64, FrequencyTable>,
    escapes: EscapeModel,
}

/// The order without context, and the literals below it.
#[derive(Clone, Default)]
#[repr(C)]
struct BaseOrder {
    initial_weight: u32,
    table: FrequencyTable,
    escapes: EscapeModel,
    literals: IntegerModel,
}

#[derive(Clone)]
#[repr(C)]
pub struct SymbolModel {
    /// From the least to the most specific.
    orders: Vec<ContextOrder>,
    base: BaseOrder,
}

impl SymbolModel {
    /// A high `initial_weight` suits uniformly distributed symbols, and a low one suits skewed distributions.
    pub fn new(order_count: usize, initial_weight: std::num::NonZeroU8) -> Self {
        let base = BaseOrder { initial_weight: initial_weight.get().into(), ..BaseOrder::default() };
        Self { orders: (0..order_count).map(|_| ContextOrder::default()).collect(), base }
    }

    /// Codes `symbol`, given one context hash for each order. A literal is coded relative to `literal_origin`.
    #[inline(always)]
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        budget: &mut SlotBudget,
        contexts: &[u64],
        literal_origin: i64,
        symbol: i64,
    ) -> i64 {
        let initial_weight = self.base.initial_weight;
        let mut escaped_from = self.orders.len();
        let symbol = loop {
            let Some(index) = escaped_from.checked_sub(1) else {
                break self.base.code(coder, budget, literal_origin, symbol);
            };
            let order = &mut self.orders[index];
            if let Some(table) = order.tables.get_mut(&contexts[index])
                && let Some(symbol) = order.escapes.code_in_table(coder, table, initial_weight, symbol)
            {
                break symbol;
            }
            escaped_from = index;
        };
        for (order, &context) in self.orders[escaped_from..].iter_mut().zip(&contexts[escaped_from..]) {
            if budget.take_slot() {
                order.tables.entry(context).or_default().add_symbol(symbol, initial_weight);
            }
        }
        symbol
    }
}

impl BaseOrder {
    #[inline(always)]
    fn code(&mut self, coder: &mut impl Coder, budget: &mut SlotBudget, literal_origin: i64, symbol: i64) -> i64 {
        if let Some(symbol) = self.escapes.code_in_table(coder, &mut self.table, self.initial_weight, symbol) {
            return symbol;
        }
        let symbol = self.literals.code(coder, symbol.wrapping_sub(literal_origin)).wrapping_add(literal_origin);
        if budget.take_slot() {
            self.table.add_symbol(symbol, self.initial_weight);
        }
        symbol
    }
}

impl SlotBudget {
    pub fn take_slot(&mut self) -> bool {
        self.0.checked_sub(1).map(|remaining| self.0 = remaining).is_some()
    }
}
