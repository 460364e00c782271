//! Controls `shim.c`, which gives a node power loss, a full disk and a wrong clock without privileges.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use bytes::Buf;

use crate::files;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));
const LIBRARY_FILE: &str = "shim.so";
const UNDO_HEADER_BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub enum DiskFault {
    Full,
    FailingFsync,
    StalledFsync,
}

/// The shim's state for one node.
pub struct Shim {
    /// The library itself is stored beside this directory, and shared by all nodes.
    directory: PathBuf,
}

impl Shim {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Makes `command` load the shim. Undo logs of an earlier process remain, as its dirty pages would.
    pub fn configure_command(&self, command: &mut Command, clock_offset_s: i64) -> Result<()> {
        ensure!(!LIBRARY.is_empty(), "power_loss, fill_disk and clock_offset need Linux with the GNU C library");
        files::create_directory(&self.directory)?;
        let library_path = self.directory.with_file_name(LIBRARY_FILE);
        if !library_path.exists() {
            fs::write(&library_path, LIBRARY)?;
        }
        // LD_PRELOAD cannot quote a path with spaces or colons, so it gets a relative one.
        command
            .current_dir(&self.directory)
            .env("LD_PRELOAD", format!("../{LIBRARY_FILE}"))
            .env("PALLAS_SHIM_DIRECTORY", &self.directory)
            .env("PALLAS_SHIM_CLOCK_OFFSET_S", clock_offset_s.to_string());
        Ok(())
    }

    /// Makes the node kill itself after `operation_count` more writes, truncations and fsyncs.
    pub fn schedule_kill(&self, operation_count: usize) -> Result<()> {
        Ok(fs::write(self.directory.join("kill-countdown"), vec![0; operation_count])?)
    }

    /// Makes the node kill itself at the start of the fsync that follows `fsync_count` others.
    pub fn schedule_kill_at_fsync(&self, fsync_count: usize) -> Result<()> {
        Ok(fs::write(self.directory.join("fsync-countdown"), vec![0; fsync_count])?)
    }

    /// Makes `network_id` the mark of the UDP sockets that the node creates from now on.
    pub fn set_network_id(&self, network_id: usize) -> Result<()> {
        Ok(fs::write(self.directory.join("network-id"), vec![0; network_id])?)
    }

    pub fn set_disk_fault(&self, fault: DiskFault, is_active: bool) -> Result<()> {
        let path = self.directory.join(match fault {
            DiskFault::Full => "disk-full",
            DiskFault::FailingFsync => "fsync-fails",
            DiskFault::StalledFsync => "fsync-stalls",
        });
        if is_active {
            files::create_directory(&self.directory)?;
            File::create(path)?;
        } else if path.exists() {
            fs::remove_file(path)?;
        }
        Ok(())
    }

    /// Makes the reads of `offsets` fail with EIO in each file whose path contains `pattern`. It replaces the last call.
    pub fn set_read_errors(&self, pattern: &str, offsets: std::ops::Range<u32>) -> Result<()> {
        Ok(fs::write(self.directory.join("read-errors"), format!("{pattern} {} {}", offsets.start, offsets.end))?)
    }

    /// Prepares [`Self::discard_unsynced_names`] for directories that the node has yet to fill.
    pub fn track_names(&self) -> Result<()> {
        Ok(fs::write(self.directory.join("track-names"), "")?)
    }

    /// Returns `directory` of a stopped node, and each below it, to its entries at its last fsync.
    pub fn discard_unsynced_names(&self, directory: &Path) -> Result<()> {
        let names = self.directory.join(format!("names-{}", directory.metadata()?.ino()));
        files::create_directory(&names)?;
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            match (entry.file_type()?.is_dir(), names.join(entry.file_name()).is_dir()) {
                (true, true) => self.discard_unsynced_names(&entry.path())?,
                (true, false) => fs::remove_dir_all(entry.path())?,
                (false, _) => fs::remove_file(entry.path())?,
            }
        }
        for (path, _) in files::list_files(&names) {
            fs::hard_link(&path, directory.join(path.strip_prefix(&names)?))?;
        }
        Ok(())
    }

    /// Returns each file of a stopped node to its contents at its last fsync.
    pub fn discard_unsynced_writes(&self, data_directory: &Path) -> Result<()> {
        for (path, metadata) in files::list_files(data_directory) {
            let log_path = self.directory.join(metadata.ino().to_string());
            if log_path.exists() {
                apply_undo_log(&fs::read(log_path)?, &path)
                    .with_context(|| format!("cannot discard the unsynced writes of {}", path.display()))?;
            }
        }
        self.clear_state()
    }

    /// Forgets the undo logs. Required when the lab replaces a node's files, whose inode numbers may be reused.
    pub fn clear_state(&self) -> Result<()> {
        files::remove_directory(&self.directory)
    }
}

