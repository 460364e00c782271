//! Seeded histories for tests.

use base64::Engine;
use base64::engine::general_purpose::{STANDARD, URL_SAFE};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::block::schema::{OPERATIONS, OUTCOMES};
use crate::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};

const BARE_SCALARS: &str = "null true false {} [] 0 -0 -0.0 1.50 1.5 100 1e3 2.5E-7 0.000 -12.340 9223372036854775807 \
    -9223372036854775808 123456789012345678901234567890 0.1234567890123456789012 007 1.2.3 -";
const STRING_PARTS: &str = r#"fever|the|patient| | | |.|,|:|-|(|_|\"|\\|\n|\u00e9|\u00E9|\ud83d\ude91|é|لا|রোগী|患者|🚑|0042|17|-3|1.10|2024-02-29|2023-02-29|0000-01-01|9999-12-31T23:59:59.999999999|2026-01-08 03:40|2026-01-08T23:59:60Z|a1b2c3|A1B2C3D4E5F6|01ARZ3NDEKTSV4RRFFQ69G5FAV|81ARZ3NDEKTSV4RRFFQ69G5FAV|507f1f77bcf86cd799439011|0B6E4C1A-0000-4000-8000-00000000000f"#;
const KEYS: [&str; 9] = ["a", "b", "name", "items", "", "2026-01-08", "\\\"", "k_1", "ключ"];
/// The whitespace inside brackets, around commas and around colons.
const WHITESPACE: [[&str; 3]; 4] = [["", ",", ":"], ["", ",", ":"], ["", ", ", ": "], ["\n  ", " ,\n  ", "\t: "]];

pub fn create_entry(position: u64, id: impl ToString, value: impl Into<bytes::Bytes>) -> LogEntry {
    LogEntry {
        position: WritePosition(position),
        write_id: WriteId { producer: ProducerId([7; 12]), sequence: position },
        device: "tablet-7".into(),
        time_ms: 1_790_000_000_000 + 40 * position as i64,
        key: RecordKey { collection: "records".into(), id: id.to_string() },
        operation: Operation::Put,
        value: value.into(),
        outcome: Outcome::Applied,
    }
}

pub fn create_bytes(rng: &mut StdRng, length: usize) -> Vec<u8> {
    rng.random_iter().take(length).collect()
}

/// Returns the random UUID that has `index`.
pub fn create_uuid(index: u64) -> uuid::Uuid {
    uuid::Builder::from_random_bytes(StdRng::seed_from_u64(index).random()).into_uuid()
}

/// JSON with duplicate keys and any spelling of scalars.
enum Value {
    Bare(String),
    String(Vec<String>),
    Container { is_object: bool, children: Vec<(String, Value)> },
}

fn choose_part(rng: &mut StdRng, parts: &str, separator: char) -> String {
    Vec::from_iter(parts.split(separator)).choose(rng).unwrap().to_string()
}

fn create_string_part(rng: &mut StdRng) -> String {
    let length = rng.random_range(0..40);
    match rng.random_range(0..24) {
        0 => create_uuid(length as u64).to_string(),
        1 => create_uuid(rng.random()).to_string().to_uppercase(),
        2 => hex::encode(create_bytes(rng, length)),
        3 => [STANDARD, URL_SAFE][length % 2].encode(create_bytes(rng, length)),
        _ => choose_part(rng, STRING_PARTS, '|'),
    }
}

fn create_child(rng: &mut StdRng, depth: usize) -> (String, Value) {
    let key = if rng.random_ratio(1, 8) { create_string_part(rng) } else { KEYS.choose(rng).unwrap().to_string() };
    (key, Value::create(rng, depth + 1))
}

impl Value {
    fn create(rng: &mut StdRng, depth: usize) -> Self {
        match rng.random_range(if depth == 0 { 4..10 } else { 0..9 - depth }) {
            0 => Self::Bare(choose_part(rng, BARE_SCALARS, ' ')),
            1 => Self::Bare(format!("{:.*}", rng.random_range(0..4), rng.random_range(-20.0..300.0))),
            2 | 3 => Self::String(vec![create_string_part(rng)]),
            4 => Self::String((0..rng.random_range(0..20)).map(|_| create_string_part(rng)).collect()),
            _ => Self::Container {
                is_object: rng.random_ratio(2, 3),
                children: (0..rng.random_range(0..6)).map(|_| create_child(rng, depth)).collect(),
            },
        }
    }

    fn apply_random_edit(&mut self, rng: &mut StdRng, depth: usize) {
        match self {
            Self::String(parts) => parts.insert(rng.random_range(0..=parts.len()), create_string_part(rng)),
            Self::Container { children, .. } if !children.is_empty() => {
                let index = rng.random_range(0..children.len());
                match rng.random_range(0..8) {
                    0 => drop(children.remove(index)),
                    1 => children.insert(index, create_child(rng, depth)),
                    2 => children.push(create_child(rng, depth)),
                    3 => children.swap(0, index),
                    _ => children[index].1.apply_random_edit(rng, depth + 1),
                }
            }
            _ => *self = Self::create(rng, depth),
        }
    }

