//! Assembles a page file in memory.

use std::cell::Cell;
use std::sync::Arc;

use serde::Serialize;

use super::error::Result;
use super::file_name::FileName;
use super::files::FileSet;
use super::page::PageLocation;
use super::page_file::{FORMAT, HEADER_SIZE, KEY_ID_OFFSET, PageFile};

thread_local! {
    /// The buffer of the thread's last file. A new one would cost a page fault for each 4 KiB.
    static CONTENT_BUFFER: Cell<Vec<u8>> = Cell::default();
}

pub(super) struct PageFileWriter<'a> {
    files: &'a FileSet,
    file: Arc<PageFile>,
    content: Vec<u8>,
    /// Reused for the serialized form of each page.
    raw_page: Vec<u8>,
}

impl<'a> PageFileWriter<'a> {
    pub fn new(files: &'a FileSet, name: FileName) -> Self {
        let mut content = CONTENT_BUFFER.take();
        content.clear();
        content.resize(HEADER_SIZE, 0);
        Self { files, file: files.get_handle(name), content, raw_page: Vec::new() }
    }

    pub fn append_page<T: Serialize + ?Sized>(&mut self, value: &T) -> PageLocation {
        self.append_page_with_suffix(value, &[])
    }

    /// Appends a page that holds `prefix`, followed by bytes that are already serialized.
    pub fn append_page_with_suffix<T: Serialize + ?Sized>(&mut self, prefix: &T, suffix: &[u8]) -> PageLocation {
        self.raw_page.clear();
        postcard::to_io(prefix, &mut self.raw_page).expect("postcard supports every page type");
        self.raw_page.extend_from_slice(suffix);
        self.file.get_codec().append_page(&self.raw_page, &mut self.content)
    }

    pub fn finish<T: Serialize>(mut self, root: &T) -> Result<Arc<PageFile>> {
        let header = FORMAT.encode(&self.append_page(root));
        let (start, key_id) = self.content[..HEADER_SIZE].split_at_mut(KEY_ID_OFFSET);
        start[..header.len()].copy_from_slice(&header);
        key_id.copy_from_slice(&self.file.get_codec().key_id.0);
        self.files.write_file(self.file.name, &self.content)?;
        CONTENT_BUFFER.set(self.content);
        Ok(self.file)
    }

    /// Completes a file whose only content is `content`, for [`PageFile::read_content`].
    pub fn finish_with_content<T: Serialize>(mut self, content: &T) -> Result<Arc<PageFile>> {
        let location = self.append_page(content);
        self.finish(&location)
    }
}
