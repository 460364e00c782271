//! Builds the indexes that a page needs in slices, so that other requests run in between.

use pallas_wire::index::IndexDefinition;
use pallas_wire::query::Query;
use pallas_wire::time::Instant;

use super::Client;
use super::view::PageQuery;
use crate::storage::{Storage, StorageError};
use crate::work_budget::WorkBudget;
use crate::{ClientError, Consistency, Event, Read, ReadId};

impl Client {
    pub fn start_read(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        mut read: Read,
    ) -> Result<ReadId, StorageError> {
        if let Query::List { limit, .. } | Query::Index { limit, .. } = &mut read.query {
            *limit = self.cache.get_max_page_items().min(*limit);
        }
        let read_id = self.reads.allocate_id();
        if read.includes_peers && read.consistency == Consistency::Confirmed {
            let message = "a confirmed read has only saved writes; omit `include=peers` or `consistency=confirmed`";
            self.events
                .push_back(Event::ReadFinished { read_id, result: Err(ClientError::InvalidRequest(message.into())) });
            return Ok(read_id);
        }
        if let Some(output) = self.find_cached_chunk(storage, &read)? {
            self.events.push_back(Event::ReadFinished { read_id, result: Ok(output) });
            return Ok(read_id);
        }
        // While other reads wait, the transaction's one slice is theirs.
        let mut budget = if self.unprepared_reads.is_empty() {
            WorkBudget::create_slice(storage)
        } else {
            WorkBudget::create_probe()
        };
        if self.prepare_read(storage, &read, &mut budget)? {
            self.start_prepared_read(now, storage, read_id, read)?;
        } else {
            self.unprepared_reads.push_back((read_id, read));
        }
        Ok(read_id)
    }

    /// Works for one slice, and returns whether more is due.
    pub(super) fn continue_preparation(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
    ) -> Result<bool, StorageError> {
        let mut budget = WorkBudget::create_slice(storage);
        while let Some((read_id, read)) = self.unprepared_reads.pop_front() {
            if !self.prepare_read(storage, &read, &mut budget)? {
                self.unprepared_reads.push_front((read_id, read));
                return Ok(true);
            }
            self.start_prepared_read(now, storage, read_id, read)?;
        }
        if self.has_unapplied_erasures() {
            self.cache.index_rows(storage, None, &mut budget)?;
        }
        self.cache.continue_scan(storage, &mut budget)?;
        self.cache.continue_packing(storage, &mut budget)?;
        Ok(self.cache.is_packing_due(storage))
    }

    /// Indexes the cache and the outbox by id and by `definition`, and returns whether `budget` sufficed.
    pub(super) fn prepare_index(
        &mut self,
        storage: &mut dyn Storage,
        definition: Option<&IndexDefinition>,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        Ok(self.cache.index_rows(storage, definition, budget)?
            && definition.map_or(Ok(true), |definition| self.outbox.index_terms(storage, definition, budget))?)
    }

    fn prepare_read(
        &mut self,
        storage: &mut dyn Storage,
        read: &Read,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        let Some(query) = PageQuery::from_query(&read.query) else { return Ok(true) };
        let range = ClientError::split_storage_error(self.resolve_range(storage, &query))?.ok();
        let scope = read.subscription.as_ref().and_then(|name| self.cache.find_slot(name));
        let scope = scope.and_then(|slot| self.cache.subscriptions[&slot].get_complete_state()?.0.index().cloned());
        let definition = range.as_ref().and_then(|range| range.selector.index());
        Ok(self.prepare_index(storage, definition, budget)?
            && scope.map_or(Ok(true), |scope| self.outbox.index_terms(storage, &scope, budget))?)
    }
}
