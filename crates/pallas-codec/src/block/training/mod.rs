//! Trains a dictionary in one pass over a segment's entries, with bounded memory. Nothing here is part of the format.

mod identifiers;
mod models;
mod passages;
mod sample;
mod templates;
mod timeline;

use parking_lot::Mutex;

use self::identifiers::{IdentifierCollector, list_occurrences};
use self::models::train_models;
use self::passages::PassageCollector;
use self::sample::{Sample, Sampler};
use self::templates::{collect_schema, list_literals, survey_sample};
use self::timeline::TimelineCollector;
use super::dictionary::language::train_model;
use super::dictionary::{Dictionary, IdentifierTable, Passages, SectionTables, StoredIdentifiers};
use super::schema::StoredSchema;
use super::stored_dictionary::{StoredDictionary, StoredSectionTables, StoredTexts};
use crate::entry::LogEntry;

/// A segment of fewer raw bytes gains too little from a dictionary.
pub const MIN_DICTIONARY_SEGMENT_SIZE: u64 = 2 << 20;
/// From this raw size, a segment has small static sections. A smaller one is decoded whole within about a second.
pub const MIN_SECTIONED_SEGMENT_SIZE: u64 = 64 << 20;

const VALID_TABLE: &str = "a table that was just encoded is within its limits";

/// How much of a segment the training reads.
#[derive(Clone, Copy)]
pub struct TrainingLimits {
    min_sample_size: f64,
    max_sample_size: f64,
    /// The schema is that of this many raw bytes, from the start of every run of the sample.
    schema_sample_size: usize,
    /// Plans are chosen on sections with this many cells and observations together. Each takes 17 bytes.
    planning_event_count: usize,
}

impl TrainingLimits {
    pub const FULL: Self = Self {
        min_sample_size: 600e6,
        max_sample_size: 2e9,
        schema_sample_size: 48 << 20,
        planning_event_count: 8 << 20,
    };
    /// For a segment that writes wait for and that a merge will replace. At 100 MB, training takes a third of the time,
    /// and the segment is 1.4% larger.
    pub const QUICK: Self = Self {
        min_sample_size: 40e6,
        max_sample_size: 40e6,
        schema_sample_size: 8 << 20,
        planning_event_count: 2 << 20,
    };
}

/// Collects what a segment's blocks have in common. Several threads may add entries at once.
pub struct DictionaryBuilder {
    has_sections: bool,
    limits: TrainingLimits,
    identifiers: Mutex<IdentifierCollector>,
    timeline: Mutex<TimelineCollector>,
    passages: PassageCollector,
    sampler: Sampler,
}

impl DictionaryBuilder {
    /// `segment_raw_size` sets the sampling rate, and may be an estimate.
    pub fn new(segment_raw_size: u64) -> Self {
        Self::with_limits(segment_raw_size, TrainingLimits::FULL)
    }

    pub fn with_limits(segment_raw_size: u64, limits: TrainingLimits) -> Self {
        Self {
            limits,
            has_sections: segment_raw_size >= MIN_SECTIONED_SEGMENT_SIZE,
            identifiers: Mutex::default(),
            timeline: Mutex::default(),
            passages: PassageCollector::new(segment_raw_size),
            sampler: Sampler::new(segment_raw_size, limits),
        }
    }

    /// Chooses between small static sections and large adaptive ones, whatever the segment's size.
    pub fn with_sections(self, has_sections: bool) -> Self {
        Self { has_sections, ..self }
    }

    /// Keeps the dictionary small, for a reader that has to fetch it before any section: it gets coarse curves instead of
    /// the timeline table, and fewer identifiers. The blocks grow by more than that saves.
    pub fn with_small_tables(self) -> Self {
        let (timeline, identifiers) =
            (TimelineCollector::create_small().into(), IdentifierCollector::create_small().into());
        Self { timeline, identifiers, ..self }
    }

    /// Adds the `entries` of a block, in their final order. Add each block of the segment once, in any order.
    pub fn add_entries(&self, entries: &[LogEntry]) {
        self.sampler.add_entries(entries);
        self.passages.add_entries(entries);
        // A large adaptive section sees most identifiers and positions of a small segment by itself.
        if self.has_sections {
            self.timeline.lock().add_entries(entries);
            let occurrences = list_occurrences(entries);
            let mut identifiers = self.identifiers.lock();
            occurrences.into_iter().for_each(|occurrence| identifiers.add_occurrence(occurrence));
        }
    }

    /// Returns the encoded dictionary. Uses up to four threads.
    pub fn finish(self) -> Vec<u8> {
        let (sample, passages) = (self.sampler.finish(), self.passages.finish());
        let identifiers = self.identifiers.into_inner().finish();
        let (time_curve, authors, timeline) = self.timeline.into_inner().finish();
        // Each further table is trained on the cells that the tables so far produce.
        let mut dictionary = Dictionary {
            identifiers: IdentifierTable::decode(&identifiers).expect(VALID_TABLE),
            passages: Passages::new(passages.iter().flat_map(|text| [b" ", &text[..]]).flatten().copied().collect()),
            authors: authors.iter().map(|(author, _)| author.clone()).collect(),
            ..Dictionary::default()
        };
        let (schema, styles) = collect_schema(&dictionary, &sample, self.limits);
        dictionary.sections.set_schema(schema.decode().expect(VALID_TABLE));
        dictionary.sections.styles = styles.into_iter().collect();
        let mut survey = survey_sample(&dictionary, &sample);
        let mut tables = std::mem::take(&mut dictionary.sections);

        let passage_table = std::mem::take(&mut dictionary.passages);
        let literals = [survey.take_literals(), list_literals(&dictionary, &passages)].into_iter().flatten().collect();
        let language = train_model(literals, sample.share);
        dictionary.language = language.decode().expect(VALID_TABLE);
        let passages = StoredTexts::encode(&dictionary, &{ passages });
        dictionary.passages = passage_table;

        let mut stored =
            StoredDictionary { identifiers, language, passages, time_curve, authors, timeline, sections: None };
        if self.has_sections {
            (tables.templates, tables.identifiers) = survey.select_shared_items(&dictionary.language, sample.share);
            // The timeline comes last, so that its memory and that of the language model's training do not add up.
            stored.decode_timeline(&mut dictionary).expect(VALID_TABLE);
            stored.sections = Some(train_section_tables(dictionary, tables, schema, &sample, self.limits));
        }
        stored.encode()
    }
}

/// `tables` lack only their models.
fn train_section_tables(
    mut dictionary: Dictionary,
    tables: SectionTables,
    schema: StoredSchema,
    sample: &Sample,
    limits: TrainingLimits,
) -> StoredSectionTables {
    let [styles, templates] = [&tables.styles, &tables.templates].map(|texts| StoredTexts::encode(&dictionary, texts));
    let identifiers = StoredIdentifiers::encode(tables.identifiers.iter().copied());
    (dictionary.sections, dictionary.plan_cache) = (tables, Default::default());
    StoredSectionTables { schema, styles, templates, identifiers, models: train_models(&dictionary, sample, limits) }
}
