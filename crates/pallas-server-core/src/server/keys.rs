//! The rekey orders that a server learns of, and what it does while it lacks a key (rules K2 to K4).

use std::collections::BTreeMap;
use std::sync::Arc;

use pallas_codec::keyring::KeyId;
use pallas_codec::rekey::{RekeyOrder, RekeyOrders};
use pallas_wire::identity::RevocationList;
use pallas_wire::register::Membership;
use pallas_wire::status::keys::{KeyHolderStatus, KeyStatus};

use super::{AdministrationError, Server};
use crate::membership::presence::ServerRecord;
use crate::succession::election::Election;

impl Server {
    /// Lets later servers name this one, if it is revoked or misses a rekey.
    pub fn set_name(&mut self, name: &str) {
        self.name = Some(name.into());
    }

    /// Lets the server sign the proofs with which devices connect to each other (rule P2).
    pub fn set_chain(&mut self, chain: Vec<pallas_wire::identity::Certificate>) {
        self.context.chain = chain;
    }

    /// The status shows the order's key once the register holds it. Without an epoch, only a server that lacks a key
    /// accepts an order, and commits it when it serves.
    pub fn apply_rekey_order(&mut self, order: RekeyOrder) -> Result<(), AdministrationError> {
        let keyring = &self.context.config.keyring;
        keyring.check_order(&order)?;
        let (known, was_key_missing) = (keyring.get_orders(), keyring.find_missing_key().is_some());
        if self.leadership.is_none() && !was_key_missing {
            return Err(AdministrationError::NoEpoch);
        }
        if known.covers_key(order.key_id()) {
            return Ok(());
        }
        // Otherwise a later spare of that directory would lack a key, and an earlier order might stay the newest.
        let omitted = Vec::from_iter(known.iter().filter(|other| !order.covers_key(other.key_id())).cloned());
        if !omitted.is_empty() {
            return Err(AdministrationError::OmittedRekeyOrders(omitted));
        }
        let is_revoked = |key| self.iter_revocation_lists().any(|list| list.contains(key));
        if let Some((key, name)) = order.iter_recipients().find(|&(key, _)| is_revoked(key)) {
            return Err(AdministrationError::RevokedRecipient { name: name.to_owned(), key });
        }
        keyring.open_orders(&RekeyOrders::from_iter([order]));
        if was_key_missing {
            self.election = Election::start_pre_vote(self.context.now, &mut self.discovery, false);
        }
        self.propose_rekey_orders();
        Ok(())
    }

    /// Returns whether this server's epoch has committed a value with the key `id`.
    pub fn has_committed_key(&self, id: KeyId) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| {
            let membership = &leadership.value().membership;
            membership.version.epoch == leadership.epoch() && membership.revocations.rekey_orders().covers_key(id)
        })
    }

    fn iter_revocation_lists(&self) -> impl Iterator<Item = &RevocationList> {
        let values = self.discovery.branch_values.values().map(|value| &value.membership);
        let memberships = values.chain(self.discovery.membership.as_deref());
        let pending = self.leadership.as_ref().map(|leadership| leadership.get_newest_revocations());
        memberships.map(|membership| &membership.revocations).chain(pending)
    }

    /// Opens the orders of every value and membership that this server has seen, and returns whether it has all keys.
    pub(super) fn open_rekey_orders(&self) -> bool {
        let keyring = &self.context.config.keyring;
        self.iter_revocation_lists().for_each(|list| keyring.open_orders(list.rekey_orders()));
        keyring.find_missing_key().is_none()
    }

    /// Has the leadership commit the orders that its value lacks, such as those of a disk or of a rolled-back value.
    pub(super) fn propose_rekey_orders(&mut self) {
        let mut list = RevocationList::default();
        list.merge_rekey_orders(&self.context.config.keyring.get_orders());
        self.update_leadership(|leadership, context| leadership.merge_revocations(context, &list));
    }

    pub(super) fn record_own_keys(&mut self) {
        let (Some(name), Some(_), config) = (&self.name, &self.leadership, &self.context.config) else { return };
        let key_ids = config.keyring.list_later_keys().iter().map(KeyId::from_key).collect();
        self.context
            .presence
            .record_server(config.signing_key.public_key(), ServerRecord { name: name.clone(), key_ids });
    }

    pub(super) fn get_key_status(&self, membership: Option<&Membership>) -> KeyStatus {
        let missing_key = self.context.config.keyring.find_missing_key().map(|id| id.to_string());
        let Some(membership) = membership else { return KeyStatus { missing_key, ..KeyStatus::default() } };
        let (current_id, newest) = (membership.get_key_id(), membership.revocations.rekey_orders().get_newest());
        let current = newest.filter(|order| order.key_id() == current_id);
        let mut holders = BTreeMap::<_, (Arc<str>, bool)>::new();
        for (key, ServerRecord { name, key_ids }) in self.context.presence.servers() {
            holders.insert(*key, (name.clone(), current.is_none() || key_ids.contains(&current_id)));
        }
        holders.extend(
            newest.iter().flat_map(|order| order.iter_recipients()).map(|(key, name)| (key, (name.into(), true))),
        );
        let mut unlisted_servers = Vec::new();
        if let (Some(leadership), Some(_)) = (&self.leadership, current) {
            unlisted_servers = leadership.list_idle_servers(&self.context);
            unlisted_servers.retain(|name| holders.values().all(|(listed, _)| listed != name));
        }
        let holders = holders.into_iter().map(|(key, (name, has_current_key))| KeyHolderStatus {
            name,
            key: key.to_string(),
            has_current_key,
            is_revoked: membership.revocations.contains(key),
        });
        let progress = self.context.archive.get_rekey_progress();
        KeyStatus {
            current_key: current.map(|order| order.key_id().to_string()),
            pending_key: newest.filter(|_| current.is_none()).map(|order| order.key_id().to_string()),
            missing_key,
            holders: holders.collect(),
            unlisted_servers,
            remaining_bytes: progress.remaining_bytes,
            is_rewrite_complete: progress.is_complete,
        }
    }
}
