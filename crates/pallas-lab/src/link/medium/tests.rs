use super::*;

/// With headers, this payload takes 1 ms at 8 Mbit/s.
const PAYLOAD_BYTES: usize = 1000 - HEADER_BYTES;

fn create_medium(keys: toml::Table) -> Medium<()> {
    let mut medium = Medium::new(1);
    medium.set_config(LinkConfig::from_keys(&keys).unwrap());
    medium.add_station();
    medium.add_station();
    medium
}

fn list_arrivals_us(medium: &mut Medium<()>, device: usize, direction: Direction) -> Vec<u128> {
    medium.send_packet(Duration::ZERO, device, direction, PAYLOAD_BYTES, ());
    std::iter::from_fn(|| medium.poll_arrival(Duration::ZERO)).map(|(time, ())| time.as_micros()).collect()
}

#[test]
fn directions_and_slow_stations_share_airtime() {
    let mut medium =
        create_medium(toml::toml! { medium = "fifo" rate = "8Mbit" round_trip = "20ms" packet_overhead = "100us" });
    medium.stations[1].rate = BitRate(1e6);
    assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToServer), [11_100]);
    assert_eq!(list_arrivals_us(&mut medium, 1, Direction::ToDevice), [19_200]);
    assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToDevice), [20_300]);
    assert_eq!((medium.counters.uplink_bytes, medium.counters.downlink_bytes), (1000, 2000));
}

#[test]
fn lost_packets_take_airtime_and_overflowing_packets_take_none() {
    let mut medium = create_medium(toml::toml! { medium = "fifo" rate = "8Mbit" queue = "9500us" loss = 1.0 });
    for _ in 0..25 {
        assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToServer).len(), 0);
    }
    let counters = medium.counters;
    assert_eq!((counters.sum_bytes(), counters.lost_packets, counters.overflow_packets), (10_000, 10, 15));
}

#[test]
fn a_full_wifi_queue_drops_only_the_packets_of_its_station() {
    let mut medium = create_medium(toml::toml! { rate = "8Mbit" queue = "9500us" });
    (0..25).for_each(|_| medium.send_packet(Duration::ZERO, 0, Direction::ToDevice, PAYLOAD_BYTES, ()));
    medium.send_packet(Duration::ZERO, 1, Direction::ToDevice, PAYLOAD_BYTES, ());
    assert_eq!(std::iter::from_fn(|| medium.poll_arrival(Duration::from_secs(1))).count(), 11);
    assert_eq!(medium.counters.overflow_packets, 15);
}

#[test]
fn a_station_queues_1000_packets_for_500_ms() {
    for (rate, expected_counts) in [("50Mbit", 1000..=1000), ("8Mbit", 480..=510)] {
        let mut medium = create_medium(toml::toml! { rate = rate });
        (0..1200).for_each(|_| medium.send_packet(Duration::ZERO, 0, Direction::ToServer, PAYLOAD_BYTES, ()));
        let arrival_count = std::iter::from_fn(|| medium.poll_arrival(Duration::from_secs(9))).count() as u64;
        assert!(expected_counts.contains(&arrival_count), "{arrival_count} packets arrived at {rate}");
        assert_eq!(medium.counters.overflow_packets, 1200 - arrival_count);
    }
}

#[test]
fn an_unlimited_link_delivers_any_burst_at_once() {
    let mut medium = create_medium(toml::Table::new());
    (0..5000).for_each(|_| assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToServer), [0]));
}

#[test]
fn loss_has_the_configured_rate_and_burst_length_per_device() {
    let mut medium = create_medium(toml::toml! { loss = 0.05 loss_burst = 3 loss_scope = "device" });
    let losses: Vec<bool> = (0..400_000).map(|index| medium.draw_loss(index % 2)).step_by(2).collect();
    let loss_count = losses.iter().filter(|is_lost| **is_lost).count() as f64;
    let burst_count = losses.windows(2).filter(|pair| *pair == [false, true]).count() as f64;
    assert!((0.047..0.053).contains(&(loss_count / losses.len() as f64)));
    assert!((2.85..3.15).contains(&(loss_count / burst_count)));
}

#[test]
fn packets_are_duplicated_and_reordered() {
    let mut medium = create_medium(toml::toml! { duplicate = 1.0 reorder = 0.5 });
    let arrivals: Vec<_> = (0..20).flat_map(|_| list_arrivals_us(&mut medium, 0, Direction::ToServer)).collect();
    assert_eq!(arrivals.len(), 40);
    assert!(!arrivals.is_sorted());
}

#[test]
fn a_dozing_station_of_the_mixed_medium_waits_for_a_beacon_and_sends_two_null_frames() {
    let mut medium = create_medium(toml::toml! { medium = "mixed" rate = "8Mbit" });
    let station = (0..).find(|&station| StationTraits::new(station, 8e6).saves_power).unwrap();
    (0..station).for_each(|_| medium.add_station());
    medium.send_packet(Duration::from_secs(1), station, Direction::ToDevice, PAYLOAD_BYTES, ());
    let arrivals = Vec::from_iter(std::iter::from_fn(|| medium.poll_arrival(Duration::from_secs(2))));
    assert!(matches!(arrivals[..], [(time, ())] if (1_024..1_030).contains(&time.as_millis())), "{arrivals:?}");
    assert_eq!(medium.counters.channel_accesses - medium.counters.collisions, 3);
}

#[test]
fn a_fast_station_of_the_mixed_medium_can_survive_a_slow_hidden_one() {
    let is_captured = |station| StationTraits::new(station, 50e6).is_captured(StationTraits::new(1, 1e6));
    let station = (0..).step_by(2).find(|&station| is_captured(station)).unwrap();
    let delays_ms = ["wifi", "mixed"].map(|kind| {
        let mut medium = create_medium(toml::toml! { medium = kind rate = "50Mbit" hidden_groups = 2 });
        (0..station).for_each(|_| medium.add_station());
        medium.stations[1].rate = BitRate(1e6);
        medium.send_packet(Duration::ZERO, 1, Direction::ToServer, PAYLOAD_BYTES, ());
        medium.send_packet(Duration::from_millis(1), station, Direction::ToServer, PAYLOAD_BYTES, ());
        medium.poll_arrival(Duration::from_millis(100)).map_or(u128::MAX, |(time, ())| time.as_millis())
    });
    assert!(delays_ms[0] >= 7 && delays_ms[1] == 1, "{delays_ms:?}");
}
