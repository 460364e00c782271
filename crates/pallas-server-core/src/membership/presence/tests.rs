use std::ops::Range;

use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_wire::ids::StoreId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::membership::selection::{SetSelector, create_ensemble};

const HOUR_SECONDS: u64 = 3600;

pub(crate) fn create_member(index: usize) -> Member {
    Member { device_key: PublicKey(Hash::compute(&(index as u64).to_le_bytes()).0), store_id: StoreId::default() }
}

fn create_members(indexes: Range<usize>) -> Vec<Member> {
    let mut members: Vec<Member> = indexes.map(create_member).collect();
    members.sort_unstable();
    members
}

struct Observer {
    presence: Presence,
    now: Instant,
}

impl Observer {
    fn start(online: Range<usize>) -> Self {
        let mut observer = Self { presence: Presence::new(Duration::from_secs(HOUR_SECONDS)), now: Instant::default() };
        observer.connect(online);
        observer.advance_seconds(10);
        observer
    }

    fn connect(&mut self, indexes: Range<usize>) {
        indexes.for_each(|index| self.presence.set_online(self.now, create_member(index), "device".into()));
    }

    fn disconnect(&mut self, indexes: Range<usize>) {
        indexes.for_each(|index| self.presence.set_offline(self.now, create_member(index).into()));
    }

    fn advance_seconds(&mut self, seconds: u64) {
        self.now = self.now + Duration::from_secs(seconds);
        self.presence.advance_time(self.now);
    }

    fn record_absence(&mut self, indexes: Range<usize>, hours: u64) {
        self.disconnect(indexes.clone());
        self.advance_seconds(hours * HOUR_SECONDS);
        self.connect(indexes);
    }

    fn select_voters(&mut self, current: &[Member], max_size: usize) -> Option<Vec<Member>> {
        let selector = SetSelector {
            presence: &mut self.presence,
            costs: &Default::default(),
            now: self.now,
            has_statistics: true,
        };
        selector.select_voters(current, max_size, &mut ChaCha8Rng::seed_from_u64(0))
    }
}

#[test]
fn ensembles_satisfy_rule_t2() {
    let list_coding = |size| {
        let ensemble = create_ensemble(create_members(0..size));
        assert!((ensemble.get_min_holder_count()..=size).contains(&ensemble.write_quorum));
        (ensemble.data_count, ensemble.write_quorum)
    };
    assert_eq!([5, 7, 8, 11, 12, 24].map(list_coding), [(1, 5), (1, 5), (2, 6), (2, 7), (4, 9), (4, 16)]);
}

#[test]
fn the_voters_become_the_stable_devices() {
    let mut observer = Observer::start(0..60);
    let voters = observer.select_voters(&create_members(20..27), 51).unwrap();
    assert_eq!(voters.len(), 51);
    observer.advance_seconds(10 * HOUR_SECONDS);
    observer.record_absence(9..60, 14);
    assert_eq!(observer.select_voters(&voters, 51), Some(create_members(0..9)));
    assert_eq!(observer.select_voters(&create_members(0..9), 51), None);
}

#[test]
fn members_are_replaced_after_a_minute_or_when_half_of_the_margin_is_gone() {
    let (mut observer, voters) = (Observer::start(0..60), create_members(0..51));
    observer.disconnect(0..11);
    assert_eq!(observer.select_voters(&voters, 51), None);
    observer.disconnect(11..12);
    assert_eq!(observer.select_voters(&voters, 51), Some(create_members(12..60)));

    observer.connect(1..12);
    observer.advance_seconds(60);
    let replaced = observer.select_voters(&voters, 51).unwrap();
    assert_eq!(replaced.iter().filter(|member| voters.contains(member)).count(), 50);
}

#[test]
fn a_voter_set_keeps_absent_members_to_stay_at_seven() {
    let mut observer = Observer::start(0..9);
    observer.disconnect(6..9);
    let voters = observer.select_voters(&create_members(0..9), 51).unwrap();
    assert_eq!(voters.len(), 7);
    assert!(create_members(0..6).iter().all(|member| voters.contains(member)));
    assert_eq!(observer.select_voters(&voters, 51), None);
}

