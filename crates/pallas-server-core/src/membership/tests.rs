//! Ensemble selection by round trip and battery use.

use std::time::Duration;

use pallas_codec::signing::PublicKey;
use pallas_wire::ids::{BatchPosition, Member, StoreId};
use pallas_wire::time::Instant;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::ensemble_rank::{BATCHES_PER_TURN, SURVEY_DURATION};
use super::presence::Presence;
use super::selection::SetSelector;
use crate::link::costs::LinkCosts;
use crate::link::costs::tests::create_sample;

const NOW: Instant = Instant(Duration::ZERO);
const ENSEMBLE_SIZE: usize = 12;

fn connect_devices() -> (Site, Vec<Member>) {
    let (mut site, members) = connect_unmeasured_devices();
    members.iter().for_each(|&member| _ = site.costs.record_sample(NOW, member.into(), create_sample(50)));
    (site, members)
}

struct Site {
    presence: Presence,
    costs: LinkCosts,
}

fn connect_unmeasured_devices() -> (Site, Vec<Member>) {
    let mut presence = Presence::new(Duration::from_secs(3600));
    presence.start_observing(NOW);
    let create_member = |index| Member { device_key: PublicKey([index; 32]), store_id: StoreId::default() };
    let members: Vec<Member> = (0..60).map(create_member).collect();
    members.iter().for_each(|&member| presence.set_online(NOW, member, "device".into()));
    (Site { presence, costs: LinkCosts::default() }, members)
}

fn select_after_survey(
    Site { presence, costs }: &mut Site,
    current: &[Member],
    batch_count: u64,
) -> Option<Vec<Member>> {
    let now = NOW + SURVEY_DURATION;
    presence.ensemble_ranking.start_survey(NOW);
    let mut selector = SetSelector { presence, costs, now, has_statistics: true };
    Some(
        selector
            .select_ensemble(current, BatchPosition(batch_count), ENSEMBLE_SIZE, &mut ChaCha8Rng::seed_from_u64(0))?
            .members,
    )
}

#[test]
fn distant_members_are_replaced_by_the_nearest_devices() {
    let (mut site, members) = connect_devices();
    for (&member, milliseconds) in members.iter().zip(10..) {
        site.presence.ensemble_ranking.record_round_trip(NOW, member, Duration::from_millis(milliseconds));
    }
    assert_eq!(select_after_survey(&mut site, &members[4..16], 0), None);
    let selected = select_after_survey(&mut site, &members[48..], 0).unwrap();
    assert!(selected.iter().all(|member| members[..=12].contains(member)));
}

#[test]
fn members_on_battery_are_replaced_after_their_turn() {
    let (mut site, members) = connect_devices();
    let current = &members[..12];
    site.presence.set_charging(members[0].into(), true);
    assert_eq!(select_after_survey(&mut site, current, 0), None);

    let mut kept = select_after_survey(&mut site, current, BATCHES_PER_TURN).unwrap();
    kept.retain(|member| current.contains(member));
    assert_eq!(kept, [members[0]]);
}

#[test]
fn slow_members_are_replaced_by_devices_that_are_known_to_be_fast() {
    let (mut site, members) = connect_unmeasured_devices();
    for (index, &member) in members[..15].iter().enumerate() {
        site.costs.record_sample(NOW, member.into(), create_sample(if index < 3 { 2 } else { 50 }));
    }
    assert_eq!(select_after_survey(&mut site, &members[..12], 0).unwrap(), members[3..15]);
}

#[test]
fn five_devices_with_space_form_the_write_quorum_even_after_a_failure() {
    let (mut site, members) = connect_devices();
    for (index, &member) in members.iter().enumerate() {
        site.presence.set_tail_free_bytes(member.into(), if index < 5 { 1_000_000 } else { 200_000 });
    }
    site.presence.record_failure(NOW, members[0].into());
    site.presence.tail_requirement = (500_000, NOW + 2 * SURVEY_DURATION);

    let selected = select_after_survey(&mut site, &members[48..], 0).unwrap();

    assert!(selected.len() == 7 && members[..5].iter().all(|member| selected.contains(member)));
    assert_eq!(select_after_survey(&mut site, &selected, 0), None);
}

#[test]
fn a_failed_member_is_replaced_only_by_a_device_that_has_not_failed() {
    let (mut site, members) = connect_devices();
    members[48..].iter().for_each(|&member| site.presence.set_tail_free_bytes(member.into(), 0));
    members[1..].iter().for_each(|&member| site.presence.record_failure(NOW, member.into()));
    assert!(select_after_survey(&mut site, &members[53..], 0).unwrap().contains(&members[0]));

    site.presence.record_failure(NOW, members[0].into());
    assert_eq!(select_after_survey(&mut site, &members[53..], 0), None);
}