    fn render_text(&self, whitespace @ [padding, comma, colon]: [&str; 3]) -> String {
        match self {
            Self::Bare(text) => text.clone(),
            Self::String(parts) => format!("\"{}\"", parts.concat()),
            Self::Container { is_object, children } => {
                let render_child = |(key, value): &(String, Self)| match is_object {
                    true => format!("\"{key}\"{colon}{}", value.render_text(whitespace)),
                    false => value.render_text(whitespace),
                };
                let (opening, closing) = if *is_object { ('{', '}') } else { ('[', ']') };
                let content = Vec::from_iter(children.iter().map(render_child)).join(comma);
                format!("{opening}{padding}{content}{padding}{closing}")
            }
        }
    }
}

/// Irregular documents that change a little from version to version, with some damaged text and extreme metadata.
pub fn create_history(seed: u64, entry_count: u64) -> Vec<LogEntry> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (mut key, mut value, mut whitespace) = (RecordKey::default(), Value::create(rng, 0), WHITESPACE[0]);
    let create_version = |position| {
        match rng.random_range(0..12) {
            0 | 1 => {
                key = RecordKey { collection: KEYS[rng.random_range(3..6)].into(), id: create_string_part(rng) };
                value = Value::create(rng, 0);
            }
            2 => whitespace = *WHITESPACE.choose(rng).unwrap(),
            3 => key.id += &create_string_part(rng),
            _ => (0..rng.random_range(0..4)).for_each(|_| value.apply_random_edit(rng, 0)),
        }
        let mut text = value.render_text(whitespace).into_bytes();
        let offset = rng.random_range(0..text.len());
        match rng.random_range(0..40) {
            0 => text.truncate(offset),
            1 => text[offset] = rng.random(),
            2 => text.insert([0, offset, text.len()][offset % 3], b' '),
            _ => {}
        }
        let mut entry = LogEntry { key: key.clone(), ..create_entry(position, "", text) };
        let extreme = *[0, u64::MAX, 1 << 63, (1 << 63) - 1, rng.random()].choose(rng).unwrap();
        match rng.random_range(0..20) {
            0 => entry.position.0 = extreme,
            1 => entry.time_ms = extreme as i64,
            2 => entry.write_id.sequence = extreme,
            3 => entry.write_id.producer = ProducerId([extreme as u8; 12]),
            4 => entry.device = create_string_part(rng).into(),
            5 => entry.outcome = *OUTCOMES.choose(rng).unwrap(),
            6..14 => entry.operation = *OPERATIONS.choose(rng).unwrap(),
            _ => {}
        }
        entry
    };
    (1..=entry_count).map(create_version).collect()
}

/// Regular records, sorted by key, each with a reference to one of 200 records and a note in one of two languages.
pub fn create_referencing_records(seed: u64, record_count: u64) -> Vec<LogEntry> {
    const PHRASES: [&str; 2] = [
        "the patient|has a fever|no|cough|since yesterday|was referred to the clinic|and|mild|pain|stable",
        "le malade|a de la fièvre|pas|toux|depuis hier|est envoyé au dispensaire|et|légère|douleur|calme",
    ];
    let rng = &mut StdRng::seed_from_u64(seed);
    let create_record = |position| {
        let phrases = PHRASES.choose(rng).unwrap();
        let note = Vec::from_iter((0..rng.random_range(3..12)).map(|_| choose_part(rng, phrases, '|'))).join(" ");
        let value = format!(r#"{{"parent":"Record/{}","note":"{note}."}}"#, create_uuid(rng.random_range(0..200)));
        create_entry(position, create_uuid(position), value)
    };
    let mut entries: Vec<_> = (1..=record_count).map(create_record).collect();
    entries.sort_by(|left, right| left.key.cmp(&right.key));
    entries
}

/// Returns records whose text joins two of 20 passages of 60 random words and numbers.
pub fn create_notes(seed: u64, count: u64) -> Vec<LogEntry> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut create_word = |index| match index % 20 {
        19 => rng.random::<u16>().to_string(),
        _ => String::from_iter((0..6).map(|_| rng.random_range('a'..='z'))),
    };
    let passages = Vec::from_iter((0..20).map(|_| Vec::from_iter((0..60).map(&mut create_word)).join(" ")));
    let create_note = |position| {
        let [first, second] = [(); 2].map(|()| &passages[rng.random_range(0..passages.len())]);
        create_entry(position, format!("note-{position}"), format!(r#"{{"text":"{first} {second}"}}"#))
    };
    (1..=count).map(create_note).collect()
}
