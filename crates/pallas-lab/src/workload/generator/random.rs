//! Random streams that are addressed by name, so that any write can be rendered on any thread.
//!
//! The generator's output is frozen. It therefore uses neither `rand`, whose distributions change between releases,
//! nor transcendental functions, whose results differ between platforms.

use std::ops::RangeInclusive;

use xxhash_rust::xxh3::xxh3_64;

/// SplitMix64.
#[derive(Clone, Copy)]
pub struct Random(u64);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Self(seed).draw_u64())
    }

    /// Returns the independent stream with the number `index`.
    pub fn derive_indexed(self, index: u64) -> Self {
        Self::new(self.0 ^ Self::new(index).0)
    }

    /// Returns the independent stream with the name `name`.
    pub fn derive_named(self, name: &str) -> Self {
        Self::new(self.0 ^ xxh3_64(name.as_bytes()))
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Uniform in `0..bound`, or 0 if `bound` is 0.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_u64()) * u128::from(bound)) >> 64) as u64
    }

    pub fn draw_integer(&mut self, range: RangeInclusive<i64>) -> i64 {
        range.start() + self.draw_below((range.end() - range.start() + 1) as u64) as i64
    }

    /// Bell-shaped within `range`, like a measurement.
    pub fn draw_measurement(&mut self, range: RangeInclusive<i64>) -> i64 {
        (0..4).map(|_| self.draw_integer(range.clone())).sum::<i64>() / 4
    }

    /// Uniform in `[0, 1)`.
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn draw_boolean(&mut self, percent: u64) -> bool {
        self.draw_below(100) < percent
    }

    /// A rank in `0..count` with probability roughly 1 / rank: every power-of-two interval is equally likely.
    pub fn draw_zipf(&mut self, count: u64) -> u64 {
        loop {
            let interval_start = 1 << self.draw_below(u64::from(count.ilog2()) + 1);
            let rank = interval_start + self.draw_below(interval_start) - 1;
            if rank < count {
                return rank;
            }
        }
    }

    /// Draws one of `items`, with the frequencies of [`Self::draw_zipf`].
    pub fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_zipf(items.len() as u64) as usize]
    }
}
