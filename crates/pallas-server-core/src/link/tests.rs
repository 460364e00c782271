//! The shares of the link that the classes get.

use super::*;

const RUN_DURATION: Duration = Duration::from_secs(30);
const ROUND_TRIP: Duration = Duration::from_millis(20);
const CLASSES: [Class; 6] =
    [Class::Interactive, Class::Backlog, Class::Subscription, Class::Attachment, Class::Copy, Class::Maintenance];

/// Returns the share of one cell that each of `classes` gets, if all of them always have data and poll in that order.
fn measure_shares(classes: &[Class], queue_delay: Duration) -> Vec<f64> {
    let (mut link, start_time) = (Link::default(), Instant(Duration::from_secs(100)));
    let create_holder = |index| HolderId([index as u8; 8]);
    for holder in (0..classes.len()).map(create_holder) {
        link.scheduler.record_round_trip(holder, ROUND_TRIP);
        link.scheduler.confirm_rate(holder, false);
    }
    let (mut airtimes, mut poll_times) = (vec![Duration::ZERO; classes.len()], vec![start_time; classes.len()]);
    let (mut running_turns, mut idle_time) = (Vec::<(Instant, TurnId, usize, Duration)>::new(), start_time);
    for now in (0..RUN_DURATION.as_millis() as u64).map(|ms| start_time + Duration::from_millis(ms)) {
        link.record_load(now, LinkLoad { queue_delay, ..LinkLoad::default() });
        for (_, turn, index, airtime) in running_turns.extract_if(.., |(end_time, ..)| *end_time <= now) {
            link.scheduler.finish_turn(now, turn);
            airtimes[index] += airtime;
        }
        for (index, &class) in classes.iter().enumerate() {
            while poll_times[index] <= now {
                match link.poll_grant(now, Transfer::new(Flow::Placement, class, create_holder(index))) {
                    Ok(grant) => {
                        let airtime = grant.cost.get_airtime(grant.max_bytes);
                        idle_time = idle_time.max(now + ROUND_TRIP) + airtime;
                        running_turns.push((idle_time, link.start_turn(now, grant, grant.max_bytes), index, airtime));
                    }
                    Err(retry_time) => poll_times[index] = retry_time,
                }
            }
        }
    }
    airtimes.into_iter().map(|airtime| airtime.div_duration_f64(RUN_DURATION)).collect()
}

#[test]
fn a_lower_class_takes_only_its_minimum_share_from_a_higher_one() {
    for (index, higher) in CLASSES.into_iter().enumerate() {
        let lone_share = measure_shares(&[higher], Duration::ZERO)[0];
        assert!(lone_share > if higher == Class::Maintenance { 0.2 } else { 0.85 }, "{higher:?}: {lone_share}");
        for &lower in &CLASSES[index + 1..] {
            let mut shares_if_first = measure_shares(&[lower, higher], Duration::ZERO);
            shares_if_first.reverse();
            for shares in [measure_shares(&[higher, lower], Duration::ZERO), shares_if_first] {
                let is_fair = (0.045..0.11).contains(&shares[1]) && shares[0] > lone_share - 0.12;
                assert!(is_fair, "{higher:?} and {lower:?}: {shares:?}");
            }
        }
    }
}

#[test]
fn no_class_starves_beside_all_others() {
    let shares = measure_shares(&CLASSES, Duration::ZERO);
    assert!(shares[0] > 0.6 && shares.iter().all(|&share| share > 0.04), "{shares:?}");
}

#[test]
fn the_queue_of_one_turn_does_not_slow_a_snapshot_in_a_cell_without_requests() {
    let shares = measure_shares(&[Class::Subscription], MAX_SPARE_QUEUE_DELAY * 3 / 2);
    assert!(shares[0] > 0.85, "{shares:?}");
}

#[test]
fn queued_requests_leave_attachments_their_minimum_share() {
    let shares = measure_shares(&[Class::Attachment], 2 * MAX_SPARE_QUEUE_DELAY);
    assert!((0.07..0.1).contains(&shares[0]), "{shares:?}");
}

#[test]
fn short_messages_get_their_minimum_share_beside_a_waiting_backlog() {
    let (mut link, mut message_count) = (Link::default(), 0);
    for now in (0..10_000).step_by(10).map(|ms| Instant(Duration::from_millis(100_000 + ms))) {
        link.defer_flow(Class::Backlog, Flow::Upload, now);
        while link.poll_message(now, Class::Subscription, Flow::Placement).is_ok() {
            link.charge_message(now, Class::Subscription, HolderId([0; 8]), 2_500);
            message_count += 1;
        }
    }
    assert!((950..=1_000).contains(&message_count), "{message_count}");
}

#[test]
fn the_later_copy_gets_long_turns_only_without_requests_and_higher_classes() {
    let get_turn_bytes = |request_rate, has_waiting_snapshot| {
        let (mut link, holder) = (Link::default(), HolderId([0; 8]));
        link.scheduler.confirm_rate(holder, false);
        let transfer = Transfer::new(Flow::Pull, Class::Copy, holder);
        let poll_grant = |now| {
            link.scheduler.shares.request_rate.set_per_second(now, request_rate);
            if has_waiting_snapshot {
                link.defer_flow(Class::Subscription, Flow::Snapshot, now);
            }
            link.poll_grant(now, transfer).ok()
        };
        (100_000..101_000).map(|ms| Instant(Duration::from_millis(ms))).find_map(poll_grant).unwrap().max_bytes
    };
    let short_bytes = get_turn_bytes(600.0, false);
    assert_eq!(get_turn_bytes(0.0, true), short_bytes);
    assert!(get_turn_bytes(0.0, false) > 3 * short_bytes);
}
