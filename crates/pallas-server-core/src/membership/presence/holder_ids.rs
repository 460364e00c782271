//! A damaged store becomes a new member, but keeps the holder id under which manifests list its fragments (rule I2).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_wire::ids::Member;
use pallas_wire::stripe::HolderId;

use super::Presence;

impl Presence {
    pub fn get_holder_id(&self, member: Member) -> HolderId {
        self.holder_ids.get(&member).copied().unwrap_or_else(|| member.into())
    }

    /// Returns the member that has the id `holder` and its name, if it is online.
    pub fn find_online_holder(&self, holder: HolderId) -> Option<(Member, Arc<str>)> {
        self.get_device(holder).filter(|device| device.is_online()).map(|device| (device.member, device.name.clone()))
    }

    /// Adopts the transfers of an earlier server. They permute the ids of one device key, so those of a key are adopted
    /// together, and only if this server has assigned none of these ids.
    pub(super) fn restore_holder_ids(&mut self, stored: &BTreeMap<Member, HolderId>) {
        let is_known =
            |member: &&Member| self.holder_ids.contains_key(member) || self.devices.contains_key(&(**member).into());
        let known_keys = BTreeSet::from_iter(stored.keys().filter(is_known).map(|member| member.device_key));
        self.holder_ids.extend(stored.iter().filter(|(member, _)| !known_keys.contains(&member.device_key)));
    }

    /// Gives `member` the holder id of `original`. The member that had it gets the other id, so no two ever share one.
    /// Both must be offline.
    pub fn transfer_holder_id(&mut self, original: Member, member: Member) {
        let (holder, other_holder) = (HolderId::from(original), self.get_holder_id(member));
        let previous = self.holder_ids.iter().find(|(_, id)| **id == holder).map_or(original, |(owner, _)| *owner);
        self.holder_ids.extend([(previous, other_holder), (member, holder)]);
        let records = [(other_holder, self.devices.remove(&holder)), (holder, self.devices.remove(&other_holder))];
        self.devices.extend(records.into_iter().filter_map(|(id, record)| Some((id, record?))));
    }
}
