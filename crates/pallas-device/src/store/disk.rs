//! The log's files in the data directory.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use pallas_device_store::{BAD_SECTOR, Disk, FileName, SECTOR_BYTES};
use pallas_net::files::remove_file_if_present;
use rustix::io::Errno;

use super::overwrite_reserve::write_with_reserve;

const MAX_OPEN_FILES: usize = 8;

/// A sector is bad once its reads have failed with EIO for this long.
const BAD_SECTOR_DELAY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct DiskCounters {
    pub fsync_count: Cell<u64>,
    pub flash_bytes: Cell<u64>,
    /// For each file and sector index whose last read has failed, the time of the first failure.
    read_failure_times: RefCell<BTreeMap<(FileName, u64), Instant>>,
}

struct OpenFile {
    name: FileName,
    file: Arc<File>,
    /// The page in which the last write ended, unless it has been synced. Another write to it costs no more flash.
    dirty_page: Cell<Option<u64>>,
}

pub struct DirectoryDisk {
    directory: PathBuf,
    /// The most recently used first.
    open_files: RefCell<VecDeque<Rc<OpenFile>>>,
    counters: Rc<DiskCounters>,
    /// Started when they are first needed.
    sync_threads: RefCell<Vec<SyncThread>>,
}

/// The channels of a thread that syncs files, and ends when this value is dropped.
struct SyncThread {
    requests: mpsc::Sender<Arc<File>>,
    results: mpsc::Receiver<io::Result<()>>,
}

impl SyncThread {
    fn spawn() -> io::Result<Self> {
        let ((requests, files), (result_sender, results)) = (mpsc::channel::<Arc<File>>(), mpsc::channel());
        let sync_files = move || files.iter().try_for_each(|file| result_sender.send(file.sync_data()));
        std::thread::Builder::new().name("pallas-fsync".into()).spawn(sync_files)?;
        Ok(Self { requests, results })
    }
}

impl DirectoryDisk {
    pub fn new(directory: &Path, counters: Rc<DiskCounters>) -> Self {
        Self {
            directory: directory.to_owned(),
            open_files: RefCell::default(),
            counters,
            sync_threads: RefCell::default(),
        }
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        self.directory.join(name.to_string())
    }

    fn open_file(&self, name: FileName, may_create: bool) -> io::Result<Rc<OpenFile>> {
        let file = match self.take_open_file(name) {
            Some(file) => file,
            None => {
                let mut options = File::options();
                let file = options.read(true).write(true).create(may_create).mode(0o600).open(self.get_path(name))?;
                Rc::new(OpenFile { name, file: file.into(), dirty_page: Cell::default() })
            }
        };
        let mut open_files = self.open_files.borrow_mut();
        open_files.push_front(file.clone());
        open_files.truncate(MAX_OPEN_FILES);
        Ok(file)
    }

    fn take_open_file(&self, name: FileName) -> Option<Rc<OpenFile>> {
        let mut open_files = self.open_files.borrow_mut();
        open_files.iter().position(|file| file.name == name).and_then(|index| open_files.remove(index))
    }
}

impl Disk for DirectoryDisk {
    fn list_files(&self) -> io::Result<Vec<(FileName, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if let Some(name) = entry.file_name().to_str().and_then(FileName::parse) {
                files.push((name, entry.metadata()?.len()));
            }
        }
        Ok(files)
    }

    fn read_range(&self, name: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (mut data, mut read_bytes) = (vec![0; length], 0);
        let open_file = match self.open_file(name, false) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(data),
            result => result?,
        };
        let mut failure_times = self.counters.read_failure_times.borrow_mut();
        while read_bytes < length {
            let position = offset + read_bytes as u64;
            let sector_end = length.min(read_bytes + SECTOR_BYTES - position as usize % SECTOR_BYTES);
            // Only the read of a single sector shows which one is unreadable.
            let mut read_until = |end| open_file.file.read_at(&mut data[read_bytes..end], position);
            read_bytes += match read_until(length).or_else(|_| read_until(sector_end)) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => 0,
                Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                    let sector_index = position / SECTOR_BYTES as u64;
                    let failure_time = failure_times.entry((name, sector_index)).or_insert_with(Instant::now);
                    let is_bad = failure_time.elapsed() >= BAD_SECTOR_DELAY;
                    return Err(if is_bad { io::Error::new(BAD_SECTOR, error) } else { error });
                }
                result => result?,
            };
        }
        let sector_indexes = offset / SECTOR_BYTES as u64..(offset + length as u64).div_ceil(SECTOR_BYTES as u64);
        failure_times.retain(|(file, sector_index), _| *file != name || !sector_indexes.contains(sector_index));
        Ok(data)
    }

    #[cfg(any(target_os = "linux", target_os = "android"))]
    fn evict_cached_pages(&self) {
        // The advice is optional for a file system, and a read reports any error again.
        for (name, _) in self.list_files().unwrap_or_default() {
            if let Ok(file) = File::open(self.get_path(name)) {
                _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
            }
        }
    }

    fn write_range(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        let (open_file, page_bytes) = (self.open_file(name, true)?, SECTOR_BYTES as u64);
        let (first_page, end_page) = (offset / page_bytes, (offset + data.len() as u64).div_ceil(page_bytes));
        let was_dirty = open_file.dirty_page.replace(end_page.checked_sub(1)) == Some(first_page);
        let page_count = (end_page - first_page).saturating_sub(was_dirty.into());
        self.counters.flash_bytes.update(|bytes| bytes + page_count * page_bytes);
        let is_overwrite = || open_file.file.metadata().is_ok_and(|file| offset + data.len() as u64 <= file.len());
        write_with_reserve(&self.directory, is_overwrite, || open_file.file.write_all_at(data, offset))
    }

    /// The fsyncs run concurrently, so that a second copy adds no latency.
    fn sync_files(&self, names: &[FileName]) -> io::Result<()> {
        let open_files: Vec<_> = names.iter().map(|&name| self.open_file(name, false)).collect::<io::Result<_>>()?;
        open_files.iter().for_each(|open_file| open_file.dirty_page.set(None));
        self.counters.fsync_count.update(|count| count + names.len() as u64);
        let Some((first, others)) = open_files.split_first() else { return Ok(()) };
        let mut threads = self.sync_threads.borrow_mut();
        while threads.len() < others.len() {
            threads.push(SyncThread::spawn()?);
        }
        for (thread, other) in threads.iter().zip(others) {
            thread.requests.send(other.file.clone()).map_err(io::Error::other)?;
        }
        let receive_result = |thread: &SyncThread| thread.results.recv().map_err(io::Error::other)?;
        threads[..others.len()].iter().map(receive_result).fold(first.file.sync_data(), Result::and)
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        self.take_open_file(source);
        fs::rename(self.get_path(source), self.get_path(destination))
    }

    fn remove_file(&self, name: FileName) -> io::Result<()> {
        self.take_open_file(name);
        remove_file_if_present(&self.get_path(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.counters.fsync_count.update(|count| count + 1);
        File::open(&self.directory)?.sync_all()
    }
}
