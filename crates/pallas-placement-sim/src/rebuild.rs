//! How long a spare would wait for devices. It counts only the fragments that the devices really have.

use pallas_wire::ids::Member;
use pallas_wire::quorum::{FAULT_BOUND, get_voter_quorum};

use crate::attendance::Seconds;
use crate::site::Site;

/// The wait for a device that does not return.
pub const NEVER: Seconds = Seconds::MAX;

/// The time until enough devices of each kind have been online. A spare collects from them as they pass.
#[derive(Clone, Copy, Debug)]
pub struct RebuildWait {
    pub voters: Seconds,
    pub tail: Seconds,
    pub stripes: Seconds,
}

impl RebuildWait {
    pub fn get_total(&self) -> Seconds {
        self.voters.max(self.tail).max(self.stripes)
    }
}

impl Site {
    /// Returns the time until each device is next online.
    pub fn list_device_waits(&self) -> Vec<Seconds> {
        let time = self.get_time();
        let online_times = self
            .devices
            .iter()
            .map(|device| if device.is_online { Some(time) } else { device.schedule.find_next_online_time(time) });
        online_times.map(|online_time| online_time.map_or(NEVER, |online_time| online_time - time)).collect()
    }

    pub fn compute_rebuild_wait(&self, device_waits: &[Seconds]) -> RebuildWait {
        let get_wait = |member: &Member| device_waits[self.indexes_by_member[member]];
        let voter_sets = self.register.value.membership.voter_sets.iter();
        let voter_waits =
            voter_sets.map(|set| find_kth_smallest(set.keys().map(get_wait), get_voter_quorum(set.len())));
        let extent_waits = self.register.value.extents.iter().map(|extent| {
            // The worst case: only w members hold the last batch, and the absent members are among them.
            let ensemble = &extent.ensemble;
            let answer_count = ensemble.members.len() - ensemble.write_quorum + ensemble.data_count;
            let fence_count = if extent.end.is_none() { FAULT_BOUND } else { 0 };
            find_kth_smallest(ensemble.members.iter().map(get_wait), answer_count + fence_count)
        });
        let stripes = self.archive.manifest().into_iter().flat_map(|manifest| manifest.iter_required_stripes());
        let stripe_waits = stripes.map(|stripe| {
            let sources =
                stripe.locations.iter().map(|location| (self.indexes_by_holder[&location.holder], location.index));
            let is_held =
                |&(device, index): &(usize, u8)| self.devices[device].has_fragment(stripe.get_fragment_id(index));
            let data_count = usize::from(stripe.data_count);
            match sources.clone().filter(|&(device, _)| device_waits[device] == 0).filter(is_held).nth(data_count - 1) {
                Some(_) => 0,
                None => find_kth_smallest(sources.filter(is_held).map(|(device, _)| device_waits[device]), data_count),
            }
        });
        RebuildWait {
            voters: voter_waits.max().unwrap_or(NEVER),
            tail: extent_waits.max().unwrap_or(NEVER),
            stripes: stripe_waits.max().unwrap_or(NEVER),
        }
    }
}

/// `rank` starts at 1. Returns [`NEVER`] if there are fewer `waits`.
fn find_kth_smallest(waits: impl Iterator<Item = Seconds>, rank: usize) -> Seconds {
    let mut waits: Vec<Seconds> = waits.collect();
    if waits.len() < rank { NEVER } else { *waits.select_nth_unstable(rank - 1).1 }
}
