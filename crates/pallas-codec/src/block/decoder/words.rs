//! Reads the words of a new template: its final punctuation, then runs of words that each use one model.

use super::Decoder;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::dictionary::language::Word;
use crate::block::schema::{ADAPTIVE_RUN, BlockColumn, END_OF_RUNS, MAX_TEMPLATE_LENGTH, PathColumn, PathId};
use crate::block::text::words::{END_OF_WORD, render_character};

impl Decoder<'_> {
    pub(super) fn read_words(&mut self, path: PathId) -> Option<()> {
        let ending = u8::try_from(self.read_count(path, PathColumn::Ending)).ok()?;
        let mut run = self.cells.read(self.get_column(path, PathColumn::FirstRun));
        while run != END_OF_RUNS {
            self.read_run(path, run)?;
            run = self.cells.read(self.get_column(path, PathColumn::NextRun));
        }
        self.templates.bytes.extend((ending != 0).then_some(ending));
        self.templates.finish_item()
    }

    fn read_run(&mut self, path: PathId, run: i64) -> Option<()> {
        let language = &self.dictionary.language;
        let mut coder = if run == ADAPTIVE_RUN { None } else { Some(language.start_run(run.try_into().ok()?)?) };
        let word_count = Some(self.read_count(path, PathColumn::WordCount)).filter(|&count| count > 0)?;
        let columns = self.schema.select_word_columns(&mut self.cells, path, word_count);
        for _ in 0..word_count {
            (self.templates.get_pending_length() <= MAX_TEMPLATE_LENGTH).then_some(())?;
            match coder.as_mut().map_or(Word::UNKNOWN, |coder| coder.decode_word(&mut self.word_stream)) {
                Word::UNKNOWN => self.read_adaptive_word(columns)?,
                word => self.templates.bytes.extend_from_slice(language.get_text(word)),
            }
        }
        Some(())
    }

    fn read_adaptive_word(&mut self, (word_column, character_column): (ColumnId, ColumnId)) -> Option<()> {
        let index = self.cells.read_usize(word_column);
        if index == self.words.get_item_count() {
            self.cells.observe(BlockColumn::WordCount, index as i64 + 1);
            self.read_characters(character_column)?;
        }
        self.templates.bytes.extend_from_slice(&self.words.bytes[self.words.get_range(index)?]);
        Some(())
    }

    fn read_characters(&mut self, column: ColumnId) -> Option<()> {
        while self.words.get_pending_length() <= MAX_TEMPLATE_LENGTH {
            match self.cells.read(column) {
                END_OF_WORD => return self.words.finish_item(),
                symbol => render_character(symbol, &mut self.words.bytes)?,
            }
        }
        None
    }
}
