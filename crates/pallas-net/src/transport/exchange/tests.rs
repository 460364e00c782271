//! Two sessions on a simulated link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pallas_wire::message::exchange_role::ExchangeRole;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const REQUEST: ExchangeRole = ExchangeRole::REQUEST;
const REPLY: ExchangeRole = ExchangeRole::for_reply(1);
const LATENCY_MS: u64 = 10;

#[derive(Default)]
struct Node {
    session: Session,
    queue: VecDeque<MessageGroup>,
    sent: Vec<Bytes>,
    received: Vec<Bytes>,
}

struct Link {
    nodes: [Node; 2],
    now: Instant,
    rng: StdRng,
    /// The probability that a packet is lost, that it is duplicated, and that it is delayed.
    fault_probability: f64,
    /// The receiver and the packet, by arrival time and packet index.
    in_flight: BTreeMap<(Instant, usize), (usize, Packet)>,
    packet_sizes: Vec<usize>,
}

impl Link {
    fn new(seed: u64, fault_probability: f64) -> Self {
        let (mut nodes, in_flight, packet_sizes): ([Node; 2], _, _) = Default::default();
        for node in &mut nodes {
            node.session.channel.timer = RetryTimer::new(Duration::from_millis(2 * LATENCY_MS));
        }
        Self {
            nodes,
            now: Instant::now(),
            rng: StdRng::seed_from_u64(seed),
            fault_probability,
            in_flight,
            packet_sizes,
        }
    }

    fn queue_message(&mut self, sender: usize, bytes: &[u8], role: ExchangeRole) {
        let is_compressible = bytes.len().is_multiple_of(2);
        let bytes = &[&[role.is_unordered.into()], bytes].concat();
        self.nodes[sender].sent.push(Bytes::copy_from_slice(bytes));
        self.nodes[sender].queue.push_back(MessageGroup {
            bytes: bytes.to_vec(),
            is_compressible,
            role,
            ..MessageGroup::default()
        });
    }

    fn draw_bytes(&mut self, length: usize) -> Vec<u8> {
        (&mut self.rng).random_iter().take(length).collect()
    }

    fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            for (_, (receiver, packet)) in self.in_flight.extract_if(..=(self.now, usize::MAX), |_, _| true) {
                let node = &mut self.nodes[receiver];
                node.received.extend(node.session.receive_packet(self.now, packet).unwrap());
            }
            (0..2).for_each(|sender| self.transmit_packets(sender));
        }
    }

    fn transmit_packets(&mut self, sender: usize) {
        let Node { session, queue, .. } = &mut self.nodes[sender];
        while let Some(message) = queue.pop_front_if(|_| session.channel.can_send(self.now)) {
            session.send_group(self.now, &message);
        }
        session.channel.handle_timeout(self.now);
        for packet in session.channel.outgoing_packets.drain(..) {
            self.packet_sizes.push(postcard::to_stdvec(&packet).unwrap().len());
            for _ in 0..1 + usize::from(self.rng.random_bool(self.fault_probability)) {
                let [is_lost, is_delayed] = [(); 2].map(|()| self.rng.random_bool(self.fault_probability));
                let delay = Duration::from_millis(LATENCY_MS + u64::from(is_delayed) * self.rng.random_range(0..300));
                if !is_lost {
                    self.in_flight.insert((self.now + delay, self.packet_sizes.len()), (1 - sender, packet.clone()));
                }
            }
        }
    }

    fn assert_delivered_and_idle(&mut self) {
        self.fault_probability = 0.0;
        self.run_for_ms(60_000);
        for messages in self.nodes.iter_mut().flat_map(|node| [&mut node.sent, &mut node.received]) {
            // The sort is stable, so it keeps the order of the ordered messages.
            messages.sort_by_key(|message| (message[0] == 1).then(|| message.clone()));
        }
        for (node, peer) in self.nodes.iter().zip(self.nodes.iter().rev()) {
            assert!(node.received == peer.sent, "received {} of {} messages", node.received.len(), peer.sent.len());
            assert_eq!(node.session.channel.next_deadline(), None);
        }
    }
}

