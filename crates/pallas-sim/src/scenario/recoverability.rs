//! Decides from the true contents of the stores whether a set of devices suffices for a rebuild.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::WriteId;
use pallas_wire::ids::Member;
use pallas_wire::register::RegisterValue;
use pallas_wire::stripe::{HolderId, Stripe};

use crate::checks::{History, Monitor, has_voter_quorum};
use crate::world::DeviceNode;

/// The smallest ensemble.
const MIN_WRITABLE_DEVICE_COUNT: usize = 5;

pub(super) struct Recoverability<'a> {
    pub devices: &'a [DeviceNode],
    pub monitor: &'a Monitor,
    pub history: &'a History,
}

impl<'a> Recoverability<'a> {
    pub(super) fn list_surviving_devices(&self) -> Vec<usize> {
        (0..self.devices.len()).filter(|&index| !self.devices[index].is_destroyed).collect()
    }

    /// Returns whether an empty spare must succeed with `devices` alone, whichever value it adopts.
    pub(super) fn can_rebuild(&self, devices: &[usize]) -> bool {
        let members: BTreeSet<Member> = devices.iter().map(|&index| self.devices[index].member).collect();
        let is_present = |member: &Member| members.contains(member);
        self.monitor.register.get_committed_value().is_some()
            && self.can_form_ensemble(devices)
            && self.monitor.register.iter_adoptable_values().all(|value| {
                has_voter_quorum(&value.membership, is_present)
                    && value.extents.iter().all(|extent| {
                        self.monitor.tail.can_recover(extent, is_present)
                            && self.can_decode_stripes(self.monitor.tail.iter_content_stripes(extent), devices)
                    })
                    && self.can_restore_archive(value, devices)
                    && self.can_decode_stripes(self.history.iter_unsealed_content(value), devices)
            })
    }

    pub(super) fn find_newest_value(&self, devices: &[usize]) -> Option<&'a RegisterValue> {
        let values = devices.iter().filter_map(|&index| self.devices[index].machine()?.acceptor().accepted_value());
        values.max_by_key(|value| value.version())
    }

    /// Returns the newest value on `devices`, if a forced recovery from it must succeed.
    pub(super) fn find_forced_base(&self, devices: &[usize]) -> Option<RegisterValue> {
        let newest = self.find_newest_value(devices)?;
        (self.can_form_ensemble(devices) && self.can_restore_archive(newest, devices)).then(|| newest.clone())
    }

    /// Lists the writes that `devices` can supply of `value`, which belongs to another branch.
    pub(super) fn list_salvageable_writes(&self, value: &RegisterValue, devices: &[usize]) -> Vec<WriteId> {
        let is_present = |member: &Member| devices.iter().any(|&index| self.devices[index].member == *member);
        let mut write_ids = self.history.list_writes(value.version().epoch.branch(), value.archive.sealed.write);
        write_ids.truncate(if self.can_restore_archive(value, devices) { usize::MAX } else { 0 });
        let has_content = |&write_id: &WriteId| {
            let stripe = self.history.uploads.named_stripes.get(&(value.version().epoch.branch(), write_id));
            self.can_decode_stripes(stripe.into_iter().map(|stripe| &**stripe), devices)
        };
        let unsealed =
            value.extents.iter().flat_map(|extent| self.monitor.tail.list_decodable_writes(extent, is_present));
        write_ids.extend(unsealed.filter(has_content));
        // A batch that was never saved may have been cut.
        write_ids.retain(|&write_id| self.history.is_logged(value.version().epoch.branch(), write_id));
        write_ids
    }

    pub(super) fn can_form_ensemble(&self, devices: &[usize]) -> bool {
        let eligible = devices.iter().map(|&index| &self.devices[index]).filter(|node| !node.is_revoked);
        BTreeSet::from_iter(eligible.map(|node| node.member.device_key)).len() >= MIN_WRITABLE_DEVICE_COUNT
    }

    fn can_restore_archive(&self, value: &RegisterValue, devices: &[usize]) -> bool {
        self.can_decode_stripes(self.monitor.archive.iter_required_stripes(value), devices)
    }

    /// A server talks to either one of two clones, so a fragment counts only if both have it.
    fn can_decode_stripes<'b>(&self, mut stripes: impl Iterator<Item = &'b Stripe>, devices: &[usize]) -> bool {
        let mut stores = BTreeMap::<HolderId, Vec<_>>::new();
        for node in devices.iter().map(|&index| &self.devices[index]) {
            stores.entry(node.get_holder_id()).or_default().push(&node.storage);
        }
        stripes.all(|stripe| {
            let available = stripe.locations.iter().filter(|location| {
                let id = stripe.get_fragment_id(location.index);
                stores.get(&location.holder).is_some_and(|copies| copies.iter().all(|storage| storage.has_fragment(id)))
            });
            available.take(stripe.data_count.into()).count() == usize::from(stripe.data_count)
        })
    }
}
