use super::*;
use crate::membership::link_costs::tests::create_sample;
use crate::membership::presence::tests::create_member;

const SECOND: Duration = Duration::from_secs(1);

/// A pacer whose connection with index i belongs to a device with `rates[i]` Mbit/s.
struct Fixture {
    now: Instant,
    presence: Presence,
    pacer: Pacer,
}

impl Fixture {
    fn new(rates: &[u64]) -> Self {
        let (now, mut presence) = (Instant::default(), Presence::new(SECOND));
        for (index, &rate) in rates.iter().enumerate() {
            presence.set_online(now, create_member(index), "device".into());
            presence.link_costs.record_sample(now, create_member(index).into(), create_sample(rate));
        }
        Self { now, pacer: Pacer::new(now, &presence), presence }
    }

    fn push_offer(&mut self, index: usize, has_backlog: bool) -> Verdict {
        let request = ClientRequest::Offer { writes: Vec::new(), is_outbox_start: false, has_backlog };
        self.pacer.push_request(
            self.now,
            &self.presence.link_costs,
            ConnectionId(index as u64),
            create_member(index).into(),
            request,
        )
    }

    /// Returns how many offers each device has had released, if it always has a backlog.
    fn count_releases(&mut self, duration: Duration) -> Vec<u32> {
        let (end, mut counts) = (self.now + duration, vec![0; self.presence.device_count()]);
        for index in 0..counts.len() {
            while matches!(self.push_offer(index, true), Verdict::Pass(_)) {}
        }
        while self.now < end {
            self.now = self.now.max(self.pacer.next_deadline().unwrap());
            let index = self.pacer.pop_request(self.now).unwrap().0.0 as usize;
            counts[index] += 1;
            self.push_offer(index, true);
        }
        counts
    }
}

#[test]
fn first_writes_and_new_writes_of_fast_devices_pass_while_backlogs_wait() {
    let mut fixture = Fixture::new(&[50, 50, 2]);
    for index in 0..3 {
        assert!(matches!(fixture.push_offer(index, index > 0), Verdict::Pass(_)));
    }
    assert!(matches!(fixture.push_offer(0, false), Verdict::Pass(_)));
    assert!(matches!(fixture.push_offer(1, true), Verdict::Held));
    assert!(matches!(fixture.push_offer(2, false), Verdict::Held));
    assert!(fixture.pacer.pop_request(fixture.now).is_none());
    assert!(fixture.pacer.pop_request(fixture.now + SECOND).is_some());
}

#[test]
fn slow_devices_get_equal_airtime_and_a_third_of_it_beside_a_fast_backlog() {
    let rates = [50, 6, 2];
    let counts = Fixture::new(&rates).count_releases(5 * SECOND);
    let [fast, weak, edge] = [0, 1, 2].map(|index| f64::from(counts[index]) / rates[index] as f64);
    assert!((0.95..1.05).contains(&(weak / edge)), "{counts:?}");
    assert!((1.9..2.1).contains(&(fast / (weak + edge))), "{counts:?}");
}

#[test]
fn a_standing_queue_slows_the_release_without_stopping_it() {
    let count_releases = |queue_delay| {
        let mut fixture = Fixture::new(&[50]);
        for _ in 0..50 {
            fixture.now = fixture.now + SECOND;
            fixture.pacer.adapt_share(fixture.now, queue_delay);
        }
        fixture.count_releases(SECOND)[0]
    };
    let unloaded_count = count_releases(Duration::ZERO);
    assert!((unloaded_count / 10..unloaded_count / 2).contains(&count_releases(SECOND)));
}

#[test]
fn held_requests_are_bounded_and_end_with_their_connection() {
    let mut fixture = Fixture::new(&[50]);
    (0..=MAX_HELD_REQUESTS_PER_CONNECTION).for_each(|_| drop(fixture.push_offer(0, true)));
    assert!(matches!(fixture.push_offer(0, true), Verdict::Overflow(_)));
    fixture.pacer.remove_connection(ConnectionId(0));
    assert_eq!(fixture.pacer.next_deadline(), None);
}
