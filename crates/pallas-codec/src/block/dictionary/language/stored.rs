//! The stored form of a language model.

use serde::{Deserialize, Serialize};

use super::linking::{ContextTree, Linker, Successor, WordNumbering};
use super::{LanguageModel, MAX_CLASS_COUNT, MAX_SLOT_COUNT, MAX_VOCABULARY_SIZE, Word};
use crate::block::dictionary::packed_integers::PackedIntegers;
use crate::compression::decompress;

/// The vocabulary is compressed once per segment, so the highest regular level is fast enough.
const VOCABULARY_COMPRESSION_LEVEL: i32 = 19;

#[derive(Serialize, Deserialize)]
struct StoredTree {
    /// Ascending, so that they are stored as differences.
    root_words: PackedIntegers,
    other_words: PackedIntegers,
    weights: PackedIntegers,
    child_sizes: PackedIntegers,
    escape_weights: PackedIntegers,
}

#[derive(Serialize, Deserialize)]
pub struct StoredLanguageModel {
    /// Each word is a prefix of the word before it, followed by a suffix.
    prefix_lengths: PackedIntegers,
    suffix_lengths: PackedIntegers,
    compressed_suffixes: Vec<u8>,
    trees: Vec<StoredTree>,
    /// Format version 1 numbers all words by the vocabulary.
    #[serde(skip)]
    pub is_version_1: bool,
}

impl StoredTree {
    fn encode(tree: &ContextTree, word_count: usize) -> Self {
        // Ranks do not depend on the text of the words.
        let words = Vec::from_iter((0..=word_count as u32).map(Word));
        let linker = Linker::link_tree(tree, &words, WordNumbering::Vocabulary, MAX_SLOT_COUNT);
        let (root, ranks) = (&tree.successors[..tree.root_size], linker.expect("a trained tree is valid").ranks);
        Self {
            root_words: PackedIntegers::pack_deltas(root.iter().map(|successor| successor.word_index.into())),
            other_words: PackedIntegers::pack(ranks.into_iter()),
            weights: PackedIntegers::pack(tree.successors.iter().map(|successor| successor.weight.into())),
            child_sizes: PackedIntegers::pack(tree.successors.iter().map(|successor| successor.child_size.into())),
            escape_weights: PackedIntegers::pack(tree.escape_weights.iter().map(|&weight| weight.into())),
        }
    }

    fn decode(&self) -> Option<ContextTree> {
        let root_words: Vec<i64> = self.root_words.unpack_deltas(MAX_SLOT_COUNT)?.collect();
        let words = root_words.iter().copied().chain(self.other_words.unpack(MAX_SLOT_COUNT)?);
        let fields = words.zip(self.weights.unpack(MAX_SLOT_COUNT)?).zip(self.child_sizes.unpack(MAX_SLOT_COUNT)?);
        let successors = fields.map(|((word_index, weight), child_size)| Successor {
            word_index: word_index as u32,
            weight: weight as u32,
            child_size: child_size as u32,
        });
        let escape_weights = self.escape_weights.unpack(MAX_SLOT_COUNT)?.map(|weight| weight as u32).collect();
        Some(ContextTree { root_size: root_words.len(), successors: successors.collect(), escape_weights })
    }
}

impl StoredLanguageModel {
    /// `words` are in ascending order, and have the indexes from 1.
    pub(super) fn encode(words: &[&[u8]], trees: &[ContextTree]) -> Self {
        let previous_words = std::iter::once(&[][..]).chain(words.iter().copied());
        let parts: Vec<(&[u8], &[u8])> = (words.iter().zip(previous_words))
            .map(|(word, previous)| word.split_at(word.iter().zip(previous).take_while(|(a, b)| a == b).count()))
            .collect();
        let suffixes: Vec<u8> = parts.iter().flat_map(|(_, suffix)| *suffix).copied().collect();
        Self {
            prefix_lengths: PackedIntegers::pack(parts.iter().map(|(prefix, _)| prefix.len() as i64)),
            suffix_lengths: PackedIntegers::pack(parts.iter().map(|(_, suffix)| suffix.len() as i64)),
            compressed_suffixes: zstd::bulk::compress(&suffixes, VOCABULARY_COMPRESSION_LEVEL)
                .expect("the compression level is valid"),
            trees: trees.iter().map(|tree| StoredTree::encode(tree, words.len())).collect(),
            is_version_1: false,
        }
    }

    pub fn decode(&self) -> Option<LanguageModel> {
        let mut model = LanguageModel::default();
        let words = self.decode_vocabulary(&mut model.vocabulary)?;
        (self.trees.len() <= MAX_CLASS_COUNT).then_some(())?;
        let mut remaining_slot_count = MAX_SLOT_COUNT;
        for tree in &self.trees {
            let numbering = if self.is_version_1 { WordNumbering::Vocabulary } else { WordNumbering::Rank };
            let linker = Linker::link_tree(&tree.decode()?, &words, numbering, remaining_slot_count)?;
            let class = linker.finish();
            remaining_slot_count -= class.slots.len();
            model.classes.push(class);
        }
        Some(model)
    }

    fn decode_vocabulary(&self, vocabulary: &mut Vec<u8>) -> Option<Vec<Word>> {
        let mut suffixes = &decompress(&self.compressed_suffixes, MAX_VOCABULARY_SIZE).ok()?[..];
        let (mut words, mut text) = (vec![Word::UNKNOWN], Vec::new());
        let prefix_lengths = self.prefix_lengths.unpack(MAX_SLOT_COUNT)?;
        for (prefix_length, suffix_length) in prefix_lengths.zip(self.suffix_lengths.unpack(MAX_SLOT_COUNT)?) {
            text.truncate(prefix_length as usize);
            text.extend_from_slice(suffixes.split_off(..suffix_length as usize)?);
            // The encoder finds a word by its text, which must therefore be unique and not empty.
            (text[..] > vocabulary[words.last()?.get_range()]).then_some(())?;
            let length = u8::try_from(text.len()).ok()?;
            words.push(Word((vocabulary.len() as u32) << u8::BITS | u32::from(length)));
            vocabulary.extend_from_slice(&text);
            (vocabulary.len() <= MAX_VOCABULARY_SIZE).then_some(())?;
        }
        Some(words)
    }
}
