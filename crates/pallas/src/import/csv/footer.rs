//! Recognizes the rows of totals that spreadsheets add to a table.

const TOTAL_LABELS: &str = "total,totals,grand total,subtotal,sub-total,total général,total general,total geral,\
    sous-total,totaux,totales,totale,totale complessivo,totaal,eindtotaal,gesamt,gesamtergebnis,summe,jumla,toplam,\
    genel toplam,итого,всего,общий итог,разом,المجموع,الإجمالي,合计,总计,合計,```";

/// Returns whether the first filled cell is the label of a total and, unless the row `is_last`, only numbers follow.
pub fn is_footer(cells: &csv::StringRecord, is_last: bool) -> bool {
    let mut filled_cells =
        cells.iter().map(|cell| cell.trim_matches([' ', '\u{a0}', ':'])).filter(|cell| !cell.is_empty()).peekable();
    let Some(label) = filled_cells.next().filter(|label| !label.contains(char::is_numeric)) else { return false };
    let has_only_numbers =
        filled_cells.peek().is_some() && !filled_cells.any(|cell| cell.contains(char::is_alphabetic));
    let label = label.to_lowercase();
    (is_last || has_only_numbers) && TOTAL_LABELS.split(',').any(|known| known == label)
}