#[test]
fn request_and_reply_take_two_packets_and_a_repeated_record_takes_few_bytes() {
    let mut link = Link::new(0, 0.0);
    let record = link.draw_bytes(1_000);
    link.queue_message(0, &record, REQUEST);
    link.run_for_ms(60);
    link.queue_message(1, &record, REPLY);
    link.assert_delivered_and_idle();
    assert!(matches!(link.packet_sizes[..], [1_000..1_050, 0..50]), "{:?}", link.packet_sizes);
}

#[test]
fn lost_last_reply_is_repeated_although_its_request_was_acknowledged() {
    let mut link = Link::new(0, 0.0);
    for (sender, role) in [(0, REQUEST), (0, REQUEST), (1, REPLY), (1, REPLY)] {
        link.run_for_ms(15);
        link.queue_message(sender, b"message", role);
    }
    link.run_for_ms(1);
    link.in_flight.pop_last().unwrap();
    link.assert_delivered_and_idle();
}

#[test]
fn only_an_unordered_message_overtakes_a_lost_one() {
    let mut link = Link::new(0, 0.0);
    link.queue_message(0, b"lost", REQUEST);
    link.queue_message(0, b"ordered", REQUEST);
    link.queue_message(0, &[7; 3_000], ExchangeRole { is_unordered: true, ..REQUEST });
    link.run_for_ms(1);
    link.in_flight.pop_first().unwrap();
    link.run_for_ms(LATENCY_MS);
    assert_eq!(link.nodes[1].received, link.nodes[0].sent[2..]);
    link.assert_delivered_and_idle();
}

#[test]
fn requests_wait_instead_of_flooding_a_link_that_delivers_nothing() {
    let mut link = Link::new(0, 1.0);
    for _ in 0..50 {
        link.queue_message(0, b"request", REQUEST);
        link.run_for_ms(100);
    }
    assert!(link.packet_sizes.len() < 20, "sent {} packets", link.packet_sizes.len());
    link.assert_delivered_and_idle();
}

#[test]
fn any_mix_of_messages_arrives_once_and_in_order_on_a_faulty_link() {
    for seed in 0..200 {
        let mut link = Link::new(seed, [0.0, 0.05, 0.3, 0.6][seed as usize % 4]);
        let (max_gap_ms, second_node_share) = ([1, 20, 300][seed as usize % 3], link.rng.random());
        for _ in 0..link.rng.random_range(1..150) {
            let max_length = if link.rng.random_bool(0.3) { queue::MAX_QUEUED_BYTES - 1 } else { 400 };
            let (length, request_count) = (link.rng.random_range(0..=max_length), link.rng.random_range(0..3));
            let role = if link.rng.random() { REQUEST } else { ExchangeRole::for_reply(request_count) };
            let role = ExchangeRole { is_unordered: link.rng.random_bool(0.3), ..role };
            let (bytes, sender) = (link.draw_bytes(length), link.rng.random_bool(second_node_share));
            link.queue_message(sender.into(), &bytes, role);
            let gap_ms = link.rng.random_range(0..=max_gap_ms);
            link.run_for_ms(gap_ms);
        }
        link.assert_delivered_and_idle();
    }
}

#[test]
fn arbitrary_packets_cause_no_panic() {
    let (mut rng, now, mut accepted_count) = (StdRng::seed_from_u64(0), Instant::now(), 0);
    for _ in 0..2_000 {
        let mut session = Session::default();
        session.send_group(
            now,
            &MessageGroup { bytes: vec![1; 200], is_compressible: true, role: REQUEST, ..MessageGroup::default() },
        );
        for _ in 0..20 {
            let bytes = [(); 24].map(|()| if rng.random_bool(0.1) { u8::MAX } else { rng.random_range(0..3) });
            if let Ok(packet) = postcard::from_bytes(&bytes) {
                accepted_count += usize::from(session.receive_packet(now, packet).is_ok());
            }
        }
    }
    assert!(accepted_count > 1_000);
}
