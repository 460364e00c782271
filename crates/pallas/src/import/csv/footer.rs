//! Recognizes the rows of totals that spreadsheets add to a table.

use csv::StringRecord;

use super::cell_type::CellType;

const TOTAL_LABELS: &str = "total,totals,grand total,subtotal,sub-total,total général,total general,total geral,\
    sous-total,totaux,totales,totale,totale complessivo,totaal,eindtotaal,gesamt,gesamtergebnis,summe,jumla,toplam,\
    genel toplam,итого,всего,общий итог,разом,المجموع,الإجمالي,合计,总计,合計,```";

/// Words that label a total only beside the sum of a column, because data may have them too.
const SUM_WORDS: [&str; 4] = ["sum", "ergebnis", "result", "somme"];

/// The labels that are also the name of a company or a district.
const PROPER_NAMES: [&str; 2] = ["total", "jumla"];

/// A total is often computed from values that the file has rounded.
const RELATIVE_SUM_TOLERANCE: f64 = 0.005;

pub struct FooterDetector {
    cell_types: Vec<CellType>,
    /// The sum of each column over all data rows, and over those since the last total.
    sums: Vec<[f64; 2]>,
    has_seen_total: bool,
}

impl FooterDetector {
    pub fn new(cell_types: Vec<CellType>) -> Self {
        Self { sums: vec![[0.0; 2]; cell_types.len()], cell_types, has_seen_total: false }
    }

    /// Returns whether `cells` is a row of totals. `next_cells` is `None` at the end of the file.
    pub fn check_row(&mut self, cells: &StringRecord, next_cells: Option<&StringRecord>) -> bool {
        let parse_number = |(cell_type, cell): (&CellType, &str)| {
            matches!(cell_type, CellType::Number(_)).then(|| cell_type.convert_cell(cell)?.parse::<f64>().ok())?
        };
        let numbers = Vec::from_iter(self.cell_types.iter().zip(cells).map(parse_number));
        let is_footer = self.is_footer(cells, &numbers, next_cells);
        for ([total, subtotal], number) in self.sums.iter_mut().zip(numbers) {
            let number = number.unwrap_or_default();
            (*total, *subtotal) = if is_footer { (*total, 0.0) } else { (*total + number, *subtotal + number) };
        }
        self.has_seen_total |= is_footer;
        is_footer
    }

    fn is_footer(&self, cells: &StringRecord, numbers: &[Option<f64>], next_cells: Option<&StringRecord>) -> bool {
        let Some(label) = list_filled_cells(cells).next().map(str::to_lowercase) else { return false };
        if next_cells.is_none() && cells.len() > 1 && list_filled_cells(cells).count() == 1 && is_row_count(&label) {
            return true;
        }
        // Spreadsheets label the total of a group as in "North Total" or "Total (2 items)".
        let is_total_word = |word: &str| is_total_label(word) || SUM_WORDS.contains(&word);
        let mut words = label.split_whitespace();
        if !is_total_label(&label) && ![words.next(), words.next_back()].into_iter().flatten().any(is_total_word) {
            return false;
        }
        let mut values = list_filled_cells(cells).skip(1).peekable();
        let has_only_numbers = values.peek().is_some() && !values.any(|cell| cell.contains(char::is_alphabetic));
        let is_sum = |(number, sums): (&Option<f64>, &[f64; 2])| {
            number.map(|number| sums.iter().any(|sum| (number - sum).abs() <= sum.abs() * RELATIVE_SUM_TOLERANCE))
        };
        let is_proof = |column: (&Option<f64>, &[f64; 2])| *column.0 != Some(0.0) && is_sum(column) == Some(true);
        let has_sum = numbers.iter().zip(&self.sums).any(is_proof);
        if !is_total_label(&label) {
            // The total of an outer group, or an average, matches neither sum.
            let has_only_sums = has_sum && numbers.iter().zip(&self.sums).filter_map(is_sum).all(|is_sum| is_sum);
            return has_only_numbers && (has_only_sums || self.has_seen_total && cells.iter().any(str::is_empty));
        }
        let Some(next_cells) = next_cells else { return true };
        let precedes_note = list_filled_cells(next_cells).count() == 1;
        let is_name = PROPER_NAMES.contains(&label.as_str()) && numbers.iter().any(Option::is_some);
        has_only_numbers && (!is_name || has_sum || precedes_note)
    }
}

fn is_total_label(label: &str) -> bool {
    TOTAL_LABELS.split(',').any(|known| known == label)
}

/// Returns whether `label` is the last line of a table from `psql`, such as "(2 rows)".
fn is_row_count(label: &str) -> bool {
    let parts = label.strip_prefix('(').and_then(|text| text.split_once(' '));
    parts.is_some_and(|(count, unit)| count.parse::<u64>().is_ok() && matches!(unit, "row)" | "rows)"))
}

fn list_filled_cells(cells: &StringRecord) -> impl Iterator<Item = &str> {
    cells.iter().map(|cell| cell.trim_matches([' ', '\u{a0}', ':'])).filter(|cell| !cell.is_empty())
}
