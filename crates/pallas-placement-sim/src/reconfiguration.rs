//! Saves writes, and replaces the voters and the ensemble of a site. The production code selects the members.

use pallas_codec::entry::WritePosition;
use pallas_server_core::archive::Archive;
use pallas_server_core::membership::selection::{SetSelector, is_seal_urgent};
use pallas_wire::ids::{LogPoint, Member};
use pallas_wire::quorum::Ensemble;
use pallas_wire::register::Extent;

use crate::attendance::{DAY, MINUTE, Seconds};
use crate::site::{Event, Site, VOTER_ROUND_DURATION};

/// Write availability is measured while at least this many devices are online.
const MIN_MEASURED_DEVICE_COUNT: usize = 9;

/// A nomination with an absent member fails after one ping timeout, and all devices are tested in another.
const NOMINATION_TIMEOUT: Seconds = 2;

const DAILY_PHOTO_BYTES: u64 = 200_000;

impl Site {
    /// A server evaluates its sets several times a second. Their inputs change only at these times.
    pub fn schedule_reconfiguration(&mut self) {
        self.schedule_event(1, Event::Reconfiguration);
        self.schedule_event(MINUTE + 1, Event::Reconfiguration);
    }

    pub fn reconfigure_sets(&mut self) {
        let voters: Vec<Member> = self.register.value.membership.iter_voters().collect();
        if !voters.is_empty() && !self.has_voter_quorum() {
            return;
        }
        for index in 0..self.devices.len() {
            if self.devices[index].awake_until > self.get_time() + VOTER_ROUND_DURATION {
                self.keep_awake(index, VOTER_ROUND_DURATION);
            }
        }
        self.commit_proposed_root();
        if let Some(ensemble) = self.select_ensemble()
            && self.ping_nominees(&ensemble.members)
        {
            self.replace_ensemble(ensemble);
        }
        let selector =
            SetSelector { presence: &mut self.presence, costs: &self.link.costs, now: self.now, has_statistics: true };
        if let Some(voters) = selector.select_voters(&voters, self.config.max_voter_count, &mut self.selection_rng)
            && self.ping_nominees(&voters)
        {
            self.register.value.membership.voter_sets = vec![voters.iter().map(|&voter| (voter, "".into())).collect()];
            self.archive.set_register_value(&self.register.value);
        }
    }

    fn select_ensemble(&mut self) -> Option<Ensemble> {
        let (members, max_size) =
            (self.register.get_ensemble().map_or(&[][..], AsRef::as_ref), self.config.max_ensemble_size);
        let mut selector =
            SetSelector { presence: &mut self.presence, costs: &self.link.costs, now: self.now, has_statistics: true };
        selector.select_ensemble(members, self.register.saved.batch, max_size, &mut self.selection_rng)
    }

    pub fn commit_proposed_root(&mut self) {
        if self.has_voter_quorum()
            && let Some(root) = self.register.proposed_root.take()
        {
            self.register.value.set_archive(root);
            self.archive.set_register_value(&self.register.value);
            self.call_archive(Archive::on_committed);
        }
    }

    pub fn seal_writes(&mut self) {
        if self.can_save_writes() {
            self.save_writes();
        }
        self.call_archive(Archive::request_seal);
    }

    pub fn save_batch(&mut self, raw_bytes: u64) {
        let saved = &mut self.register.saved;
        *saved = LogPoint { batch: saved.batch.next(), write: WritePosition(saved.write.0 + raw_bytes), ..*saved };
        self.archive.on_saved(self.now, &mut self.presence, &mut self.link, *saved, raw_bytes);
        self.register.saved_at = self.get_time();
    }

    /// Accounts for the time since the last call, in which no device came or left and no set changed.
    pub fn record_write_availability(&mut self) {
        let elapsed = self.get_time() - self.register.measured_at;
        self.register.measured_at += elapsed;
        if elapsed > 0 && self.online_count >= MIN_MEASURED_DEVICE_COUNT {
            self.register.measured_seconds += elapsed;
            self.register.stalled_seconds += if self.can_save_writes() { 0 } else { elapsed };
        }
    }

    /// Saves everything that was written since the last batch.
    fn save_writes(&mut self) {
        let [previous_count, count] =
            [self.register.saved_at, self.get_time()].map(|time| time * self.daily_photo_count / DAY);
        let position = WritePosition(self.register.saved.write.0 + 1);
        self.workspace.add_attachments(position, (previous_count..count).map(|_| DAILY_PHOTO_BYTES));
        self.save_batch(1 + (self.get_time() - self.register.saved_at) * self.register.raw_bytes_per_second);
    }

    fn replace_ensemble(&mut self, ensemble: Ensemble) {
        self.save_writes();
        // The closed extent is needed until its seal, which a server starts at once only if the margin is gone.
        let mut extents = self.register.value.extents.iter();
        let is_urgent = extents.any(|extent| is_seal_urgent(&extent.ensemble, |member| self.is_online(member)));
        self.schedule_event(if is_urgent { 1 } else { MINUTE }, Event::Seal);
        let (saved, id) = (self.register.saved, Default::default());
        let extent = Extent { id, ensemble, member_names: Vec::new(), start: saved.batch.next(), end: None };
        self.register.value.open_extent(saved, extent);
        self.archive.set_register_value(&self.register.value);
    }

    /// Returns whether all `nominees` answer that the server counts as online.
    fn ping_nominees(&mut self, nominees: &[Member]) -> bool {
        let have_answered = nominees
            .iter()
            .all(|member| self.is_online(member) || !self.devices[self.indexes_by_member[member]].is_connected);
        for index in (0..self.devices.len()).filter(|_| !have_answered) {
            if self.devices[index].is_connected && !self.devices[index].is_online {
                self.schedule_event(NOMINATION_TIMEOUT, Event::ConnectionTimeout(index));
            }
        }
        have_answered
    }

    pub fn has_voter_quorum(&self) -> bool {
        self.register.value.membership.has_quorum(|voter| self.is_online(voter))
    }

    fn compute_ensemble_margin(&self) -> isize {
        self.register.get_ensemble().map_or(-1, |ensemble| {
            let online_count = ensemble.members.iter().filter(|member| self.is_online(member)).count();
            online_count as isize - ensemble.write_quorum as isize
        })
    }

    fn can_save_writes(&self) -> bool {
        self.has_voter_quorum() && self.compute_ensemble_margin() >= 0
    }
}
