//! The file to which fetched sections are appended, still encrypted, so that a restart keeps them.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_net::files::{create_directory_if_absent, remove_file_if_present};

use crate::disk_watchdog::watch_durable_write;

const FILE_NAME: &str = "sections";

/// A stripe, an offset in it, and the section there. Its own tag shows whether it is intact.
type SectionRecord = (Hash, u32, Bytes);

pub(super) struct SectionLog {
    directory: PathBuf,
    file: Option<File>,
    /// What an earlier process has stored, by stripe hash.
    recovered: HashMap<Hash, Vec<(u32, Bytes)>>,
}

impl SectionLog {
    /// Cuts off the record that a crash has left incomplete. An unreadable file counts as empty.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let mut log = Self { directory: directory.to_owned(), file: None, recovered: HashMap::new() };
        let content = std::fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        let mut rest = &content[..];
        while let Ok(((hash, offset, section), next)) = postcard::take_from_bytes::<SectionRecord>(rest) {
            log.recovered.entry(hash).or_default().push((offset, section));
            rest = next;
        }
        if !rest.is_empty() {
            File::options()
                .write(true)
                .open(directory.join(FILE_NAME))?
                .set_len((content.len() - rest.len()) as u64)?;
        }
        Ok(log)
    }

    pub fn take_recovered_sections(&mut self, hash: Hash) -> Vec<(u32, Bytes)> {
        self.recovered.remove(&hash).unwrap_or_default()
    }

    /// Returns once `records` are durable.
    pub fn append_sections(&mut self, records: &[SectionRecord]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let encode_record = |record| postcard::to_stdvec(record).expect("postcard supports a section record");
        watch_durable_write(&self.directory, || {
            let mut file = self.file.take().map_or_else(|| open_file(&self.directory), Ok)?;
            file.write_all(&records.iter().flat_map(encode_record).collect::<Vec<u8>>())?;
            self.file.insert(file).sync_data()
        })
    }

    pub fn clear(&mut self) -> io::Result<()> {
        (self.file, self.recovered) = Default::default();
        remove_file_if_present(&self.directory.join(FILE_NAME))
    }
}

fn open_file(directory: &Path) -> io::Result<File> {
    create_directory_if_absent(directory)?;
    let file = File::options().create(true).append(true).open(directory.join(FILE_NAME))?;
    File::open(directory)?.sync_all().map(|()| file)
}
