//! The marks of absent devices that attendance cannot tell: revoked, with a new credential, or given up by a recovery order.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::signing::PublicKey;
use pallas_wire::identity::Peer;
use pallas_wire::ids::Member;
use serde::{Deserialize, Serialize};

use super::{DeviceRecord, Presence};

/// The keys whose revocation blocks a credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CredentialKeys {
    key: PublicKey,
    invitation: Option<PublicKey>,
}

impl DeviceRecord {
    /// Returns the key of the last valid credential with which the device has connected.
    pub fn get_credential_key(&self) -> PublicKey {
        self.later_credential.map_or(self.member.device_key, |credential| credential.key)
    }

    /// Returns whether the store has not connected in this epoch, and is neither replaced nor revoked.
    pub fn is_awaited(&self) -> bool {
        !self.session.sleep.has_connected && !self.is_excluded()
    }

    /// Returns whether `other` is another store of this device. A wiped store takes its member key from its credential.
    pub(super) fn shares_credential(&self, other: &Self) -> bool {
        self.member.store_id != other.member.store_id && self.get_credential_key() == other.get_credential_key()
    }

    fn has_revoked_credential(&self, revoked_keys: &BTreeSet<PublicKey>) -> bool {
        let invitation = self.later_credential.and_then(|credential| credential.invitation);
        invitation.into_iter().chain([self.get_credential_key()]).any(|key| revoked_keys.contains(&key))
    }
}

/// The marks that the next epoch cannot derive from the register.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DeviceMarks {
    /// The members whose last valid credential is not that of their member key.
    later_credentials: BTreeMap<Member, CredentialKeys>,
    lost: BTreeSet<Member>,
}

impl Presence {
    /// Marks the offline devices with one of `keys` as revoked, also those whose records are restored later.
    pub fn set_revoked_keys(&mut self, keys: BTreeSet<PublicKey>) {
        self.revoked_keys = keys;
        self.mark_revoked_devices();
    }

    pub(super) fn mark_revoked_devices(&mut self) {
        for device in self.devices.values_mut().filter(|device| !device.is_online()) {
            device.session.is_revoked |= device.has_revoked_credential(&self.revoked_keys);
        }
    }

    /// Clears the revocation of `member`. The caller must then verify the credential of its new connection.
    pub fn clear_revocation(&mut self, member: Member) {
        self.devices.entry(self.get_holder_id(member)).and_modify(|device| device.session.is_revoked = false);
    }

    /// Records that `member` is connected with the valid credential of `peer`.
    pub fn record_credential(&mut self, member: Member, peer: &Peer) {
        let Some(device) = self.devices.get_mut(&self.get_holder_id(member)) else { return };
        device.name = peer.name.clone();
        let credential =
            (peer.key != member.device_key).then_some(CredentialKeys { key: peer.key, invitation: peer.invitation });
        if std::mem::replace(&mut device.later_credential, credential) != credential {
            self.snapshot_slot = None;
        }
    }

    /// Returns whether there is a store with `member_key`, and each has last connected under another key.
    pub fn has_replaced_credential(&self, member_key: PublicKey) -> bool {
        let mut stores = self.devices.values().filter(|device| device.member.device_key == member_key).peekable();
        stores.peek().is_some() && stores.all(|device| device.later_credential.is_some())
    }

    /// Marks the stores that last had the credential with which `member` has just connected as replaced (rule I2).
    pub fn replace_earlier_stores(&mut self, member: Member) {
        let current = self.get_device(self.get_holder_id(member)).filter(|device| !device.is_replaced).cloned();
        let Some(current) = current else { return };
        self.devices.values_mut().for_each(|device| device.is_replaced |= device.shares_credential(&current));
    }

    pub fn mark_offline_devices_lost(&mut self) {
        self.devices.values_mut().for_each(|device| device.session.is_marked_lost = !device.is_online());
    }

    pub(super) fn list_marks(&self) -> DeviceMarks {
        let mut marks = DeviceMarks::default();
        for device in self.devices.values() {
            marks.later_credentials.extend(device.later_credential.map(|credential| (device.member, credential)));
            marks.lost.extend(device.session.is_marked_lost.then_some(device.member));
        }
        marks
    }

    pub(super) fn restore_marks(&mut self, marks: &DeviceMarks) {
        for device in self.devices.values_mut().filter(|device| !device.session.sleep.has_connected) {
            device.session.is_marked_lost |= marks.lost.contains(&device.member);
            if let Some(&credential) = marks.later_credentials.get(&device.member) {
                device.later_credential = Some(credential);
                device.session.is_revoked = device.has_revoked_credential(&self.revoked_keys);
            }
        }
        let online = self.devices.values().filter(|device| device.is_eligible());
        let store_ids = BTreeMap::from_iter(online.map(|device| (device.get_credential_key(), device.member.store_id)));
        for device in self.devices.values_mut().filter(|device| !device.session.sleep.has_connected) {
            let store_id = store_ids.get(&device.get_credential_key());
            device.is_replaced |= store_id.is_some_and(|&store_id| store_id != device.member.store_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pallas_wire::identity::Role;
    use pallas_wire::time::Instant;

    use super::super::tests::create_member;
    use super::*;

    #[test]
    fn a_revoked_device_stays_ineligible_when_it_answers_after_a_timeout() {
        let (now, member) = (Instant::default(), create_member(0));
        let mut presence = Presence::new(Duration::from_secs(3600));
        presence.set_online(now, member, "device".into());
        presence.record_revocation(member.into());

        presence.set_offline(now, member.into());
        presence.set_online(now, member, "device".into());

        assert_eq!(presence.count_eligible_devices(), 0);
    }

    #[test]
    fn the_next_server_knows_which_absent_devices_are_readmitted_or_given_up() {
        let (now, members @ [readmitted, revoked, _]) = (Instant::default(), [0, 1, 2].map(create_member));
        let [mut first, mut second] = [(); 2].map(|()| Presence::new(Duration::from_secs(3600)));
        let visit_site = |presence: &mut Presence, member: Member| {
            presence.set_online(now, member, "device".into());
            presence.set_offline(now, member.into());
        };
        members.into_iter().for_each(|member| visit_site(&mut first, member));
        for presence in [&mut first, &mut second] {
            presence.set_revoked_keys([readmitted.device_key, revoked.device_key].into());
        }
        first.mark_offline_devices_lost();
        visit_site(&mut first, readmitted);
        first.clear_revocation(readmitted);
        first.record_credential(readmitted, &Peer::new(PublicKey([99; 32]), "device", Role::Device));

        second.restore_page(&first.encode_changed_page().unwrap()).unwrap();

        assert_eq!(
            members.map(|member| second.is_lost(second.get_device(member.into()).unwrap())),
            [false, true, true]
        );
    }
}
