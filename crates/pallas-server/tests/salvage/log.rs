//! A record store, with the reads and the maintenance that both branches need.

use std::collections::{HashMap, HashSet};
use std::sync::Mutex;

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{LogEntry, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_server::store::{RecordStore, SegmentListing};
use pallas_server_core::salvage::{SalvagedWrite, read_writes};
use pallas_wire::query::{ChangeFilter, Conflict, MAX_PAGE_ITEMS, Query, QueryResult, Record};
use pallas_wire::write::AdmittedWrite;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

pub struct Log {
    pub store: RecordStore,
    pub max_block_bytes: u64,
    /// The writes that their outboxes have supplied.
    pub offered_ids: HashSet<WriteId>,
    listings: Vec<SegmentListing>,
    stripes: Mutex<HashMap<Hash, Bytes>>,
    rng: ChaCha8Rng,
    directory: TempDir,
}

pub fn create_key(collection: &str, id: &str) -> RecordKey {
    RecordKey { collection: collection.into(), id: id.into() }
}

pub fn get_next_position(position: WritePosition) -> WritePosition {
    WritePosition(position.0 + 1)
}

impl Log {
    pub fn new(seed: u64) -> Self {
        let directory = TempDir::new().unwrap();
        let store = RecordStore::open(&directory, &Keyring::new(DataKey([7; 32]))).unwrap();
        let (offered_ids, listings, stripes) = Default::default();
        Self {
            store,
            max_block_bytes: u64::MAX,
            offered_ids,
            listings,
            stripes,
            rng: ChaCha8Rng::seed_from_u64(seed),
            directory,
        }
    }

    pub fn run_query(&self, query: Query) -> QueryResult {
        self.store.run_query(&query, &[]).unwrap().result.unwrap()
    }

    pub fn get_position(&self) -> WritePosition {
        self.store.get_position()
    }

    pub fn append_write(&self, admitted: &AdmittedWrite) {
        self.store.apply(get_next_position(self.get_position()), std::slice::from_ref(admitted)).unwrap();
    }

    pub fn has_write(&self, admitted: &AdmittedWrite) -> bool {
        !self.store.find_receipts(&[admitted.write.id]).unwrap().is_empty()
    }

    pub fn seal_tail(&mut self) {
        let positions = get_next_position(self.store.get_sealed_position())..=self.get_position();
        if positions.is_empty() {
            return;
        }
        let sink = |hash, stripe| {
            self.stripes.lock().unwrap().insert(hash, stripe);
            Ok(())
        };
        let built = self.store.build_bounded_segment(positions.clone(), self.max_block_bytes, &sink).unwrap();
        let stripes = built.stripes.iter().map(|stripe| stripe.hash).collect();
        self.listings.push(SegmentListing { last_position: *positions.end(), stripes, has_gaps: false });
        self.store.install_segments(&self.listings).unwrap();
    }

    /// Restores the sealed log into an empty store, without a random part of its stripes.
    pub fn give_up_stripes(&mut self) {
        let Self { store, directory, .. } = Self::new(0);
        (self.store, self.directory) = (store, directory);
        for listing in &mut self.listings {
            let stripe_count = listing.stripes.len();
            listing.stripes.retain(|_| self.rng.random_bool(0.7));
            listing.has_gaps = listing.stripes.len() < stripe_count;
            listing
                .stripes
                .iter()
                .for_each(|hash| self.store.ingest_stripe(&self.stripes.lock().unwrap()[hash]).unwrap());
        }
        self.store.install_segments(&self.listings).unwrap();
    }

    /// Returns the markers that the server adds to an erasure.
    pub fn plan_survey(&mut self) -> Vec<AdmittedWrite> {
        let seed = self.rng.random();
        self.store.survey_erasures(WritePosition(0), seed).unwrap().writes
    }

    pub fn find_record(&self, key: &RecordKey) -> Option<Record> {
        let QueryResult::Record(record) = self.run_query(Query::Get { key: key.clone() }) else { unreachable!() };
        record
    }

    pub fn list_conflicts(&self) -> Vec<Conflict> {
        let query =
            Query::Conflicts { filter: ChangeFilter::default(), after: WritePosition(0), limit: MAX_PAGE_ITEMS };
        let QueryResult::Conflicts(page) = self.run_query(query) else { unreachable!() };
        assert_eq!(page.next, None);
        page.items
    }

    pub fn list_entries(&self, collection: Option<&str>) -> Vec<LogEntry> {
        let filter = ChangeFilter { collection: collection.map(str::to_owned), id_prefix: String::new() };
        let query = Query::Changes { filter, after: WritePosition(0), limit: MAX_PAGE_ITEMS };
        let QueryResult::Entries(page) = self.run_query(query) else { unreachable!() };
        assert_eq!(page.next, None);
        page.items
    }

    /// Returns the writes above `after`, as a salvage reads them from stripes.
    pub fn read_sealed_writes(&self, after: WritePosition) -> Vec<SalvagedWrite> {
        let (mut writes, mut first) = (Vec::new(), get_next_position(after));
        loop {
            let run_query = |query| Ok(self.run_query(query));
            let page = read_writes(&run_query, &(first..=self.get_position())).unwrap();
            let Some(last) = page.last() else { return writes };
            first = get_next_position(*last.positions.as_ref().unwrap().end());
            writes.extend(page);
        }
    }
}
