//! Items that every section knows by their index. A section numbers its own items after them.

use std::borrow::Borrow;
use std::hash::Hash;
use std::sync::OnceLock;

use foldhash::HashMap;

pub struct SharedList<T> {
    items: Vec<T>,
    /// Built on demand, because only encoders search by item.
    indexes: OnceLock<HashMap<T, usize>>,
}

impl<T: Hash + Eq + Clone> SharedList<T> {
    #[inline]
    pub fn find_index<Q: Hash + Eq + ?Sized>(&self, item: &Q) -> Option<usize>
    where
        T: Borrow<Q>,
    {
        self.indexes.get_or_init(|| self.items.iter().cloned().zip(0..).collect()).get(item).copied()
    }
}

impl<T> Default for SharedList<T> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<T> FromIterator<T> for SharedList<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self { items: Vec::from_iter(items), indexes: OnceLock::new() }
    }
}

impl<T> std::ops::Deref for SharedList<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items
    }
}

#[inline]
pub fn get_shared_or_local<'a, T>(shared: &'a [T], local: &'a [T], index: usize) -> Option<&'a T> {
    shared.get(index).or_else(|| local.get(index - shared.len()))
}
