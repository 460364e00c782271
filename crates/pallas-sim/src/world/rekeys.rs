//! Headquarters' rekeys, and the check that no later batch has an earlier key (rules K1 to K4).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::rekey::{RekeyOrder, RekeyOrders};
use pallas_codec::signing::SigningKey;
use pallas_server_core::{EncryptedBatch, ServerState};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::identity::Site;
use pallas_wire::ids::{BranchId, Epoch};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::World;
use crate::environment::Situation;
use crate::settings::{INITIAL_KEY, Settings};
use crate::violation::Check;

const MAX_REKEY_COUNT: usize = 3;

pub(crate) struct RekeyPlan {
    rng: ChaCha8Rng,
    /// The times of the remaining rekeys.
    times: Vec<Duration>,
    /// For each branch, the number of the oldest order whose key its batches may have, from the given epoch on.
    required_orders: BTreeMap<BranchId, (Epoch, usize)>,
    /// The keys of all signed orders, oldest first.
    key_ids: Vec<KeyId>,
}

impl RekeyPlan {
    pub fn generate(seed: u64, settings: &Settings) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(3);
        let count = if settings.has_rekeys { rng.random_range(1..=MAX_REKEY_COUNT) } else { 0 };
        // Some follow the faults, and so may meet the flood.
        let times = (0..count).map(|_| settings.fault_duration.mul_f64(rng.random_range(0.0..1.3))).collect();
        Self { rng, times, required_orders: BTreeMap::new(), key_ids: Vec::new() }
    }

    fn get_order_number(&self, id: KeyId) -> usize {
        self.key_ids.iter().position(|&known| known == id).map_or(0, |index| index + 1)
    }
}

pub(crate) fn create_keyring(site: &Site, signing_key: &SigningKey) -> Keyring {
    Keyring::for_holder(INITIAL_KEY, site.create_key_holder(signing_key), &[])
}

impl World {
    /// Follows the revocation of a server with a rekey, if the seed has any.
    pub(super) fn request_rekey(&mut self) {
        self.rekey_plan.times.extend(self.environment.settings.has_rekeys.then_some(self.environment.now));
    }

    pub(super) fn run_due_rekeys(&mut self) {
        for process in self.servers.iter().flat_map(|node| &node.process) {
            let plan = &mut self.rekey_plan;
            let Some(index) = plan.key_ids.iter().rposition(|&id| process.machine.has_committed_key(id)) else {
                continue;
            };
            let epoch = process.machine.archive().epoch();
            let required = plan.required_orders.entry(epoch.branch()).or_default();
            if index + 1 > required.1 {
                *required = (epoch, index + 1);
            }
        }
        let has_epoch = |state| matches!(state, Some(ServerState::Serving | ServerState::Restoring));
        let server = self.servers.iter().position(|node| !node.is_revoked && has_epoch(node.get_state()));
        let due_index = self.rekey_plan.times.iter().position(|&time| time <= self.environment.now);
        if let (Some(server), Some(due_index)) = (server, due_index) {
            self.rekey_plan.times.swap_remove(due_index);
            self.rekey_site(server);
        }
    }

    /// The server may die before it has committed the order, which then reaches the site only in a later one.
    fn rekey_site(&mut self, server: usize) {
        let (keyring, plan) = (&self.environment.keyring, &mut self.rekey_plan);
        let recipients = self.servers.iter().filter(|node| !node.is_revoked).map(|node| &node.credential.peer);
        let recipients = recipients.map(|peer| (peer.key, peer.name.to_string()));
        let fleet = self.site.create_key_holder(&self.fleet_key);
        let order = RekeyOrder::sign(&fleet, recipients, &keyring.list_later_keys(), &mut plan.rng);
        let order = order.expect("the recipients have valid keys");
        keyring.open_orders(&RekeyOrders::from_iter([order.clone()]));
        plan.key_ids.push(order.key_id());
        self.environment.print_trace(format_args!("s{server} gets the rekey order of key {}", order.key_id()));
        let machine = &mut self.servers[server].process.as_mut().expect("the server has an epoch").machine;
        machine.apply_rekey_order(order).expect("a server with an epoch accepts the order");
    }

    /// Returns the orders that travel in the recovery order of `branch`.
    pub fn carry_rekey_orders(&mut self, branch: BranchId) -> RekeyOrders {
        self.rekey_plan.required_orders.insert(branch, (Epoch::default(), self.rekey_plan.key_ids.len()));
        self.environment.keyring.get_orders()
    }

    /// Requires that a new batch of the server at `index` has no key from before a rekey that its branch has completed.
    pub(super) fn check_batch_key(&mut self, index: usize, ciphertext: &Bytes) {
        let Some(process) = self.servers[index].process.as_ref().filter(|_| self.environment.settings.has_rekeys)
        else {
            return;
        };
        let batch =
            EncryptedBatch::decrypt(&self.environment.keyring, ciphertext.clone()).expect("a new batch decodes");
        let epoch = batch.batch.epoch;
        let required = self.rekey_plan.required_orders.get(&epoch.branch()).filter(|required| required.0 <= epoch);
        let archive = process.machine.archive();
        let Some(&(_, required_number)) = required.filter(|_| archive.epoch() == epoch) else { return };
        let number = self.rekey_plan.get_order_number(KeyId::from_ciphertext(ciphertext));
        let is_valid =
            if archive.get_format_level() < FormatLevel::V0_5 { number == 0 } else { number >= required_number };
        if number > 0 {
            self.environment.record_situation(Situation::BatchUnderLaterKey);
        }
        let description = format_args!("s{index} encrypts under the key of order {number}, expected {required_number}");
        self.environment.require(Check::Rule("K3"), is_valid, description);
    }
}
