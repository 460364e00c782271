//! Logs the untagged producers of an upgraded store before the first write whose outcome may depend on them (rule W1).

use std::collections::BTreeSet;

use pallas_codec::entry::{Operation, ProducerId, WriteId};
use pallas_wire::ids::ConnectionId;
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::{AdmittedWrite, Change};

use super::offer_queue::OfferedWrite;
use super::producer_table::ProducerTable;
use super::server_records::{create_record_write, derive_producer};
use crate::effect::Source;

#[derive(Debug, Default)]
pub struct UpgradedStores {
    /// The tag that each untagged producer gives its store, if it is the last.
    inherited_tags: BTreeSet<[u8; 3]>,
    sent_queries: BTreeSet<(ConnectionId, [u8; 3])>,
    pub pending_queries: Vec<(ConnectionId, [u8; 3])>,
    /// The ids of the lists that await admission.
    pub queued_lists: BTreeSet<WriteId>,
}

impl UpgradedStores {
    pub fn new(last_writes: &[WriteId]) -> Self {
        let mut stores = Self::default();
        last_writes.iter().for_each(|id| stores.record_producer(id.producer));
        stores
    }

    pub fn record_producer(&mut self, producer: ProducerId) {
        self.inherited_tags.extend((!producer.has_store_tag()).then(|| producer.get_store_tag()));
    }

    pub fn lacks_list(&self, offered: &OfferedWrite, producers: &ProducerTable) -> bool {
        let store_tag = offered.admitted.write.id.producer.get_store_tag();
        offered.is_tag_evaluated
            && self.inherited_tags.contains(&store_tag)
            && !producers.contains(derive_list_id(store_tag, &offered.admitted.device))
    }

    /// Returns whether `offered` has to wait for the list of its store, for which it asks once.
    pub fn await_list(&mut self, source: Source, offered: &OfferedWrite, producers: &ProducerTable) -> bool {
        let (Source::Device(connection), true) = (source, self.lacks_list(offered, producers)) else { return false };
        let query = (connection, offered.admitted.write.id.producer.get_store_tag());
        self.pending_queries.extend(self.sent_queries.insert(query).then_some(query));
        true
    }

    /// Returns the write that logs `list`, unless the server has not asked for it.
    pub fn record_answer(
        &mut self,
        connection: ConnectionId,
        device: &str,
        list: &UntaggedProducers,
    ) -> Option<AdmittedWrite> {
        let id = derive_list_id(list.store_tag, device);
        (self.sent_queries.contains(&(connection, list.store_tag)) && self.queued_lists.insert(id)).then(|| {
            let value = serde_json::to_vec(list).expect("JSON supports every field");
            create_record_write(
                id,
                Change::new(UntaggedProducers::create_key(list.store_tag, device), Operation::Put, value),
            )
        })
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.sent_queries.retain(|&(other, _)| other != connection);
    }
}

fn derive_list_id(store_tag: [u8; 3], device: &str) -> WriteId {
    WriteId { producer: derive_producer(&UntaggedProducers::create_key(store_tag, device).id), sequence: 1 }
}
