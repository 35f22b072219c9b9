//! Plain tables.

use hopstep_protocol::printable;

/// One line of text that cannot drive a terminal.
pub fn cell(text: &str) -> String {
    printable(text).replace(['\n', '\t'], " ")
}

/// Lines up the cells of each column.
pub fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut all = vec![headings.iter().map(|heading| heading.to_string()).collect::<Vec<_>>()];
    all.extend(rows.into_iter().map(|row| row.iter().map(|text| cell(text)).collect()));
    let widths = widths(&all);
    let line = |row: &Vec<String>| {
        let cells: Vec<_> = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        cells.join("  ").trim_end().to_owned()
    };
    all.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// Of each column's longest cell. All rows have as many.
pub fn widths(rows: &[Vec<String>]) -> Vec<usize> {
    let widest = |column: usize| rows.iter().map(|row| row[column].chars().count()).fold(0, usize::max);
    (0..rows.first().map_or(0, Vec::len)).map(widest).collect()
}
