//! Lists the columns that take the most bytes.

use std::collections::BTreeMap;

use pallas_codec::block::ColumnReport;

/// Prints the `count` largest kinds of column, then the `count` largest columns.
pub fn print_columns(reports: &[ColumnReport], count: usize) {
    print_groups(reports, count, |report| report.name.clone());
    print_groups(reports, count, |report| format!("{}:{}", report.path, report.name));
}

/// Prints the `count` largest groups of columns, each with the plan of its largest column.
fn print_groups(reports: &[ColumnReport], count: usize, get_label: impl Fn(&ColumnReport) -> String) {
    let mut groups: BTreeMap<String, (f64, usize, &ColumnReport)> = BTreeMap::new();
    for report in reports {
        let (bytes, cell_count, largest) = groups.entry(get_label(report)).or_insert((0.0, 0, report));
        *bytes += report.bytes;
        *cell_count += report.cell_count;
        if report.bytes > largest.bytes {
            *largest = report;
        }
    }
    let total_bytes: f64 = reports.iter().map(|report| report.bytes).sum();
    let mut groups = Vec::from_iter(groups);
    groups.sort_by(|(_, left), (_, right)| right.0.total_cmp(&left.0));
    println!("\n     bytes  share      cells  bits/cell  column");
    for (label, (bytes, cell_count, largest)) in groups.into_iter().take(count) {
        let (share, cell_bits) = (100.0 * bytes / total_bytes, 8.0 * bytes / cell_count as f64);
        println!("{bytes:10.0} {share:5.1}% {cell_count:10} {cell_bits:10.2}  {label} ({})", largest.plan);
    }
}
