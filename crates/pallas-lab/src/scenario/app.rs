//! The records that the app on a device follows, by a subscription or by a change stream.

use anyhow::{Result, ensure};
use rand::Rng;
use serde::Deserialize;

use crate::checker::KeyPrefix;

const HEX_DIGIT_COUNT: usize = 16;
const MIN_SHARE: f64 = 1e-6;
/// A share takes the shortest prefixes of which it amounts to this many, so that rounding adds at most a third.
const MIN_PREFIX_COUNT: f64 = 0.75;

/// A share of a collection whose ids start with random hexadecimal digits, as those of the generator do.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionShare {
    pub collection: String,
    pub share: f64,
}

impl CollectionShare {
    pub(super) fn validate(&self) -> Result<()> {
        ensure!((MIN_SHARE..=1.0).contains(&self.share), "share = {} is not between {MIN_SHARE} and 1", self.share);
        Ok(())
    }

    /// Draws 1 to 12 distinct prefixes of equal length that together select about the share.
    pub fn draw_prefixes(&self, rng: &mut impl Rng) -> Vec<KeyPrefix> {
        let (mut length, mut possible_count) = (0, 1);
        while self.share * (possible_count as f64) < MIN_PREFIX_COUNT {
            (length, possible_count) = (length + 1, possible_count * HEX_DIGIT_COUNT);
        }
        let count = (self.share * possible_count as f64).round() as usize;
        let create_prefix = |number| KeyPrefix {
            collection: self.collection.clone(),
            prefix: if length == 0 { String::new() } else { format!("{number:0length$x}") },
        };
        rand::seq::index::sample(rng, possible_count, count).into_iter().map(create_prefix).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_becomes_a_few_prefixes() {
        for (share, expected_count, expected_length) in [(1.0, 1, 0), (0.5, 8, 1), (0.05, 1, 1), (0.004, 1, 2)] {
            let prefixes = CollectionShare { collection: "c".into(), share }.draw_prefixes(&mut rand::rng());
            assert_eq!(prefixes.len(), expected_count, "{share}");
            assert!(prefixes.iter().all(|keys| keys.prefix.len() == expected_length), "{share}");
        }
    }
}
