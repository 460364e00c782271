//! Counts and sums within a subscription, by the rule of [`super::view`]. journal/reports.md has the reasons.
//!
//! A pass runs in slices, so that other requests run in between. It counts only if no record has changed meanwhile.

use std::ops::Range;

use pallas_model::index::Totals;
use pallas_wire::query::{Query, Selection, SortOrder};
use pallas_wire::totals::TotalsQuery;

use super::Client;
use super::page::{OverlaidRecords, PageBasis};
use super::view::{FetchedEntries, PageQuery};
use crate::cache::{PageRange, Selector, Slot, Snapshot, TotalsScan};
use crate::storage::{Storage, StorageError};
use crate::work_budget::{READS_PER_STORED_ROW, WorkBudget};
use crate::{ClientError, Event, Read, ReadId, ReadOutput, ReadValue, Source};

/// The pass after these takes one transaction. They have left the cells of nearly all packs in memory.
const MAX_SLICED_PASSES: usize = 3;

#[derive(Debug)]
pub(super) struct LocalTotals {
    read_id: ReadId,
    query: TotalsQuery,
    subscription: Option<String>,
    pass: Option<Pass>,
    discarded_count: usize,
}

#[derive(Debug)]
struct Pass {
    inputs: Inputs,
    snapshot: Snapshot,
    scan: TotalsScan,
    totals: Totals,
    records: OverlaidRecords,
}

/// Equal values give equal totals.
#[derive(Debug, PartialEq)]
struct Inputs {
    selector: Selector,
    slot: Slot,
    load_id: u64,
    cache_change_count: u64,
    outbox_indexes: Range<u64>,
    pending_indexes: Range<u64>,
}

impl Client {
    /// Returns false unless `read` asks for totals, and the device can answer or must refuse it.
    pub(super) fn start_local_totals(
        &mut self,
        storage: &mut dyn Storage,
        read_id: ReadId,
        read: &Read,
    ) -> Result<bool, StorageError> {
        let Query::Totals(query) = &read.query else { return Ok(false) };
        let (query, subscription) = (TotalsQuery::clone(query), read.subscription.clone());
        let job = LocalTotals { read_id, query, subscription, pass: None, discarded_count: 0 };
        let error = ClientError::split_storage_error(self.resolve_totals(storage, &job))?.err();
        let is_local = job.subscription.is_some() || matches!(error, None | Some(ClientError::Refused(_)));
        self.local_totals.extend(is_local.then_some(job));
        Ok(is_local)
    }

    /// Works for one slice, and returns whether more is due.
    pub(super) fn continue_local_totals(&mut self, storage: &mut dyn Storage) -> Result<bool, StorageError> {
        // An answer does not wait for the columns to be stored.
        let (mut budget, has_worked) = (WorkBudget::create_slice(storage), !self.local_totals.is_empty());
        while let Some(mut job) = self.local_totals.pop_front_if(|_| !budget.is_spent()) {
            let result = ClientError::split_storage_error(self.continue_totals(storage, &mut job, &mut budget))?;
            match result.transpose() {
                Some(result) => self.events.push_back(Event::ReadFinished { read_id: job.read_id, result }),
                None => {
                    self.local_totals.push_back(job);
                    break;
                }
            }
        }
        Ok(!self.local_totals.is_empty() || has_worked || !self.cache.store_columns(storage, &mut budget)?)
    }

    /// Returns the range of `job`, and the slot of a complete subscription that has all its records.
    fn resolve_totals(
        &mut self,
        storage: &mut dyn Storage,
        job: &LocalTotals,
    ) -> Result<(PageRange, Slot), ClientError> {
        let selection = Selection::Index { name: job.query.name.clone(), condition: job.query.condition.clone() };
        let query = PageQuery { selection, order: SortOrder::Ascending, after: None, limit: u32::MAX };
        self.access.check(|_| true)?;
        let (range, slot) = match &job.subscription {
            Some(name) => {
                self.resolve_subscription_range(storage, name, &query).map(|(range, slot)| (range, Some(slot)))?
            }
            None => (self.resolve_range(storage, &query)?, None),
        };
        self.access.check(|access| range.selector.is_readable(access))?;
        let slot = slot.or_else(|| self.cache.find_covering_slot(&range.selector)).ok_or(ClientError::Offline)?;
        Ok((range, slot))
    }

