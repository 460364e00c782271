//! Reads the words of a new template: its final punctuation, then runs of words that each use one model.

use super::Decoder;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::dictionary::language::{END_OF_RUN_MARKER, UNKNOWN_WORD_MARKER};
use crate::block::schema::{
    ADAPTIVE_RUN, BlockColumn, END_OF_RUNS, MAX_TEMPLATE_LENGTH, PathColumn, PathId, get_prose_columns,
};
use crate::block::text::words::{END_OF_WORD, render_character};

impl Decoder<'_> {
    pub(super) fn read_words(&mut self, path: PathId) -> Option<()> {
        let ending = u8::try_from(self.read_count(path, PathColumn::Ending)).ok()?;
        let mut run = self.cells.read(self.get_column(path, PathColumn::FirstRun));
        while run != END_OF_RUNS {
            match run {
                ADAPTIVE_RUN => self.read_adaptive_run(path)?,
                class_index => self.read_static_run(class_index.try_into().ok()?)?,
            }
            run = self.cells.read(self.get_column(path, PathColumn::NextRun));
        }
        self.templates.bytes.extend((ending != 0).then_some(ending));
        self.templates.finish_item()
    }

    fn read_adaptive_run(&mut self, path: PathId) -> Option<()> {
        let word_count = Some(self.read_count(path, PathColumn::WordCount)).filter(|&count| count > 0)?;
        let columns = self.schema.select_word_columns(&mut self.cells, path, word_count);
        (0..word_count).try_for_each(|_| self.read_adaptive_word(columns))
    }

    fn read_static_run(&mut self, class_index: usize) -> Option<()> {
        loop {
            let text = self.class_texts.get_mut(class_index)?;
            let length = memchr::memchr2(END_OF_RUN_MARKER, UNKNOWN_WORD_MARKER, text)?;
            self.templates.bytes.extend_from_slice(text.split_off(..length)?);
            match *text.split_off_first()? {
                END_OF_RUN_MARKER => return Some(()),
                _ => self.read_adaptive_word(get_prose_columns())?,
            }
        }
    }

    fn read_adaptive_word(&mut self, (word_column, character_column): (ColumnId, ColumnId)) -> Option<()> {
        (self.templates.get_pending_length() <= MAX_TEMPLATE_LENGTH).then_some(())?;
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
