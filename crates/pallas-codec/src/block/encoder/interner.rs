//! Numbers distinct items as the decoder does: those of the dictionary, then the section's own in order of first use.

use std::borrow::Borrow;
use std::hash::Hash;

use foldhash::HashMap;

use crate::block::columns::{CellCoder, CellWriter, ColumnId};
use crate::block::dictionary::SharedList;
use crate::block::schema::BlockColumn;

pub struct Interner<'a, T> {
    shared: &'a SharedList<T>,
    local_indexes: HashMap<T, usize>,
    /// The index of the first shared item, and of the next new one.
    first_index: usize,
    next_index: usize,
    size_column: BlockColumn,
}

impl<'a, T: Hash + Eq + Clone> Interner<'a, T> {
    pub fn new(shared: &'a SharedList<T>, size_column: BlockColumn, first_index: usize) -> Self {
        let next_index = first_index + shared.len();
        Self { shared, local_indexes: HashMap::default(), first_index, next_index, size_column }
    }

    pub fn find_index<Q: Hash + Eq + ?Sized>(&self, item: &Q) -> Option<usize>
    where
        T: Borrow<Q>,
    {
        let shared_index = self.shared.find_index(item).map(|index| self.first_index + index);
        shared_index.or_else(|| self.local_indexes.get(item).copied())
    }

    /// Writes the index of `item`, and returns it and whether `item` is new. The caller then writes its content.
    pub fn write_index<Q>(&mut self, cells: &mut CellWriter, column: impl Into<ColumnId>, item: &Q) -> (usize, bool)
    where
        Q: Hash + Eq + ToOwned<Owned = T> + ?Sized,
        T: Borrow<Q>,
    {
        let index = self.find_index(item).unwrap_or(self.next_index);
        cells.write_index(column, self.size_column, index);
        let is_new = index == self.next_index;
        if is_new {
            self.local_indexes.insert(item.to_owned(), index);
            self.next_index += 1;
            cells.observe(self.size_column, self.next_index as i64);
        }
        (index, is_new)
    }

    /// Makes the section's own `item` new again at its next use.
    pub fn forget_item(&mut self, item: &T) {
        self.local_indexes.remove(item);
    }

    /// Returns the section's own items in order of first use.
    pub fn list_local_items(&self) -> Vec<T> {
        let mut items = Vec::from_iter(&self.local_indexes);
        items.sort_unstable_by_key(|&(_, index)| index);
        items.into_iter().map(|(item, _)| item.clone()).collect()
    }
}
