//! Limits on the length of a sequence, checked before its items take memory.

use std::marker::PhantomData;

use serde::de::{Deserialize, Deserializer, Error, SeqAccess, Visitor};

pub(crate) fn deserialize_bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX_LENGTH: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(BoundedVisitor::<T, MAX_LENGTH>(PhantomData))
}

struct BoundedVisitor<T, const MAX_LENGTH: usize>(PhantomData<T>);

impl<'de, T: Deserialize<'de>, const MAX_LENGTH: usize> Visitor<'de> for BoundedVisitor<T, MAX_LENGTH> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "at most {MAX_LENGTH} items")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_LENGTH));
        while let Some(item) = sequence.next_element()? {
            if items.len() == MAX_LENGTH {
                return Err(A::Error::invalid_length(MAX_LENGTH + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}
