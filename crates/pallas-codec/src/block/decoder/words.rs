//! Reads the words of a new template: its final punctuation, then runs that are each a copy or use one model.

use super::Decoder;
use crate::block::columns::{CellCoder, ColumnId};
use crate::block::dictionary::language::{END_OF_RUN_MARKER, UNKNOWN_WORD_MARKER};
use crate::block::schema::{
    ADAPTIVE_RUN, BlockColumn, COPY_RUN, END_OF_RUNS, MAX_TEMPLATE_LENGTH, PASSAGE_RUN, PathColumn, PathId,
    get_prose_columns,
};
use crate::block::text::words::{END_OF_WORD, render_character};

impl Decoder<'_> {
    /// Decodes a section that holds texts instead of entries. A space precedes each.
    pub fn visit_texts(mut self, mut visit_text: impl FnMut(&[u8])) -> Option<()> {
        for index in 0..self.entry_count {
            self.read_words(PathId::NAMES)?;
            let range = self.templates.get_range(index)?;
            self.consume_size(range.len())?;
            visit_text(&self.templates.bytes[range]);
        }
        (self.remaining_size == 0).then_some(())
    }

    pub(super) fn read_words(&mut self, path: PathId) -> Option<()> {
        let ending = u8::try_from(self.read_count(path, PathColumn::Ending)).ok()?;
        let mut run_column = PathColumn::FirstRun;
        loop {
            let run = self.cells.read(self.get_column(path, std::mem::replace(&mut run_column, PathColumn::NextRun)));
            if self.version_1.is_none() {
                self.cells.observe(BlockColumn::LastRun, run);
            }
            match run {
                END_OF_RUNS => break,
                ADAPTIVE_RUN => self.read_adaptive_run(path)?,
                class_index if self.version_1.is_some() => self.read_version_1_run(class_index.try_into().ok()?)?,
                COPY_RUN | PASSAGE_RUN => self.read_copy(path, run == PASSAGE_RUN)?,
                class_index => self.read_static_run(path, class_index.try_into().ok()?)?,
            }
        }
        self.templates.bytes.extend((ending != 0).then_some(ending));
        self.templates.finish_item()
    }

    fn read_copy(&mut self, path: PathId, is_passage: bool) -> Option<()> {
        let start = match is_passage {
            true => self.read_count(path, PathColumn::PassageOffset),
            false => self.templates.bytes.len().checked_sub(self.read_count(path, PathColumn::CopyDistance))?,
        };
        let source = start..start.checked_add(self.read_count(path, PathColumn::CopyLength))?;
        self.check_template_length().filter(|()| !source.is_empty())?;
        match is_passage {
            true => self.templates.bytes.extend_from_slice(self.dictionary.passages.get_text().get(source)?),
            false if source.end <= self.templates.bytes.len() => self.templates.bytes.extend_from_within(source),
            false => return None,
        }
        Some(())
    }

    fn read_static_run(&mut self, path: PathId, class_index: usize) -> Option<()> {
        let word_count = self.read_word_count(path)?;
        self.cells.observe(BlockColumn::TextClass, class_index as i64);
        let mut run = self.dictionary.language.start_run(class_index)?;
        for _ in 0..word_count {
            self.check_template_length()?;
            if !run.append_word(&mut self.word_stream, &mut self.templates.bytes) {
                self.read_adaptive_word(get_prose_columns())?;
            }
        }
        Some(())
    }

    fn read_word_count(&mut self, path: PathId) -> Option<usize> {
        Some(self.read_count(path, PathColumn::WordCount)).filter(|&count| count > 0)
    }

    #[inline]
    fn check_template_length(&self) -> Option<()> {
        (self.templates.get_pending_length() <= MAX_TEMPLATE_LENGTH).then_some(())
    }

    fn read_adaptive_run(&mut self, path: PathId) -> Option<()> {
        let word_count = self.read_word_count(path)?;
        let columns = self.schema.select_word_columns(&mut self.cells, path, word_count);
        (0..word_count).try_for_each(|_| self.read_adaptive_word(columns))
    }

    fn read_version_1_run(&mut self, class_index: usize) -> Option<()> {
        loop {
            let text = self.version_1.as_mut()?.class_texts.get_mut(class_index)?;
            let length = memchr::memchr2(END_OF_RUN_MARKER, UNKNOWN_WORD_MARKER, text)?;
            self.templates.bytes.extend_from_slice(text.split_off(..length)?);
            match *text.split_off_first()? {
                END_OF_RUN_MARKER => return Some(()),
                _ => self.read_adaptive_word(get_prose_columns())?,
            }
        }
    }

    fn read_adaptive_word(&mut self, (word_column, character_column): (ColumnId, ColumnId)) -> Option<()> {
        self.check_template_length()?;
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
