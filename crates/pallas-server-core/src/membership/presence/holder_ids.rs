//! A damaged store becomes a new member, but keeps the holder id under which manifests list its fragments (rule I2).

use pallas_wire::ids::Member;
use pallas_wire::stripe::HolderId;

use super::Presence;

impl Presence {
    pub fn get_holder_id(&self, member: Member) -> HolderId {
        self.holder_ids.get(&member).copied().unwrap_or_else(|| member.into())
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