#[test]
fn sleeping_revoked_and_wiped_stores_are_no_voters() {
    let mut observer = Observer::start(0..12);
    observer.record_absence(0..1, 0);
    observer.record_absence(0..1, 0);
    observer.presence.record_revocation(create_member(1).into());
    let new_store = Member { store_id: StoreId([1; 8]), ..create_member(2) };
    observer.presence.set_online(observer.now, new_store, "device".into());

    let mut expected = [create_members(3..12), vec![new_store]].concat();
    expected.sort_unstable();
    assert_eq!(observer.select_voters(&[], 51), Some(expected));
}

#[test]
fn a_set_is_spread_over_groups_that_leave_separately() {
    let mut observer = Observer::start(0..60);
    observer.advance_seconds(2 * HOUR_SECONDS);
    for team in [0..48, 48..54, 54..60] {
        observer.record_absence(team, 8);
    }
    let voters = observer.select_voters(&[], 12).unwrap();
    assert_eq!(create_members(0..48).iter().filter(|member| voters.contains(member)).count(), 4);
}

#[test]
fn availability_covers_only_the_past_week() {
    let mut observer = Observer::start(0..1);
    let get_availability =
        |observer: &Observer| observer.presence.get_availability(observer.presence.iter().next().unwrap().1);
    observer.record_absence(0..1, 100);
    observer.advance_seconds(84 * HOUR_SECONDS);
    assert!((get_availability(&observer) - 0.5).abs() < 0.01);
    observer.advance_seconds(84 * HOUR_SECONDS);
    assert!((get_availability(&observer) - 1.0).abs() < 0.01);
}

#[test]
fn before_an_empty_night_the_quorum_stays_with_the_devices_of_the_morning() {
    let (morning, late, evening) = (0..5, 5..9, 9..16);
    let mut observer = Observer::start(0..0);
    for _ in 0..3 {
        observer.disconnect(0..evening.end);
        observer.advance_seconds(8 * HOUR_SECONDS);
        observer.connect(0..late.end);
        observer.advance_seconds(8 * HOUR_SECONDS);
        observer.disconnect(morning.clone());
        observer.connect(evening.clone());
        observer.advance_seconds(8 * HOUR_SECONDS - 5);
    }
    let select_voters = |observer: &mut Observer, current: &[Member]| {
        let selector = SetSelector {
            presence: &mut observer.presence,
            costs: &Default::default(),
            now: observer.now,
            has_statistics: true,
        };
        selector.select_voters(current, 51, &mut ChaCha8Rng::seed_from_u64(1))
    };
    let voters = select_voters(&mut observer, &create_members(0..late.end)).unwrap();
    let evening_count = create_members(evening).iter().filter(|member| voters.contains(member)).count();
    assert_eq!((voters.len(), evening_count), (7, 1));
    observer.disconnect(late);
    assert_eq!(select_voters(&mut observer, &voters), None);
}

#[test]
fn tablets_that_have_vanished_do_not_fill_up_the_voters_at_night() {
    let (vanished, phones) = (0..2, 7..9);
    let mut observer = Observer::start(0..phones.end);
    for _ in 0..3 {
        observer.advance_seconds(8 * HOUR_SECONDS);
        observer.record_absence(phones.clone(), 16);
    }
    observer.disconnect(vanished.clone());
    observer.advance_seconds(8 * HOUR_SECONDS);
    observer.disconnect(phones.clone());
    assert_eq!(observer.select_voters(&create_members(vanished.end..phones.end), 51), None);
}

#[test]
fn a_revoked_voter_gives_way_to_an_absent_phone() {
    let mut observer = Observer::start(0..8);
    observer.record_absence(7..8, 20);
    observer.disconnect(7..8);
    observer.presence.record_revocation(create_member(0).into());
    assert_eq!(observer.select_voters(&create_members(0..7), 51), Some(create_members(1..8)));
}

#[test]
fn a_process_that_regains_the_epoch_adopts_what_the_other_server_has_observed() {
    let (mut first, mut second) = (Observer::start(0..2), Observer::start(0..2));
    second.disconnect(0..2);
    second.advance_seconds(80 * HOUR_SECONDS);
    second.connect(0..1);
    second.disconnect(0..1);
    second.presence.set_online(second.now, Member { store_id: StoreId([1; 8]), ..create_member(0) }, "device".into());

    first.presence.start_observing(second.now);
    first.presence.restore_snapshot(second.presence.take_changed_snapshot().unwrap());

    let is_lost = |index| first.presence.is_lost(first.presence.get_device(create_member(index).into()).unwrap());
    assert_eq!([0, 1].map(is_lost), [true, true]);
}