    fn collect_inputs(&self, range: &PageRange, slot: Slot) -> Inputs {
        Inputs {
            selector: range.selector.clone(),
            slot,
            load_id: self.cache.subscriptions[&slot].load_id,
            cache_change_count: self.cache.count_changes(),
            outbox_indexes: self.outbox.indexes(),
            pending_indexes: self.outbox.pending_indexes(),
        }
    }

    /// Returns `None` if `job` needs another slice.
    fn continue_totals(
        &mut self,
        storage: &mut dyn Storage,
        job: &mut LocalTotals,
        budget: &mut WorkBudget,
    ) -> Result<Option<ReadOutput>, ClientError> {
        let (range, slot) = self.resolve_totals(storage, job)?;
        let definition = range.selector.index().expect("the selection names an index");
        if !self.cache.index_rows(storage, Some(definition), budget)? {
            return Ok(None);
        }
        // A corrupt row may have restarted the subscription.
        let Some((scope, snapshot)) = self.cache.subscriptions[&slot].get_complete_state() else { return Ok(None) };
        let scope = job.subscription.as_ref().map(|_| scope.clone());
        let mut pass = match job.pass.take() {
            Some(pass) => pass,
            None => {
                let written_keys = self.outbox.keys.list_keys(&definition.collection);
                Pass {
                    scan: self.cache.start_totals_scan(storage, &range.selector, slot, written_keys)?,
                    inputs: self.collect_inputs(&range, slot),
                    snapshot,
                    totals: Totals::new(job.query.aggregation.clone(), definition.text),
                    records: OverlaidRecords::new(snapshot.position),
                }
            }
        };
        let unlimited = &mut WorkBudget::create_unlimited();
        let budget = if job.discarded_count < MAX_SLICED_PASSES { budget } else { unlimited };
        if !self.continue_totals_pass(storage, &range, scope.as_ref(), &mut pass, budget)? {
            job.pass = Some(pass);
            return Ok(None);
        }
        if pass.inputs != self.collect_inputs(&range, slot) {
            job.discarded_count += 1;
            return Ok(None);
        }
        Ok(Some(ReadOutput {
            value: ReadValue::Totals(pass.totals.finish()?),
            source: Source::Local,
            position: pass.records.position,
            is_complete: pass.records.missing_keys.is_empty(),
            shown_versions: self.collect_shown_versions([]),
        }))
    }

    /// Returns whether `budget` sufficed.
    fn continue_totals_pass(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
        scope: Option<&Selector>,
        Pass { snapshot, scan, totals, records, .. }: &mut Pass,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        if !self.cache.add_packed_records(storage, range, scan, totals, budget)? {
            return Ok(false);
        }
        let (snapshot, fetched) = (Some(*snapshot), &FetchedEntries::new());
        let basis = PageBasis {
            range,
            limit: u32::MAX,
            scope,
            snapshot,
            fetched,
            source: Source::Local,
            includes_peers: false,
        };
        while let Some(key) = scan.keys.pop_if(|_| !budget.is_spent()) {
            let entry = self.load_page_entry(storage, &basis, records, key)?;
            records.entries.clear();
            // Each record may be in another pack.
            (0..READS_PER_STORED_ROW).for_each(|_| budget.record_row(entry.get_value_size()));
            if let Some(value) = basis.find_row(&entry).and(entry.state.value()) {
                totals.add_record(value);
                records.record_item(&entry);
            }
        }
        Ok(scan.keys.is_empty())
    }
}
