//! Binds each producer to the member that first offers one of its envelopes in this epoch (rule W1).
//!
//! Every device sees write ids in the changes. One that offered a write under another's next id would have that device's
//! write taken for a duplicate.

use std::collections::HashMap;

use pallas_codec::entry::ProducerId;
use pallas_codec::signing::PublicKey;
use pallas_wire::envelope::OutboxId;

#[derive(Debug, Default)]
pub struct ProducerOwners(HashMap<ProducerId, (PublicKey, OutboxId)>);

impl ProducerOwners {
    /// Returns whether the member with `member_key` may write under `producer`. A store that has adopted another key
    /// (rule I2) proves its ownership with `outbox_id`. A write without one binds no producer.
    pub fn claim_producer(&mut self, producer: ProducerId, member_key: PublicKey, outbox_id: Option<OutboxId>) -> bool {
        match self.0.get(&producer) {
            Some(&(owner_key, owner_outbox_id)) => owner_key == member_key || Some(owner_outbox_id) == outbox_id,
            None => {
                self.0.extend(outbox_id.map(|outbox_id| (producer, (member_key, outbox_id))));
                true
            }
        }
    }
}
