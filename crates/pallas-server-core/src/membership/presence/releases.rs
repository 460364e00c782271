//! Which devices may vote at the site's format level (rule U2).

use std::collections::BTreeSet;

use pallas_wire::compatibility::{FormatLevel, Release};
use pallas_wire::ids::Member;

use super::{DeviceRecord, Presence};

impl Presence {
    /// The first page of a new level has the devices' releases.
    pub fn set_format_level(&mut self, level: FormatLevel) {
        let previous_level = std::mem::replace(&mut self.format_level, level);
        if previous_level != FormatLevel::UNSET && previous_level < level {
            self.invalidate_snapshot();
        }
    }

    pub fn record_release(&mut self, member: Member, release: Release) {
        let Some(device) = self.devices.get_mut(&self.get_holder_id(member)) else { return };
        if device.release.replace(release) != Some(release) && self.format_level >= FormatLevel::V0_5 {
            self.invalidate_snapshot();
        }
    }

    /// Returns whether `device` may join the voters or the ensemble.
    pub fn can_vote(&self, device: &DeviceRecord) -> bool {
        device.release.unwrap_or(Release::OLDEST_SUPPORTED).can_vote_at_level(self.member_format_level)
    }

    /// Returns whether `member` is known to run a release that may vote at `level`.
    pub fn supports_level(&self, member: Member, level: FormatLevel) -> bool {
        self.find_release(member).unwrap_or(Release::OLDEST_SUPPORTED).can_vote_at_level(level)
    }

    pub fn find_release(&self, member: Member) -> Option<Release> {
        self.get_device(self.get_holder_id(member))?.release
    }

    pub fn iter_releases(&self) -> impl Iterator<Item = Release> {
        self.devices.values().filter_map(|device| device.release)
    }

    /// Counts the eligible devices that may vote at `level`.
    pub fn count_devices_for_level(&self, level: FormatLevel) -> usize {
        let eligible = self.devices.values().filter(|device| device.is_eligible());
        eligible.filter(|device| self.supports_level(device.member, level)).count()
    }

    /// Lists the devices that are not known to run release 0.5, which are few at level 5.
    pub(super) fn list_outdated_members(&self) -> BTreeSet<Member> {
        let outdated = self.devices.values().filter(|device| device.release < Some(Release::V0_5));
        outdated.map(|device| device.member).collect()
    }

    pub(super) fn restore_releases(&mut self, outdated_members: &BTreeSet<Member>) {
        for device in self.devices.values_mut().filter(|device| !outdated_members.contains(&device.member)) {
            device.release.get_or_insert(Release::V0_5);
        }
    }
}
