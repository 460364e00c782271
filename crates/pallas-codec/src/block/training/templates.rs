//! Finds the paths, templates and identifiers that many sections use, and the text that the language model must code.

use foldhash::HashMap;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::{Sample, TrainingLimits};
use crate::block::dictionary::language::LanguageModel;
use crate::block::dictionary::{Dictionary, SharedList};
use crate::block::encoder::{Encoder, SampledTemplate};
use crate::block::parallel::map_in_parallel;
use crate::block::schema::{PathId, StoredSchema};
use crate::block::{split_blocks, sum_raw_size};

const RUNS_PER_BATCH: usize = 16;
/// Bound the memory of a survey.
const MAX_COUNTED_ITEMS: usize = 3 << 19;
const MAX_LITERAL_SIZE: usize = 160 << 20;
const MAX_REPEATED_SIZE: usize = 32 << 20;
const MAX_SHARED_ITEMS: usize = 1 << 18;
const MAX_SHARED_STYLE_LENGTH: usize = 256;
/// The sampled sections in which an identifier must occur to be worth a place in the models' tables.
const MIN_IDENTIFIER_COUNT: u32 = 24;
/// The cells of a template beside its words, and a copy, which is the most that a repeated template costs.
const TEMPLATE_OVERHEAD_BITS: f32 = 2.0;
const COPY_BITS: f32 = 40.0;
/// What listing a shared template in a model costs.
const LISTING_BITS: f32 = 12.0;

fn create_sampling_encoder(dictionary: &Dictionary) -> Encoder<'_> {
    let mut encoder = Encoder::new(dictionary);
    encoder.sampled_templates = Some(Vec::new());
    encoder
}

/// Returns the schema and the container styles of a part of `sample`.
pub fn collect_schema(
    dictionary: &Dictionary,
    sample: &Sample,
    limits: TrainingLimits,
) -> (StoredSchema, Vec<Vec<u8>>) {
    let (mut encoder, mut raw_size) = (create_sampling_encoder(dictionary), 0);
    let heads = sample.runs.chunks(RUNS_PER_BATCH).flat_map(|runs| {
        map_in_parallel(runs, |run| {
            split_blocks(&run.decode_entries(), limits.schema_sample_size / sample.runs.len()).next().map(<[_]>::to_vec)
        })
    });
    for entries in heads.flatten() {
        encoder.encode_entries(&entries);
        encoder.cells.clear();
        encoder.sampled_templates = Some(Vec::new());
        raw_size += sum_raw_size(&entries);
        if raw_size >= 2 * limits.schema_sample_size {
            break;
        }
    }
    let styles = encoder.styles.list_local_items().into_iter().filter(|style| style.len() <= MAX_SHARED_STYLE_LENGTH);
    (StoredSchema::encode(&encoder.schema), styles.take(MAX_SHARED_ITEMS).collect())
}

/// Returns the runs of words of `texts` that are not copies.
pub fn list_literals(dictionary: &Dictionary, texts: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut encoder = create_sampling_encoder(dictionary);
    texts.iter().for_each(|text| encoder.write_words(PathId::NAMES, text));
    encoder.sampled_templates.into_iter().flatten().flat_map(|sampled| sampled.literals).collect()
}

/// Counts in how many sections each template and identifier occurs.
#[derive(Default)]
pub struct Survey {
    /// By the template's hash.
    template_counts: HashMap<u64, u32>,
    /// The templates that occur twice, each with the path of its second occurrence, and their total length.
    repeated_templates: Vec<(PathId, Vec<u8>)>,
    repeated_size: usize,
    path_counts: HashMap<PathId, u32>,
    identifier_counts: HashMap<u128, u32>,
    /// From each template's first occurrence, with their total size in memory.
    literals: Vec<Vec<u8>>,
    literal_size: usize,
}

pub fn survey_sample(dictionary: &Dictionary, sample: &Sample) -> Survey {
    let survey = Mutex::new(Survey::default());
    let add_section = |encoder: &mut Encoder| {
        let mut identifiers = encoder.identifiers.list_local_items();
        identifiers.retain(|&identifier| dictionary.identifiers.find_identifier(identifier).is_some());
        let mut survey = survey.lock();
        encoder.sampled_templates.iter_mut().flatten().for_each(|sampled| survey.add_template(sampled));
        identifiers.into_iter().for_each(|identifier| _ = increment_count(&mut survey.identifier_counts, identifier));
    };
    sample.visit_sections(|| create_sampling_encoder(dictionary), add_section);
    survey.into_inner()
}

/// Returns the new count of `key`. A full table takes no new keys.
fn increment_count<K: std::hash::Hash + Eq>(counts: &mut HashMap<K, u32>, key: K) -> u32 {
    if counts.len() >= MAX_COUNTED_ITEMS && !counts.contains_key(&key) {
        return 1;
    }
    *counts.entry(key).and_modify(|count| *count += 1).or_insert(1)
}

impl Survey {
    fn add_template(&mut self, SampledTemplate { path, template, literals }: &mut SampledTemplate) {
        increment_count(&mut self.path_counts, *path);
        match increment_count(&mut self.template_counts, xxh3_64(template)) {
            1 if self.literal_size < MAX_LITERAL_SIZE => {
                self.literal_size += literals.iter().map(|text| size_of_val(text) + text.len()).sum::<usize>();
                self.literals.append(literals);
            }
            2 if self.repeated_size < MAX_REPEATED_SIZE => {
                self.repeated_size += template.len();
                self.repeated_templates.push((*path, std::mem::take(template)));
            }
            _ => {}
        }
    }

    pub fn take_literals(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.literals)
    }

    /// Returns the templates that are cheaper as an index than as words of `language`, and the frequent identifiers.
    pub fn select_shared_items(
        self,
        language: &LanguageModel,
        sampled_share: f64,
    ) -> (SharedList<Vec<u8>>, SharedList<u128>) {
        let estimate_gain = |path: PathId, template: &[u8]| {
            let repeat_count = (self.template_counts[&xxh3_64(template)] - 1) as f32;
            let index_bits = (self.path_counts[&path] as f32 / repeat_count).log2();
            let word_bits = language.estimate_template_bits(template).min(COPY_BITS) + TEMPLATE_OVERHEAD_BITS;
            repeat_count * (word_bits - index_bits) - sampled_share as f32 * (LISTING_BITS + index_bits)
        };
        let scored = self
            .repeated_templates
            .iter()
            .map(|(path, template)| (estimate_gain(*path, template), path.to_index(), template));
        let mut templates: Vec<_> = scored.filter(|&(gain, ..)| gain > 0.0).collect();
        templates.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
        templates.truncate(MAX_SHARED_ITEMS);
        // The templates of one path get consecutive indexes, which its model stores as gaps of 1.
        templates.sort_unstable_by_key(|&(_, path_index, template)| (path_index, template));

        let frequent = self.identifier_counts.iter().filter(|&(_, &count)| count >= MIN_IDENTIFIER_COUNT);
        let mut identifiers: Vec<u128> = frequent.map(|(&identifier, _)| identifier).collect();
        identifiers.sort_unstable();
        (templates.into_iter().map(|(.., template)| template.clone()).collect(), identifiers.into_iter().collect())
    }
}
