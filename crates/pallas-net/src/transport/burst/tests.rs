//! A sender and a receiver on a simulated path.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;

use super::*;

const PACKET_BYTES: usize = 1_447;
/// The path carries one packet of the sender in each step, which is about 50 Mbit/s.
const STEP: Duration = Duration::from_micros(250);
const LATENCY: Duration = Duration::from_millis(12);

struct Path {
    sender: BurstSender,
    receiver: BurstReceiver,
    now: Instant,
    /// The packets to the receiver and to the sender, with their arrival times.
    in_flight: [VecDeque<(Instant, BurstPacket)>; 2],
    blocks: Vec<Vec<u8>>,
    sent_count: usize,
    /// The number of times that the sender has started to transmit after a pause.
    access_count: usize,
}

impl Path {
    fn new() -> Self {
        let (sender, mut receiver, in_flight, blocks): (_, BurstReceiver, _, _) = Default::default();
        receiver.round_trip = 2 * LATENCY;
        Self { sender, receiver, now: Instant::now(), in_flight, blocks, sent_count: 0, access_count: 0 }
    }

    fn start_block(&mut self, content: &[u8], is_cancellable: bool) {
        self.sender.start_block(self.now, content.to_vec(), is_cancellable, PACKET_BYTES, 2 * LATENCY);
    }

    /// Runs until neither side has an open block.
    fn run_until_idle(&mut self, mut is_lost: impl FnMut(&BurstPacket) -> bool) -> Result<(), BurstFailure> {
        let (deadline, mut was_sending) = (self.now + Duration::from_secs(600), false);
        while self.sender.has_open_blocks() || self.receiver.next_deadline().is_some() {
            assert!(self.now < deadline, "a block is still open after 600 s");
            self.now += STEP;
            let packet = self.sender.outgoing_packets.pop_front().or_else(|| self.sender.poll_probe(self.now));
            self.sent_count += usize::from(packet.is_some());
            self.access_count += usize::from(!std::mem::replace(&mut was_sending, packet.is_some()) && was_sending);
            self.receiver.request_repairs(self.now, |_| None);
            let packets = [Vec::from_iter(packet), std::mem::take(&mut self.receiver.outgoing_packets)];
            for (queue, packets) in self.in_flight.iter_mut().zip(packets) {
                let delivered = packets.into_iter().filter(|packet| !is_lost(packet));
                queue.extend(delivered.map(|packet| (self.now + LATENCY, packet)));
            }
            while let Some((_, packet)) = self.in_flight[0].pop_front_if(|(time, _)| *time <= self.now) {
                assert!(postcard::to_stdvec(&packet).unwrap().len() <= PACKET_BYTES);
                self.receiver.receive_packet(self.now, packet)?;
            }
            while let Some((_, packet)) = self.in_flight[1].pop_front_if(|(time, _)| *time <= self.now) {
                self.sender.receive_packet(self.now, packet)?;
            }
            self.blocks.extend(self.receiver.take_arrivals().blocks);
        }
        Ok(())
    }
}

fn draw_content(rng: &mut StdRng, byte_count: usize) -> Vec<u8> {
    Vec::from_iter((0..byte_count).map(|_| rng.random_range(1..=u8::MAX)))
}

fn remove_padding(mut content: Vec<u8>) -> Vec<u8> {
    content.retain(|&byte| byte != 0);
    content
}

#[test]
fn each_block_arrives_once_and_intact_at_any_loss() {
    for seed in 0..60 {
        let (mut path, mut rng) = (Path::new(), StdRng::seed_from_u64(seed));
        let sizes = [1, 1_428, 1_429, rng.random_range(2..100_000), rng.random_range(2..5_000)];
        let mut contents = sizes.map(|byte_count| draw_content(&mut rng, byte_count));
        contents.iter().for_each(|content| path.start_block(content, false));
        let loss = [0.0, 0.02, 0.1, 0.25][seed as usize % 4];
        path.run_until_idle(|_| rng.random_bool(loss)).unwrap();
        let mut blocks = Vec::from_iter(path.blocks.into_iter().map(remove_padding));
        blocks.sort();
        contents.sort();
        assert!(blocks == contents, "seed {seed}");
    }
}

#[test]
fn a_long_block_is_usually_complete_when_its_sender_first_falls_silent() {
    let (mut path, mut rng) = (Path::new(), StdRng::seed_from_u64(1));
    let content = draw_content(&mut rng, 800 * 1_428);
    for _ in 0..20 {
        path.start_block(&content, false);
        path.run_until_idle(|packet| matches!(packet, BurstPacket::Shard { .. }) && rng.random_bool(0.02)).unwrap();
    }
    assert_eq!(path.blocks.len(), 20);
    assert!(path.access_count <= 22, "{} accesses", path.access_count);
    assert!(path.sent_count < 20 * 800 * 104 / 100, "{} packets", path.sent_count);
}

#[test]
fn a_block_of_the_largest_size_fits_the_narrowest_path() {
    let mut path = Path::new();
    let content = draw_content(&mut StdRng::seed_from_u64(1), MAX_BLOCK_BYTES);
    path.sender.conditions =
        BurstConditions { loss_per_mille: 255, packets_per_second: u16::MAX, has_hidden_stations: true };
    path.sender.start_block(path.now, content.clone(), false, 1_175, 2 * LATENCY);
    path.run_until_idle(|packet| matches!(packet, BurstPacket::Shard { index: 7, .. })).unwrap();
    assert!(remove_padding(path.blocks.remove(0)) == content);
}

#[test]
fn a_cancellation_discards_only_the_cancellable_blocks() {
    let mut path = Path::new();
    path.start_block(&[1; 50_000], true);
    path.start_block(&[2; 10], false);
    path.sender.cancel_blocks();
    path.run_until_idle(|_| false).unwrap();
    assert_eq!(path.blocks, [[2; 10]]);
}

#[test]
fn a_path_that_drops_every_shard_is_detected() {
    let mut path = Path::new();
    path.start_block(&[1; 50_000], false);
    let result = path.run_until_idle(|packet| matches!(packet, BurstPacket::Shard { data, .. } if !data.is_empty()));
    assert_eq!(result, Err(BurstFailure::PathTooNarrow));
}

#[test]
fn contradictory_packets_cause_no_panic() {
    for seed in 0..3_000 {
        let (mut path, mut rng) = (Path::new(), StdRng::seed_from_u64(seed));
        let [data_count, parity_count] = [(); 2].map(|()| rng.random_range(0..4));
        for _ in 0..12 {
            let [round, remaining_count, index, byte_count] = [2, 5, 4, 4].map(|end| rng.random_range(0..end));
            let (block, data) = (rng.random_range(0..2), vec![1; byte_count.into()].into());
            let packet = BurstPacket::Shard { block, round, remaining_count, index, data_count, parity_count, data };
            path.now += Duration::from_millis(rng.random_range(0..60));
            if path.receiver.receive_packet(path.now, packet).is_err() {
                break;
            }
            path.receiver.request_repairs(path.now, |_| None);
            assert!(path.receiver.take_arrivals().blocks.iter().all(|block| block.len() <= 3 * 3));
        }
    }
}
