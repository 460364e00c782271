//! Readable names of columns, for size reports.

use strum::EnumCount;

use super::{BlockColumn, IdentifierColumn, NumberColumn, PathColumn, PathId, Role, Schema};
use crate::block::text::field::FieldKind;

impl Schema {
    /// Returns the path and the name of each column, by column index. `roots` names the collections' paths.
    pub fn label_columns(&self, roots: impl Iterator<Item = (PathId, String)>) -> Vec<(String, String)> {
        let mut labels = vec![(String::new(), String::new()); self.column_keys.len()];
        for column in (0..).map_while(BlockColumn::from_repr) {
            labels[column as usize] = ("(block)".to_owned(), format!("{column:?}"));
        }
        for (path, path_label) in self.paths.iter().zip(self.label_paths(roots)) {
            for column in (0..).map_while(PathColumn::from_repr) {
                labels[path.columns.get_column(column as u32).to_index()] = (path_label.clone(), format!("{column:?}"));
            }
            for (field, offset) in
                path.fields.iter().flat_map(|field| std::iter::repeat(field).zip(0..IdentifierColumn::COUNT as u32))
            {
                let name = match field.kind {
                    FieldKind::Identifier(_) => {
                        IdentifierColumn::from_repr(offset).map(|column| format!("Identifier{column:?}"))
                    }
                    _ => NumberColumn::from_repr(offset).map(|column| format!("{column:?}Number")),
                };
                let name = format!("{}#{}", name.unwrap_or_default(), field.slot);
                labels[field.columns.get_column(offset).to_index()] = (path_label.clone(), name);
            }
        }
        labels
    }

    fn label_paths(&self, roots: impl Iterator<Item = (PathId, String)>) -> Vec<String> {
        let mut labels = vec![String::from("(names)"); self.paths.len()];
        roots.for_each(|(root, label)| labels[root.to_index()] = label);
        // A parent precedes its children.
        for (index, path) in self.paths.iter().enumerate() {
            for (key, member) in &path.members {
                let name = String::from_utf8_lossy(key);
                labels[member.to_index()] = format!("{}.{}", labels[index], name.trim_matches(['"', ':', ' ']));
            }
            for (role, child) in
                (0..).map_while(Role::from_repr).zip(path.roles).filter_map(|(role, child)| Some((role, child?)))
            {
                labels[child.to_index()] = format!("{}[{role:?}]", labels[index]);
            }
        }
        labels[PathId::OVERFLOW.to_index()] = "(overflow)".to_owned();
        labels
    }
}
