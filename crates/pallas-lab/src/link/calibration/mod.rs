//! Compares the Wi-Fi medium with ns-3.37's model of 802.11n: 20 MHz, MCS 6, A-MPDU, and slow stations at MCS 0.

mod contention;
mod patterns;

use std::time::Duration;

const FAST_RATE: f64 = 58.5e6 / super::cell::MODULATION_RATE_FACTOR;
const DATA_BYTES: usize = 1500;
const CONTROL_BYTES: usize = 80;
const PACKETS_PER_ACK: usize = 10;

/// Returns the UDP goodput of `packet_count` data packets in Mbit/s.
fn compute_goodput(packet_count: usize, duration: Duration) -> f64 {
    (8 * packet_count * (DATA_BYTES - super::medium::HEADER_BYTES)) as f64 / duration.as_secs_f64() / 1e6
}

/// Each row has a description, the actual goodput and that of ns-3.
fn assert_within_a_tenth(rows: Vec<(String, f64, f64)>) {
    let mut deviations = Vec::new();
    for (description, actual, expected) in rows {
        let row = format!("{description}: {actual:.1} for {expected}");
        println!("{row}");
        deviations.extend(((actual / expected - 1.0).abs() > 0.1).then_some(row));
    }
    assert!(deviations.is_empty(), "{deviations:#?}");
}
