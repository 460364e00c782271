//! The marks of absent devices that attendance cannot tell: revoked, admitted again, or given up by a recovery order.

use std::collections::BTreeSet;

use pallas_codec::signing::PublicKey;
use pallas_wire::ids::Member;
use serde::{Deserialize, Serialize};

use super::Presence;

/// The marks that the next epoch cannot derive from the register.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DeviceMarks {
    /// The members with a revoked key that have since connected with a valid credential.
    readmitted: BTreeSet<Member>,
    lost: BTreeSet<Member>,
}

impl Presence {
    /// Marks the offline devices with one of `keys` as revoked, also those whose records are restored later.
    pub fn set_revoked_keys(&mut self, keys: BTreeSet<PublicKey>) {
        self.revoked_keys = keys;
        self.mark_revoked_devices();
    }

    pub(super) fn mark_revoked_devices(&mut self) {
        for device in self.devices.values_mut().filter(|device| self.revoked_keys.contains(&device.member.device_key)) {
            let session = &mut device.session;
            session.is_readmitted |= session.is_online && !session.is_revoked;
            session.is_revoked |= !session.is_readmitted;
        }
    }

    /// Clears the revocation of `member`. The caller must then verify the credential of its new connection.
    pub fn clear_revocation(&mut self, member: Member) {
        let Some(device) = self.devices.get_mut(&self.get_holder_id(member)) else { return };
        device.session.is_revoked = false;
        if self.revoked_keys.contains(&member.device_key) && !std::mem::replace(&mut device.session.is_readmitted, true)
        {
            self.snapshot_slot = None;
        }
    }

    pub fn mark_offline_devices_lost(&mut self) {
        self.devices.values_mut().for_each(|device| device.session.is_marked_lost = !device.is_online());
    }

    pub(super) fn list_marks(&self) -> DeviceMarks {
        let mut marks = DeviceMarks::default();
        for device in self.devices.values() {
            marks.readmitted.extend(device.session.is_readmitted.then_some(device.member));
            marks.lost.extend(device.session.is_marked_lost.then_some(device.member));
        }
        marks
    }

    pub(super) fn restore_marks(&mut self, marks: &DeviceMarks) {
        for device in self.devices.values_mut().filter(|device| !device.session.sleep.has_connected) {
            device.session.is_marked_lost |= marks.lost.contains(&device.member);
            if marks.readmitted.contains(&device.member) {
                (device.session.is_readmitted, device.session.is_revoked) = (true, false);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pallas_wire::compatibility::FormatLevel;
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

        second.restore_page(&first.encode_changed_page(FormatLevel::V0_4).unwrap()).unwrap();

        assert_eq!(
            members.map(|member| second.is_lost(second.get_device(member.into()).unwrap())),
            [false, true, true]
        );
    }
}
