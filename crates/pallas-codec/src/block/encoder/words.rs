//! Writes the words of a new template: its final punctuation, then runs of words that each use one model.

use super::Encoder;
use crate::block::columns::ColumnId;
use crate::block::dictionary::language::Word;
use crate::block::schema::{ADAPTIVE_RUN, END_OF_RUNS, PathColumn, PathId, get_prose_columns};
use crate::block::text::words::{END_OF_WORD, parse_character, split_ending, split_words};

impl Encoder<'_> {
    pub(super) fn write_words(&mut self, path: PathId, template: &[u8]) {
        let (text, ending) = split_ending(template);
        self.write_count(path, PathColumn::Ending, ending.unwrap_or(0).into());
        let mut words = Vec::with_capacity(text.len() / 4 + 1);
        words.extend(split_words(&text));
        let words = self.dictionary.language.classify_words(&words);

        let mut run_column = self.schema.get_column(path, PathColumn::FirstRun);
        for run in words.chunk_by(|left, right| left.class_index == right.class_index) {
            let class_index = run[0].class_index;
            self.cells.write(run_column, class_index.map_or(ADAPTIVE_RUN, |index| index as i64));
            let columns = match class_index {
                Some(class_index) => {
                    self.word_runs[class_index].push_run(run.iter().map(|word| word.word));
                    get_prose_columns()
                }
                None => {
                    self.write_count(path, PathColumn::WordCount, run.len());
                    self.schema.select_word_columns(&mut self.cells, path, run.len())
                }
            };
            for word in run.iter().filter(|word| word.word == Word::UNKNOWN) {
                self.write_adaptive_word(columns, word.text);
            }
            run_column = self.schema.get_column(path, PathColumn::NextRun);
        }
        self.cells.write(run_column, END_OF_RUNS);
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
