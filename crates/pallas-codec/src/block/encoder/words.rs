//! Writes the words of a new template: its final punctuation, then runs that are each a copy or use one model.

use std::ops::Range;

use super::Encoder;
use super::copies::TextCopy;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::dictionary::language::Word;
use crate::block::schema::{
    ADAPTIVE_RUN, BlockColumn, COPY_RUN, END_OF_RUNS, PASSAGE_RUN, PathColumn, PathId, get_prose_columns,
};
use crate::block::text::words::{END_OF_WORD, parse_character, split_ending, split_words};

/// A template at its first use in a section.
pub struct SampledTemplate {
    pub path: PathId,
    pub template: Vec<u8>,
    /// The runs of its words that are not copies.
    pub literals: Vec<Vec<u8>>,
}

impl Encoder<'_> {
    pub fn write_words(&mut self, path: PathId, template: &[u8]) {
        let (text, ending) = split_ending(template);
        let mut words = Vec::with_capacity(text.len() / 4 + 1);
        words.extend(split_words(&text));
        let mut offsets = Vec::with_capacity(words.len() + 1);
        offsets.push(self.template_text.len());
        words.iter().enumerate().for_each(|(index, word)| offsets.push(offsets[index] + word.len()));
        self.template_text.extend_from_slice(&text);
        let copies = self.find_copies(&words, &offsets);
        self.template_text.extend(ending);

        let literal_starts = std::iter::once(0).chain(copies.iter().map(|copy| copy.words.end));
        let literal_ends = copies.iter().map(|copy| copy.words.start).chain([words.len()]);
        let literals = literal_starts.zip(literal_ends).map(|(start, end)| &words[start..end]);
        self.word_count += literals.clone().map(<[_]>::len).sum::<usize>();
        if let Some(sampled_templates) = &mut self.sampled_templates {
            let literals = literals.filter(|words| !words.is_empty()).map(<[_]>::concat).collect();
            return sampled_templates.push(SampledTemplate { path, template: template.to_vec(), literals });
        }

        self.write_count(path, PathColumn::Ending, ending.unwrap_or(0).into());
        let mut run_column = PathColumn::FirstRun;
        for (index, literal) in literals.enumerate() {
            self.write_literal_runs(path, &mut run_column, literal);
            if let Some(copy) = copies.get(index) {
                self.write_run(path, &mut run_column, if copy.is_passage { PASSAGE_RUN } else { COPY_RUN });
                self.write_copy(path, copy, offsets[copy.words.start]..offsets[copy.words.end]);
            }
        }
        self.write_run(path, &mut run_column, END_OF_RUNS);
    }

    fn write_run(&mut self, path: PathId, run_column: &mut PathColumn, run: i64) {
        self.cells.write(self.schema.get_column(path, std::mem::replace(run_column, PathColumn::NextRun)), run);
        self.cells.observe(BlockColumn::LastRun, run);
    }

    fn write_copy(&mut self, path: PathId, copy: &TextCopy, destination: Range<usize>) {
        match copy.is_passage {
            true => self.write_count(path, PathColumn::PassageOffset, copy.source_offset),
            false => self.write_count(path, PathColumn::CopyDistance, destination.start - copy.source_offset),
        }
        self.write_count(path, PathColumn::CopyLength, destination.len());
    }

    fn write_literal_runs(&mut self, path: PathId, run_column: &mut PathColumn, words: &[&[u8]]) {
        let language = &self.dictionary.language;
        let words = language.classify_words(words, self.hints.text_class);
        for run in words.chunk_by(|left, right| left.class_index == right.class_index) {
            let class_index = run[0].class_index;
            self.write_run(path, run_column, class_index.map_or(ADAPTIVE_RUN, |index| index as i64));
            self.write_count(path, PathColumn::WordCount, run.len());
            let columns = match class_index {
                Some(class_index) => {
                    self.hints.text_class = Some(class_index);
                    self.cells.observe(BlockColumn::TextClass, class_index as i64);
                    language.encode_run(&mut self.word_stream, class_index, run.iter().map(|word| word.word));
                    get_prose_columns()
                }
                None => self.schema.select_word_columns(&mut self.cells, path, run.len()),
            };
            for word in run.iter().filter(|word| word.word == Word::UNKNOWN) {
                self.write_adaptive_word(columns, word.text);
            }
        }
    }

    fn write_adaptive_word(&mut self, (word_column, character_column): (ColumnId, ColumnId), mut word: &[u8]) {
        if self.words.write_index(&mut self.cells, word_column, word).1 {
            while !word.is_empty() {
                let (symbol, length) = parse_character(word);
                self.cells.write(character_column, symbol);
                word = &word[length..];
            }
            self.cells.write(character_column, END_OF_WORD);
        }
    }
}
