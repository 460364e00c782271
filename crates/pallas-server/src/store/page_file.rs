//! An immutable file of pages, with a header that locates its root page.

use std::any::Any;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::versioned::Format;
use pallas_wire::transport::MAX_MESSAGE_BYTES;
use rustix::io::Errno;
use serde::de::DeserializeOwned;

use super::cache::SizedCache;
use super::error::{Result, StoreError};
use super::file_name::FileName;
use super::page::{PageCodec, PageLocation};

pub(super) const FORMAT: Format = Format::new("page file", 6);

/// Holds the version byte and the root's location, padded with zeros, and then the id of the file's key.
pub(super) const HEADER_SIZE: usize = 24;
pub(super) const KEY_ID_OFFSET: usize = HEADER_SIZE - size_of::<KeyId>();

/// A root holds two keys. Those of refused writes are bounded only by the size of a message.
const MAX_ROOT_SIZE: u32 = 2 * MAX_MESSAGE_BYTES as u32;

const METADATA_CACHE_BYTES: u64 = 320 << 20;
const ROW_CACHE_BYTES: u64 = 192 << 20;

/// An upper estimate of the memory of a decoded page per serialized byte. Pages of short rows come close to it.
const MEMORY_PER_RAW_BYTE: u64 = 4;

type PageCache = SizedCache<(FileName, PageLocation), Arc<dyn Any + Send + Sync>>;

/// Where a page is kept after it is read.
#[derive(Clone, Copy)]
pub(super) enum Caching {
    /// Directories and filters, which every read needs. They have a cache of their own, so rows never evict them.
    Metadata,
    Rows,
}

pub struct PageCaches {
    metadata: PageCache,
    rows: PageCache,
}

impl Default for PageCaches {
    fn default() -> Self {
        Self { metadata: SizedCache::new(METADATA_CACHE_BYTES), rows: SizedCache::new(ROW_CACHE_BYTES) }
    }
}

impl PageCaches {
    pub fn clear(&self) {
        self.metadata.clear();
        self.rows.clear();
    }
}

/// Opens its file for each read, so that the count of file descriptors does not grow with the history.
pub(super) struct PageFile {
    pub name: FileName,
    path: PathBuf,
    keyring: Keyring,
    codec: OnceLock<PageCodec>,
    caches: Arc<PageCaches>,
    /// The size of the pages of rows that reads have loaded because the cache lacked them.
    missed_bytes: AtomicU64,
}

impl PageFile {
    pub fn new(name: FileName, path: PathBuf, keyring: Keyring, caches: Arc<PageCaches>) -> Self {
        Self { name, path, keyring, codec: OnceLock::new(), caches, missed_bytes: AtomicU64::new(0) }
    }

    /// An existing file keeps its key, so a rekey invalidates none. A new one gets the newest key.
    pub fn get_codec(&self) -> &PageCodec {
        self.codec.get_or_init(|| {
            let stored_id = self.read_bytes(KEY_ID_OFFSET as u64, size_of::<KeyId>()).ok();
            let stored_id = stored_id.and_then(|bytes| bytes.try_into().ok()).map(KeyId);
            let mut key_ids = stored_id.into_iter().chain([self.keyring.get_newest_id()]);
            key_ids.find_map(|id| PageCodec::new(&self.keyring, id, self.name)).expect("the newest key is known")
        })
    }

    /// Reads the root page. A file of another format version counts as damaged, because it is only a cache.
    pub fn read_root<T: DeserializeOwned>(&self) -> Result<T> {
        let header = self.read_bytes(0, HEADER_SIZE)?;
        let location = FORMAT.strip_version(&header).ok().and_then(|body| postcard::from_bytes(body).ok());
        // The header is not authenticated, so its sizes must not decide large allocations.
        let location = location.filter(|root: &PageLocation| root.stored_size.max(root.raw_size) <= MAX_ROOT_SIZE);
        self.read_page(location.ok_or_else(|| self.report_damage())?)
    }

    pub fn read_page<T: DeserializeOwned>(&self, location: PageLocation) -> Result<T> {
        let mut stored = self.read_bytes(location.offset, location.stored_size as usize)?;
        self.get_codec().decode_page(location, &mut stored).ok_or_else(|| self.report_damage())
    }

    /// Reads a file that consists of one value, of any size.
    pub fn read_content<T: DeserializeOwned>(&self) -> Result<T> {
        self.read_page(self.read_root()?)
    }

    pub fn has_valid_root(&self) -> bool {
        self.read_root::<()>().is_ok()
    }

    /// Returns 0 for a missing file.
    pub fn read_size(&self) -> u64 {
        self.path.metadata().map_or(0, |metadata| metadata.len())
    }

    pub fn load_page<T: DeserializeOwned + Any + Send + Sync>(
        &self,
        location: PageLocation,
        caching: Caching,
    ) -> Result<Arc<T>> {
        let memory_bytes = u64::from(location.raw_size) * MEMORY_PER_RAW_BYTE;
        self.load_page_with(location, caching, || Ok((self.read_page(location)?, memory_bytes)))
    }

    /// Returns the cached page at `location`, or else calls `read_page` for the page and its size in memory.
    pub fn load_page_with<T: Any + Send + Sync>(
        &self,
        location: PageLocation,
        caching: Caching,
        read_page: impl FnOnce() -> Result<(T, u64)>,
    ) -> Result<Arc<T>> {
        let cache = match caching {
            Caching::Metadata => &self.caches.metadata,
            Caching::Rows => &self.caches.rows,
        };
        let cache_key = (self.name, location);
        if let Some(page) = cache.get(&cache_key).and_then(|page| page.downcast().ok()) {
            return Ok(page);
        }
        let (page, memory_bytes) = read_page()?;
        if matches!(caching, Caching::Rows) {
            self.missed_bytes.fetch_add(memory_bytes, Ordering::Relaxed);
        }
        let page = Arc::new(page);
        cache.insert(cache_key, page.clone(), memory_bytes);
        Ok(page)
    }

    pub fn get_missed_bytes(&self) -> u64 {
        self.missed_bytes.load(Ordering::Relaxed)
    }

    pub fn report_damage(&self) -> StoreError {
        StoreError::Damaged { file: self.name }
    }

    fn read_bytes(&self, offset: u64, size: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; size];
        match std::fs::File::open(&self.path).and_then(|file| file.read_exact_at(&mut bytes, offset)) {
            Ok(()) => Ok(bytes),
            Err(error) if is_damage(&error) => Err(self.report_damage()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Returns whether rewriting the file can cure `error`.
fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidInput)
        || Errno::from_io_error(error) == Some(Errno::IO)
}
