//! Finds text that occurs in more than one record, however far apart the records are.
//!
//! An *anchor* is a window of words that its hash selects, so every occurrence of a passage has the same anchors. Only
//! the anchors' hashes are kept. A passage is stored when its anchors recur in a second record.

use std::ops::Range;

use foldhash::HashSet;
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::block::schema::MAX_TEMPLATE_LENGTH;
use crate::block::text::words::split_words;
use crate::entry::LogEntry;

/// Shorter phrases recur by chance, and are the language model's job.
const WINDOW_WORD_COUNT: usize = 12;
/// Text with more numbers or identifiers is coded as a template with fields, and would not use a passage.
const MAX_WINDOW_NUMBERS: u32 = 3;
/// One window in this many is an anchor.
const ANCHOR_INTERVAL: u64 = 4;
/// A passage is stored again if one of this many of its anchors is new to the dictionary.
const MAX_ANCHORS_PER_REPEATED: usize = 8;
const MIN_PASSAGE_LENGTH: usize = 48;
const MAX_TOTAL_LENGTH: usize = 96 << 20;
/// The table has one slot for this many raw bytes, up to 64 MiB, which cover about 400 MB of distinct prose.
const RAW_BYTES_PER_SLOT: u64 = 8;
const MAX_SLOT_COUNT: u64 = 1 << 24;
/// A slot is a checksum of the anchor, with a tag of its first record in these bits. The tag is 0 once it is stored.
const TAG_MASK: u32 = (1 << 10) - 1;

struct Anchor {
    hash: u64,
    bytes: Range<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum AnchorState {
    /// In no other record so far.
    Unique,
    Repeated,
    Stored,
}

struct AnchorTable {
    slots: Vec<u32>,
    passages: Vec<Vec<u8>>,
    total_length: usize,
}

pub struct PassageCollector(Mutex<AnchorTable>);

impl PassageCollector {
    pub fn new(segment_raw_size: u64) -> Self {
        let slot_count = (segment_raw_size / RAW_BYTES_PER_SLOT).min(MAX_SLOT_COUNT).next_power_of_two();
        Self(Mutex::new(AnchorTable { slots: vec![0; slot_count as usize], passages: Vec::new(), total_length: 0 }))
    }

    pub fn add_entries(&self, entries: &[LogEntry]) {
        for versions in entries.chunk_by(|left, right| left.key == right.key) {
            let (key, mut texts) = (&versions[0].key, HashSet::default());
            let tag =
                (xxh3_64_with_seed(key.id.as_bytes(), xxh3_64(key.collection.as_bytes())) as u32 & TAG_MASK).max(1);
            for text in versions.iter().flat_map(|entry| find_long_strings(&entry.value)) {
                let is_prose = || if text.is_ascii() { text.contains(&b' ') } else { str::from_utf8(text).is_ok() };
                if texts.insert(text) && is_prose() {
                    let anchors = find_anchors(text);
                    self.0.lock().add_text(text, &anchors, tag);
                }
            }
        }
    }

    pub fn finish(self) -> Vec<Vec<u8>> {
        self.0.into_inner().passages
    }
}

/// Yields the long strings of `json` without their quotes.
fn find_long_strings(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let is_unescaped = |&quote: &usize| json[..quote].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 0;
    let mut quotes = memchr::memchr_iter(b'"', json).filter(is_unescaped);
    let strings = std::iter::from_fn(move || Some(&json[quotes.next()? + 1..quotes.next()?]));
    strings.filter(|text| (MIN_PASSAGE_LENGTH..=MAX_TEMPLATE_LENGTH).contains(&text.len()))
}

fn find_anchors(text: &[u8]) -> Vec<Anchor> {
    // The hash and the offset of each word in the window, in a ring.
    let mut window = [(0u64, 0); WINDOW_WORD_COUNT];
    let (mut anchors, mut hash, mut end) = (Vec::new(), 0u64, 0);
    // One bit for each word in the window.
    let mut number_flags = 0u32;
    for (index, word) in split_words(text).enumerate() {
        let word_hash = xxh3_64(word.strip_prefix(b" ").unwrap_or(word));
        let (removed_hash, _) = std::mem::replace(&mut window[index % WINDOW_WORD_COUNT], (word_hash, end));
        hash = hash.rotate_left(1) ^ removed_hash.rotate_left(WINDOW_WORD_COUNT as u32) ^ word_hash;
        end += word.len();
        let is_number = word.iter().any(u8::is_ascii_digit) && !word.contains(&b'\\');
        number_flags = (number_flags << 1 | u32::from(is_number)) % (1 << WINDOW_WORD_COUNT);
        if index + 1 >= WINDOW_WORD_COUNT
            && number_flags.count_ones() <= MAX_WINDOW_NUMBERS
            && hash.is_multiple_of(ANCHOR_INTERVAL)
        {
            anchors.push(Anchor { hash, bytes: window[(index + 1) % WINDOW_WORD_COUNT].1..end });
        }
    }
    anchors
}

impl AnchorTable {
    fn add_text(&mut self, text: &[u8], anchors: &[Anchor], tag: u32) {
        let states: Vec<AnchorState> = anchors.iter().map(|anchor| self.add_anchor(anchor, tag)).collect();
        let mut end_index = 0;
        for run in states.chunk_by(|left, right| (*left == AnchorState::Unique) == (*right == AnchorState::Unique)) {
            let indexes = end_index..end_index + run.len();
            end_index = indexes.end;
            // A passage includes its parts that are stored already, so that each later use takes one copy.
            let repeated_count = run.iter().filter(|&&state| state == AnchorState::Repeated).count();
            if MAX_ANCHORS_PER_REPEATED * repeated_count >= run.len() && self.total_length < MAX_TOTAL_LENGTH {
                // It ends somewhere within each neighbouring anchor.
                let start = anchors[..indexes.start].last().map_or(0, |anchor| anchor.bytes.start);
                let end = anchors.get(indexes.end).map_or(text.len(), |anchor| anchor.bytes.end);
                anchors[indexes].iter().for_each(|anchor| *self.get_slot(anchor) &= !TAG_MASK);
                // A space precedes each stored passage anyway.
                self.passages.push(text[start..end].strip_prefix(b" ").unwrap_or(&text[start..end]).to_vec());
                self.total_length += 1 + end - start;
            }
        }
    }

    fn add_anchor(&mut self, anchor: &Anchor, tag: u32) -> AnchorState {
        let (slot, checksum) = (self.get_slot(anchor), (anchor.hash as u32 & !TAG_MASK).max(TAG_MASK + 1));
        if *slot & !TAG_MASK != checksum {
            *slot = checksum | tag;
        }
        match *slot & TAG_MASK {
            0 => AnchorState::Stored,
            first_tag if first_tag == tag => AnchorState::Unique,
            _ => AnchorState::Repeated,
        }
    }

    fn get_slot(&mut self, anchor: &Anchor) -> &mut u32 {
        let index = (anchor.hash >> u32::BITS) as usize & (self.slots.len() - 1);
        &mut self.slots[index]
    }
}
