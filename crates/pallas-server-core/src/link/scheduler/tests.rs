//! No estimate of the link stops the turns.

use super::*;

fn create_request(urgency: Urgency) -> TurnRequest {
    TurnRequest {
        holder: HolderId(Default::default()),
        cell: CellId::Unknown,
        cost: ByteCost::MIN,
        reports_progress: false,
        class: [Class::Succession, Class::Interactive, Class::Maintenance][urgency as usize],
        urgency,
        is_uplink: false,
    }
}

#[test]
fn each_class_gets_its_minimum_share_while_the_queue_delay_stays_high() {
    let (mut scheduler, mut airtimes) = (AirtimeScheduler::default(), [Duration::ZERO; 3]);
    let mut running_turns = Vec::new();
    for now in (10_000..30_000).step_by(10).map(|milliseconds| Instant(Duration::from_millis(milliseconds))) {
        scheduler.record_queue_delay(now, Duration::from_millis(200));
        for (_, turn) in running_turns.extract_if(.., |(end_time, _)| *end_time <= now) {
            scheduler.finish_turn(now, turn);
        }
        for (index, urgency) in [Urgency::Critical, Urgency::Foreground, Urgency::Background].into_iter().enumerate() {
            if let Ok(byte_count) = scheduler.request_turn(now, create_request(urgency), now) {
                let airtime = ByteCost::MIN.get_airtime(byte_count);
                running_turns.push((now + airtime, scheduler.start_turn(now, create_request(urgency), byte_count)));
                airtimes[index] += airtime;
            }
        }
    }
    let shares = airtimes.map(|airtime| airtime.div_duration_f64(Duration::from_secs(20)));
    assert!(shares.iter().all(|share| (0.04..0.11).contains(share)), "{shares:?}");
}

#[test]
fn estimates_stay_finite_after_many_turns_that_take_no_time() {
    let (mut scheduler, now, request) =
        (AirtimeScheduler::default(), Instant::default(), create_request(Urgency::Background));
    for _ in 0..30_000 {
        let turn = scheduler.start_turn(now, request, 20_000);
        scheduler.finish_turn(now, turn);
    }
    let request = TurnRequest { reports_progress: true, ..request };
    let (turn, end_time) = (scheduler.start_turn(now, request, 1 << 20), now + Duration::from_millis(100));
    assert!(!scheduler.get_calendar(turn.cell).turns[&turn].get_remaining_airtime().is_zero());
    scheduler.record_progress(now, turn, 1);
    scheduler.finish_turn(end_time, turn);

    let turn = scheduler.start_turn(end_time, request, 1 << 20);
    assert!(scheduler.get_deadline(turn) - end_time < Duration::from_secs(10));
}

#[test]
fn an_abandoned_store_after_a_stalled_turn_delays_others_briefly() {
    let (mut scheduler, store) = (AirtimeScheduler::default(), create_request(Urgency::Background));
    let [now, stall_end, retry_time] = [60, 61, 71].map(|seconds| Instant(Duration::from_secs(seconds)));
    let turn = scheduler.start_turn(now, TurnRequest { reports_progress: true, ..store }, 4_096);
    scheduler.record_progress(now, turn, 512);
    scheduler.finish_turn(stall_end, turn);

    scheduler.start_turn(stall_end, store, 256 << 10);

    assert!(scheduler.request_turn(retry_time, store, retry_time).is_ok());
}

#[test]
fn small_stores_overlap_at_a_reported_access_point_until_a_device_must_send() {
    let (mut scheduler, store) = (AirtimeScheduler::default(), create_request(Urgency::Foreground));
    scheduler.record_access_point(store.holder, Some(AccessPoint { frequency_mhz: Some(5_180), bssid: Some([1; 6]) }));
    let store = TurnRequest { cell: CellId::Frequency(5_180), ..store };
    let (mut running, mut turn_count, mut now) = (Vec::new(), 0, Instant::default());
    for milliseconds in 0..10_000 {
        now = Instant(Duration::from_millis(milliseconds));
        running.extract_if(.., |(end_time, _)| *end_time <= now).for_each(|(_, turn)| scheduler.finish_turn(now, turn));
        while scheduler.request_turn(now, store, Instant::default()).is_ok() {
            running.push((now + Duration::from_millis(12), scheduler.start_turn(now, store, 13_000)));
            turn_count += 1;
        }
    }
    assert!(turn_count > 10_000, "{turn_count}");

    let _ = scheduler.request_turn(now, TurnRequest { is_uplink: true, ..store }, Instant::default());
    assert_eq!(scheduler.get_calendar(store.cell).get_sender_limit(), 1);
}

#[test]
fn probes_beside_a_turn_do_not_make_a_fast_link_look_faster() {
    const BYTE_AIRTIME: Duration = Duration::from_nanos(30);
    let (mut scheduler, mut now) = (AirtimeScheduler::default(), Instant::default());
    let request = TurnRequest { reports_progress: true, is_uplink: true, ..create_request(Urgency::Foreground) };
    scheduler.set_gated_connection(request.holder, Some(ConnectionId(1)));
    for probe_count in [0; 5].into_iter().chain([3; 20]) {
        let turn = scheduler.start_turn(now, request, 1_000_000);
        for frame_index in 1..=10 {
            now = now + BYTE_AIRTIME * 100_000;
            scheduler.record_progress(now, turn, frame_index * 100_000);
            if frame_index <= probe_count {
                let probe = scheduler.start_turn(now, TurnRequest { holder: HolderId([1; 8]), ..request }, 12_000);
                now = now + BYTE_AIRTIME * 12_000;
                scheduler.finish_turn(now, probe);
            }
        }
        scheduler.finish_turn(now, turn);
    }
    let ratio = scheduler.estimate_seconds_per_byte(now, request.holder, request.cost) / BYTE_AIRTIME.as_secs_f64();
    assert!((0.95..1.05).contains(&ratio), "{ratio}");
}

#[test]
fn background_stores_keep_their_share_after_the_link_has_become_slower() {
    let (mut scheduler, store) = (AirtimeScheduler::default(), create_request(Urgency::Background));
    let sender_limit = &mut scheduler.calendars.entry(store.cell).or_default().sender_limit;
    (0..10).for_each(|_| sender_limit.record_duration_ratio(0.25, true));
    let (mut running, mut airtime) = (Vec::new(), Duration::ZERO);
    for now in (10_000..20_000).map(|milliseconds| Instant(Duration::from_millis(milliseconds))) {
        running.extract_if(.., |(end_time, _)| *end_time <= now).for_each(|(_, turn)| scheduler.finish_turn(now, turn));
        if scheduler.request_turn(now, store, Instant::default()).is_ok() {
            running.push((now + store.cost.get_airtime(25_000), scheduler.start_turn(now, store, 25_000)));
            airtime += store.cost.get_airtime(25_000);
        }
    }
    let share = airtime.div_duration_f64(Duration::from_secs(10));
    assert!((0.2..0.26).contains(&share), "{share}");
}
