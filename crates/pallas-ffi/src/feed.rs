//! Feeds that lose no item when a call is cancelled.
//!
//! UniFFI discards the result of a completed future if its coroutine is cancelled before it resumes. So a feed exports an
//! asynchronous `wait_for_ITEM` and a synchronous `take_ITEM`, from which `generate-bindings` builds `next_ITEM`.

use std::sync::{Mutex, MutexGuard, PoisonError};

pub struct Feed<Source, Item> {
    source: tokio::sync::Mutex<Source>,
    item: Mutex<Option<Item>>,
}

impl<Source, Item> Feed<Source, Item> {
    pub fn new(source: Source) -> Self {
        Self { source: source.into(), item: Mutex::default() }
    }

    /// Locks the source, unless an item is ready.
    pub async fn lock_if_empty(&self) -> Option<tokio::sync::MutexGuard<'_, Source>> {
        Some(self.source.lock().await).filter(|_| self.lock_item().is_none())
    }

    pub fn set_item(&self, item: Item) {
        *self.lock_item() = Some(item);
    }

    pub fn take_item(&self) -> Option<Item> {
        self.lock_item().take()
    }

    fn lock_item(&self) -> MutexGuard<'_, Option<Item>> {
        self.item.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
