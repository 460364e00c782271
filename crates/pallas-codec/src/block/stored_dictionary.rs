//! The stored form of a dictionary, in both format versions.

use serde::{Deserialize, Serialize};

use super::check_total_size;
use super::columns::static_model::StoredModels;
use super::decoder::open_section;
use super::dictionary::language::StoredLanguageModel;
use super::dictionary::{
    Author, Dictionary, IdentifierTable, MAX_POINT_COUNT, Passages, SectionTables, SharedList, StoredCurve,
    StoredGroup, StoredIdentifiers, StoredTimeline,
};
use super::encoder::{Encoder, MAX_VALUE_EVENT_COUNT};
use super::layout::Section;
use super::schema::{PathId, StoredSchema};
use crate::hash::Hash;
use crate::versioned::{DecodeError, Format, migrate};

const FORMAT: Format = Format::new("segment dictionary", 2);

#[derive(Serialize, Deserialize)]
pub struct StoredDictionary {
    pub identifiers: Vec<StoredGroup>,
    pub language: StoredLanguageModel,
    pub passages: StoredTexts,
    pub time_curve: StoredCurve,
    /// Each with its sequence curve.
    pub authors: Vec<(Author, StoredCurve)>,
    pub timeline: StoredTimeline,
    pub sections: Option<StoredSectionTables>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredSectionTables {
    pub schema: StoredSchema,
    pub styles: StoredTexts,
    pub templates: StoredTexts,
    pub identifiers: StoredIdentifiers,
    pub models: StoredModels,
}

#[derive(Deserialize)]
struct StoredDictionaryV1(StoredIdentifiers, StoredLanguageModel, StoredCurve, Vec<(Author, StoredCurve)>);

impl From<StoredDictionaryV1> for StoredDictionary {
    fn from(StoredDictionaryV1(identifiers, mut language, time_curve, authors): StoredDictionaryV1) -> Self {
        language.is_version_1 = true;
        let (identifiers, (passages, timeline, sections)) =
            (vec![StoredGroup::without_positions(identifiers)], Default::default());
        Self { identifiers, language, passages, time_curve, authors, timeline, sections }
    }
}

/// Texts as the templates of adaptive sections, coded with the tables that precede them in the dictionary.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredTexts(Vec<Section>);

impl StoredTexts {
    pub fn encode(dictionary: &Dictionary, mut texts: &[Vec<u8>]) -> Self {
        let mut sections = Vec::new();
        while !texts.is_empty() {
            let (mut encoder, mut text_count, mut raw_size) = (Encoder::new(dictionary), 0, 0);
            while encoder.cells.get_event_count() < MAX_VALUE_EVENT_COUNT
                && let Some(text) = texts.split_off_first()
            {
                encoder.write_words(PathId::NAMES, text);
                (text_count, raw_size) = (text_count + 1, raw_size + 1 + text.len());
            }
            sections.push(encoder.finish_section(text_count, raw_size, None));
        }
        Self(sections)
    }

    /// Yields each text with the space that precedes every template.
    fn visit_texts(&self, dictionary: &Dictionary, mut visit_text: impl FnMut(&[u8])) -> Option<()> {
        check_total_size(&self.0).ok()?;
        self.0
            .iter()
            .try_for_each(|section| open_section(dictionary, section, |decoder| decoder.visit_texts(&mut visit_text)))
    }

    fn decode_list(&self, dictionary: &Dictionary) -> Option<SharedList<Vec<u8>>> {
        let mut texts = Vec::new();
        self.visit_texts(dictionary, |text| texts.push(text[1..].to_vec())).map(|()| texts.into_iter().collect())
    }
}

impl StoredDictionary {
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode(self)
    }

    fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        FORMAT.decode_migrating(encoded, &[migrate::<StoredDictionaryV1, _>])
    }

    /// Sets the timeline table and the curves of `dictionary`.
    pub fn decode_timeline(&self, dictionary: &mut Dictionary) -> Option<()> {
        let mut remaining_point_count = MAX_POINT_COUNT;
        let decode_curve = |(_, curve): &(Author, StoredCurve)| {
            curve.decode(remaining_point_count).inspect(|points| remaining_point_count -= points.len())
        };
        dictionary.sequence_curves = self.authors.iter().map(decode_curve).collect::<Option<_>>()?;
        dictionary.time_curve = self.time_curve.decode(MAX_POINT_COUNT)?;
        dictionary.timeline = self.timeline.decode(self.authors.len())?;
        Some(())
    }

    fn decode_tables(self, hash: Hash) -> Option<Dictionary> {
        let mut dictionary = Dictionary {
            hash: Some(hash),
            identifiers: IdentifierTable::decode(&self.identifiers)?,
            language: self.language.decode()?,
            authors: self.authors.iter().map(|(author, _)| author.clone()).collect(),
            ..Dictionary::default()
        };
        self.decode_timeline(&mut dictionary)?;
        let mut passage_text = Vec::new();
        self.passages.visit_texts(&dictionary, |text| passage_text.extend_from_slice(text))?;
        dictionary.passages = Passages::new(passage_text);
        if let Some(stored) = self.sections {
            dictionary.sections = SectionTables {
                styles: stored.styles.decode_list(&dictionary)?,
                templates: stored.templates.decode_list(&dictionary)?,
                identifiers: stored.identifiers.decode()?.into_iter().collect(),
                models: stored.models.decode()?,
                ..SectionTables::default()
            };
            dictionary.sections.set_schema(stored.schema.decode()?);
        }
        Some(dictionary)
    }
}

impl Dictionary {
    /// Decodes the output of [`super::DictionaryBuilder::finish`].
    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        StoredDictionary::decode(encoded)?
            .decode_tables(Hash::compute(encoded))
            .ok_or_else(|| FORMAT.report_corruption("a table exceeds its size limit or has an invalid index"))
    }
}

/// Returns the name and the size of each table of an `encoded` dictionary.
pub fn measure_dictionary_tables(encoded: &[u8]) -> Result<Vec<(&'static str, usize)>, DecodeError> {
    fn measure_table(table: &impl Serialize) -> usize {
        FORMAT.encode(table).len() - 1
    }
    let stored = StoredDictionary::decode(encoded)?;
    let sections = stored.sections.as_ref();
    Ok(vec![
        ("identifiers", measure_table(&(&stored.identifiers, sections.map(|tables| &tables.identifiers)))),
        ("language", measure_table(&stored.language)),
        ("passages", measure_table(&stored.passages)),
        ("timeline", measure_table(&(&stored.time_curve, &stored.authors, &stored.timeline))),
        ("schema", measure_table(&sections.map(|tables| (&tables.schema, &tables.styles)))),
        ("templates", measure_table(&sections.map(|tables| &tables.templates))),
        ("models", measure_table(&sections.map(|tables| &tables.models))),
    ])
}
