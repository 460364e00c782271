//! Random changes to typed values.

use ciborium::Value;
use pallas_codec::mutation::{BOUNDARY_VALUES, mutate_bytes};
use rand::Rng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::settings::choose_value;

const MAX_ATTEMPTS: usize = 8;

/// Changes one number, flag, byte string or list somewhere in `value`, if it has any.
pub(super) fn mutate_value<T: Serialize + DeserializeOwned + PartialEq>(rng: &mut impl Rng, value: T) -> T {
    let tree = Value::serialized(&value).expect("CBOR supports every type of a message");
    let mut attempts = (0..MAX_ATTEMPTS).filter_map(|_| {
        let mut tree = tree.clone();
        mutate_node(rng, &mut tree);
        tree.deserialized().ok()
    });
    attempts.find(|mutated| *mutated != value).unwrap_or(value)
}

fn mutate_node(rng: &mut impl Rng, node: &mut Value) {
    match node {
        Value::Integer(integer) if rng.random_bool(0.3) => {
            *integer = (i128::from(*integer) as u64).wrapping_add_signed(rng.random_range(-3..=3)).into();
        }
        Value::Integer(integer) => *integer = choose_value(rng, &BOUNDARY_VALUES).into(),
        Value::Bool(flag) => *flag = !*flag,
        Value::Bytes(bytes) => *bytes = mutate_bytes(rng, bytes),
        Value::Text(text) => *text = text.repeat(choose_value(rng, &[0, 2, 200])),
        _ if rng.random_bool(0.05) => *node = Value::Null,
        Value::Array(items) => mutate_list(rng, items, |item| item),
        Value::Map(entries) => mutate_list(rng, entries, |(_, value)| value),
        _ => {}
    }
}

fn mutate_list<Item: Clone>(rng: &mut impl Rng, items: &mut Vec<Item>, get_value: fn(&mut Item) -> &mut Value) {
    match rng.random_range(0..24) {
        0 => items.clear(),
        1 => items.truncate(rng.random_range(0..=items.len())),
        2 => items.reverse(),
        3 => {
            let repeated = items.choose(rng).cloned().into_iter().cycle();
            items.extend(repeated.take(choose_value(rng, &[1, 1, 300])));
        }
        _ => {
            // Nested structures have more fields to reach.
            let mut values: Vec<_> = items.iter_mut().map(get_value).collect();
            let chosen = values.choose_weighted_mut(rng, |value| if value.is_map() { 4 } else { 1 });
            chosen.into_iter().for_each(|value| mutate_node(rng, value));
        }
    }
}
