//! The device's [`Storage`](pallas_device_core::storage::Storage) as a log of checksummed records.
//!
//! Every row is in the *main* log, and a row that cannot be replaced is also in the *mirror* log. The code reaches its
//! files only through [`Disk`], so the simulator runs it unchanged. docs/formats/device-store.md describes the files.

mod disk;
mod log;
#[cfg(any(test, feature = "simulation"))]
mod memory_disk;
mod row_key;
mod storage;
#[cfg(test)]
mod tests;

pub use disk::{BAD_SECTOR, Disk, FileName, SECTOR_BYTES, SegmentId, Side};
pub use log::{LogConfig, LogStatistics, measure_row};
#[cfg(any(test, feature = "simulation"))]
pub use memory_disk::{Damage, MemoryDisk};
pub use storage::{LogStorage, convert_io_error};
