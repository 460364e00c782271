//! A token bucket for each key, in bounded memory.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::{Duration, Instant};

/// Well above the number of addresses on a site's network.
const MAX_KEYS: usize = 8192;

#[derive(Debug)]
pub struct RateLimiter<Key> {
    burst: u32,
    refill_interval: Duration,
    /// When each bucket is full again. A missing key has a full bucket.
    full_times: HashMap<Key, Instant>,
}

impl<Key: Eq + Hash> RateLimiter<Key> {
    /// Each bucket holds `burst` tokens, and regains one per `refill_interval`.
    pub fn new(burst: u32, refill_interval: Duration) -> Self {
        Self { burst, refill_interval, full_times: HashMap::new() }
    }

    /// Takes one token from the bucket of `key`, and returns whether there was one.
    pub fn try_acquire(&mut self, now: Instant, key: Key) -> bool {
        if self.full_times.len() >= MAX_KEYS && !self.full_times.contains_key(&key) {
            self.full_times.retain(|_, full_time| *full_time > now);
            if self.full_times.len() >= MAX_KEYS {
                return false;
            }
        }
        let full_time = self.full_times.entry(key).or_insert(now);
        let next_full_time = now.max(*full_time) + self.refill_interval;
        let has_token = next_full_time <= now + self.refill_interval * self.burst;
        if has_token {
            *full_time = next_full_time;
        }
        has_token
    }

    /// Returns one token to the bucket of `key`.
    pub fn refund_token(&mut self, key: &Key) {
        if let Some(full_time) = self.full_times.get_mut(key) {
            *full_time = full_time.checked_sub(self.refill_interval).unwrap_or(*full_time);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_secs(1);

    fn drain_tokens(limiter: &mut RateLimiter<usize>, now: Instant, key: usize) -> usize {
        (0..100).filter(|_| limiter.try_acquire(now, key)).count()
    }

    #[test]
    fn buckets_are_independent_and_refill_up_to_the_burst() {
        let (mut limiter, start) = (RateLimiter::new(3, INTERVAL), Instant::now());
        assert_eq!(drain_tokens(&mut limiter, start, 0), 3);
        assert_eq!(drain_tokens(&mut limiter, start, 1), 3);
        limiter.refund_token(&0);
        assert_eq!(drain_tokens(&mut limiter, start, 0), 1);
        assert_eq!(drain_tokens(&mut limiter, start + 2 * INTERVAL, 0), 2);
        assert_eq!(drain_tokens(&mut limiter, start + 60 * INTERVAL, 0), 3);
    }

    #[test]
    fn key_count_is_bounded() {
        let (mut limiter, start) = (RateLimiter::new(1, INTERVAL), Instant::now());
        assert_eq!((0..=MAX_KEYS).filter(|&key| limiter.try_acquire(start, key)).count(), MAX_KEYS);
        assert!(limiter.try_acquire(start + INTERVAL, MAX_KEYS));
    }
}