fn apply_undo_log(mut log: &[u8], path: &Path) -> Result<()> {
    if log.len() < UNDO_HEADER_BYTES {
        return Ok(()); // The process was killed before its first change.
    }
    let (synced_size, log_size) = (log.get_u64_ne(), log.get_u64_ne() as usize);
    let Some(record_bytes) = log_size.checked_sub(UNDO_HEADER_BYTES) else { return Ok(()) };
    let mut remaining = log.get(..record_bytes).context("the undo log is truncated")?;
    let mut records = Vec::new();
    while !remaining.is_empty() {
        let (offset, length) = (remaining.try_get_u64_ne()?, remaining.try_get_u64_ne()? as usize);
        records.push((offset, remaining.split_off(..length).context("an undo record is truncated")?));
    }
    let file = File::options().write(true).open(path)?;
    records.iter().rev().try_for_each(|(offset, data)| file.write_all_at(data, *offset))?;
    Ok(file.set_len(synced_size)?)
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::io::{ErrorKind, Write};
    use std::time::{Duration, SystemTime};

    use super::*;

    const DATA_DIRECTORY_VARIABLE: &str = "PALLAS_SHIM_TEST_DIRECTORY";

    /// Runs the calling test again in a child process under the shim, where it executes only `child_body`. Then cuts
    /// the power and returns the data directory.
    fn run_until_power_loss(clock_offset_s: i64, child_body: fn(&Path, &Shim)) -> tempfile::TempDir {
        if let Some(data_directory) = std::env::var_os(DATA_DIRECTORY_VARIABLE) {
            child_body(Path::new(&data_directory), &Shim::new(std::env::current_dir().unwrap()));
            std::process::exit(0);
        }
        let (data_directory, shim_root) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let shim = Shim::new(shim_root.path().join("with space/node"));
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]);
        shim.configure_command(command.env(DATA_DIRECTORY_VARIABLE, data_directory.path()), clock_offset_s).unwrap();
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
        shim.discard_unsynced_writes(data_directory.path()).unwrap();
        data_directory
    }

    #[test]
    fn power_loss_keeps_exactly_the_synced_contents() {
        let directory = run_until_power_loss(0, |directory, _| {
            let mut file = File::create(directory.join("synced")).unwrap();
            file.write_all(&[1; 50_000]).unwrap();
            file.sync_all().unwrap();
            file.write_all_at(&[2; 50_000], 0).unwrap();
            file.sync_data().unwrap();
            file.write_all_at(&[3; 30_000], 10).unwrap();
            file.write_all_at(&[4; 70_000], 20).unwrap();
            file.set_len(5).unwrap();
            file.write_all(b"appended").unwrap();
            fs::write(directory.join("temporary"), "never synced").unwrap();
            fs::rename(directory.join("temporary"), directory.join("renamed")).unwrap();
        });
        assert_eq!(fs::read(directory.path().join("synced")).unwrap(), [2; 50_000]);
        assert_eq!(fs::read_to_string(directory.path().join("renamed")).unwrap(), "");
    }

    #[test]
    fn full_disk_refuses_growth_but_allows_overwrites() {
        let directory = run_until_power_loss(0, |directory, shim| {
            let mut file = File::create(directory.join("file")).unwrap();
            file.write_all(b"old").unwrap();
            shim.set_disk_fault(DiskFault::Full, true).unwrap();
            assert_eq!(file.write_all(b"more").unwrap_err().kind(), ErrorKind::StorageFull);
            file.write_all_at(b"new", 0).unwrap();
            file.sync_all().unwrap();
        });
        assert_eq!(fs::read_to_string(directory.path().join("file")).unwrap(), "new");
    }

    #[test]
    fn clock_offset_moves_the_wall_clock() {
        run_until_power_loss(-1_000_000_000, |directory, _| {
            let real_time = directory.metadata().unwrap().modified().unwrap();
            assert!(real_time.duration_since(SystemTime::now()).unwrap() > Duration::from_secs(999_000_000));
        });
    }
}
