//! The words of a section of format version 1: one stream for each class, which holds the length of each run too.

use serde::Deserialize;

use super::LanguageModel;
use crate::block::entropy::{RangeDecoder, SlotBudget, SymbolModel};

/// In the text of a decoded stream, these stand for an unknown word and end a run. No template contains them.
pub const UNKNOWN_WORD_MARKER: u8 = 0xFE;
pub const END_OF_RUN_MARKER: u8 = 0xFD;

#[derive(Deserialize)]
pub struct WordStream {
    run_count: usize,
    encoded: bytes::Bytes,
}

/// Predicts a run's length from the magnitudes of the two before it, which tell what field of a record is next.
struct LengthModel {
    symbols: SymbolModel,
    budget: SlotBudget,
    contexts: [u64; 2],
}

impl LengthModel {
    fn new() -> Self {
        let initial_weight = const { std::num::NonZeroU8::new(12).unwrap() };
        Self { symbols: SymbolModel::new(2, initial_weight), budget: SlotBudget::default(), contexts: [0; 2] }
    }

    fn decode_length(&mut self, decoder: &mut RangeDecoder) -> u32 {
        let length = self.symbols.code(decoder, &mut self.budget, &self.contexts, 0, 0) as u32;
        let magnitude = u64::from(length > 2) + u64::from(length > 10);
        self.contexts = [magnitude, self.contexts[0] << 2 | magnitude];
        length
    }
}

impl LanguageModel {
    /// Returns the text of each stream, or `None` if all of it exceeds `max_size`.
    pub fn decode_streams(&self, streams: &[WordStream], mut max_size: usize) -> Option<Vec<Vec<u8>>> {
        let decode_stream = |(class_index, stream)| {
            let text = self.decode_stream(class_index, stream, max_size)?;
            max_size = max_size.checked_sub(text.len())?;
            Some(text)
        };
        streams.iter().enumerate().map(decode_stream).collect()
    }

    fn decode_stream(&self, class_index: usize, stream: &WordStream, max_size: usize) -> Option<Vec<u8>> {
        let (mut decoder, mut lengths, mut text) = (RangeDecoder::new(&stream.encoded), LengthModel::new(), Vec::new());
        for _ in 0..stream.run_count {
            let mut run = self.start_run(class_index)?;
            for _ in 0..lengths.decode_length(&mut decoder).max(1) {
                (text.len() <= max_size).then_some(())?;
                if !run.append_word(&mut decoder, &mut text) {
                    text.push(UNKNOWN_WORD_MARKER);
                }
            }
            text.push(END_OF_RUN_MARKER);
        }
        Some(text)
    }
}
