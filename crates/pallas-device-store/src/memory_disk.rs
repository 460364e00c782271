//! A disk in memory that tears writes, fails operations and damages files.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::rc::Rc;

use rand::Rng;
use rand::seq::IteratorRandom;

use crate::disk::{BAD_SECTOR, Disk, FileName, SECTOR_BYTES};

/// The unit in which an unsynced write survives a power loss or does not.
const ATOMIC_WRITE_BYTES: usize = 512;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipBit {
        bit_index: usize,
    },
    Overwrite {
        offset: usize,
        length: usize,
    },
    Truncate {
        length: usize,
    },
    Remove,
    /// Every read of the sector that contains `offset` fails.
    BadSector {
        offset: usize,
    },
}

#[derive(Clone, Default)]
struct File {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_ranges: Vec<Range<usize>>,
    /// As on Linux, no later fsync writes what a failed one has left.
    failed_ranges: Vec<Range<usize>>,
    bad_sector_indexes: BTreeSet<usize>,
}

impl File {
    fn persist_range(&mut self, range: Range<usize>) {
        let Some(data) = self.cached.get(range.clone()) else { return };
        self.durable.resize(self.durable.len().max(range.end), 0);
        self.durable[range].copy_from_slice(data);
    }
}

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<u64, File>,
    next_inode: u64,
    inodes: BTreeMap<FileName, u64>,
    /// Each earlier state of `inodes` since the directory was last synced. A power loss may return to any of them.
    earlier_inodes: Vec<BTreeMap<FileName, u64>>,
    remaining_operations: Option<u64>,
    is_full: bool,
    read_count: u64,
    /// The values of `read_count` at which a read fails.
    failing_reads: Range<u64>,
}

impl State {
    fn get_file(&mut self, name: FileName) -> Option<&mut File> {
        self.files.get_mut(self.inodes.get(&name)?)
    }

    fn change_directory(&mut self) -> &mut BTreeMap<FileName, u64> {
        self.earlier_inodes.push(self.inodes.clone());
        &mut self.inodes
    }

    fn create_inode(&mut self) -> u64 {
        self.next_inode += 1;
        self.files.insert(self.next_inode, File::default());
        self.next_inode
    }
}

/// Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct MemoryDisk(Rc<RefCell<State>>);

impl MemoryDisk {
    /// Returns an independent disk in the same state.
    pub fn copy_disk(&self) -> Self {
        Self(Rc::new(RefCell::new(self.0.borrow().clone())))
    }

    /// Makes every changing operation fail after `operation_count` more of them. `None` ends the failures.
    pub fn schedule_failure(&self, operation_count: Option<u64>) {
        self.0.borrow_mut().remaining_operations = operation_count;
    }

    /// Makes `failure_count` reads fail after `success_count` more of them, and changes no byte.
    pub fn schedule_read_errors(&self, success_count: u64, failure_count: u64) {
        let state = &mut *self.0.borrow_mut();
        let start = state.read_count + success_count;
        state.failing_reads = start..start.saturating_add(failure_count);
    }

    /// While `is_full`, no file can grow.
    pub fn set_full(&self, is_full: bool) {
        self.0.borrow_mut().is_full = is_full;
    }

    /// Keeps a random part of what is not synced, and ends the failures.
    pub fn cut_power(&self, rng: &mut impl Rng) {
        let state = &mut *self.0.borrow_mut();
        state.remaining_operations = None;
        state.change_directory();
        state.inodes = state.earlier_inodes.drain(..).choose(rng).expect("the current state was just added");
        state.files.retain(|inode, _| state.inodes.values().any(|linked| linked == inode));
        for file in state.files.values_mut() {
            let probability = [0.0, 0.5, 1.0][rng.random_range(0..3)];
            file.dirty_ranges.append(&mut file.failed_ranges);
            for Range { mut start, end } in std::mem::take(&mut file.dirty_ranges) {
                while start < end {
                    let unit = start..(start + 1).next_multiple_of(ATOMIC_WRITE_BYTES).min(end);
                    start = unit.end;
                    if rng.random_bool(probability) {
                        file.persist_range(unit);
                    }
                }
            }
            file.cached.clone_from(&file.durable);
        }
    }

    pub fn damage_file(&self, name: FileName, damage: Damage) {
        let state = &mut *self.0.borrow_mut();
        let Some(file) = state.get_file(name) else { return };
        for contents in [&mut file.cached, &mut file.durable] {
            match damage {
                Damage::FlipBit { bit_index } => {
                    contents.get_mut(bit_index / 8).into_iter().for_each(|byte| *byte ^= 1 << (bit_index % 8));
                }
                Damage::Overwrite { offset, length } => {
                    contents.iter_mut().skip(offset).take(length).for_each(|byte| *byte = 0xAA);
                }
                Damage::Truncate { length } => contents.truncate(length),
                Damage::Remove => contents.clear(),
                Damage::BadSector { offset } => _ = file.bad_sector_indexes.insert(offset / SECTOR_BYTES),
            }
        }
        if let Damage::Remove = damage {
            state.inodes.remove(&name);
        }
    }

    /// Applies one random [`Damage`] to one random file, and returns both.
    pub fn damage_random_file(&self, rng: &mut impl Rng) -> Option<(FileName, Damage)> {
        let (name, length) = self.list_files().ok()?.into_iter().filter(|(_, length)| *length > 0).choose(rng)?;
        let offset = rng.random_range(0..length as usize);
        let damage = match rng.random_range(0..5) {
            0 => Damage::FlipBit { bit_index: 8 * offset + rng.random_range(0..8) },
            1 => Damage::Overwrite { offset: offset / SECTOR_BYTES * SECTOR_BYTES, length: SECTOR_BYTES },
            2 => Damage::Truncate { length: offset },
            3 => Damage::Remove,
            _ => Damage::BadSector { offset },
        };
        self.damage_file(name, damage);
        Some((name, damage))
    }

    fn start_operation(&self) -> io::Result<RefMut<'_, State>> {
        let mut state = self.0.borrow_mut();
        match &mut state.remaining_operations {
            Some(0) => return Err(io::Error::other("the simulated disk has failed")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<(FileName, u64)>> {
        let state = self.0.borrow();
        Ok(state.inodes.iter().map(|(&name, inode)| (name, state.files[inode].cached.len() as u64)).collect())
    }

    fn read_range(&self, file: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = self.0.borrow_mut();
        state.read_count += 1;
        if state.failing_reads.contains(&(state.read_count - 1)) {
            return Err(io::Error::other("a read of the simulated disk has failed"));
        }
        let sector_indexes = offset as usize / SECTOR_BYTES..(offset as usize + length).div_ceil(SECTOR_BYTES);
        if state.get_file(file).is_some_and(|file| file.bad_sector_indexes.range(sector_indexes).next().is_some()) {
            return Err(BAD_SECTOR.into());
        }
        let rest = state.get_file(file).and_then(|file| file.cached.get(offset as usize..)).unwrap_or_default();
        let (mut data, copied_length) = (vec![0; length], rest.len().min(length));
        data[..copied_length].copy_from_slice(&rest[..copied_length]);
        Ok(data)
    }

    fn write_range(&self, name: FileName, offset: u64, data: &[u8]) -> io::Result<()> {
        let (mut state, range) = (self.start_operation()?, offset as usize..offset as usize + data.len());
        if state.get_file(name).is_none() {
            let inode = state.create_inode();
            state.change_directory().insert(name, inode);
        }
        let (is_full, file) = (state.is_full, state.get_file(name).expect("the file was just created"));
        if is_full && range.end > file.cached.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.cached.resize(file.cached.len().max(range.end), 0);
        file.cached[range.clone()].copy_from_slice(data);
        file.dirty_ranges.push(range);
        Ok(())
    }

    fn sync_files(&self, names: &[FileName]) -> io::Result<()> {
        let result = self.start_operation().map(drop);
        let mut state = self.0.borrow_mut();
        for &name in names {
            let Some(file) = state.get_file(name) else { continue };
            for range in std::mem::take(&mut file.dirty_ranges) {
                if result.is_ok() { file.persist_range(range) } else { file.failed_ranges.push(range) }
            }
        }
        result
    }

    fn rename_file(&self, source: FileName, destination: FileName) -> io::Result<()> {
        let mut state = self.start_operation()?;
        let inode = state.change_directory().remove(&source).ok_or(io::ErrorKind::NotFound)?;
        state.inodes.insert(destination, inode);
        Ok(())
    }

    fn remove_file(&self, file: FileName) -> io::Result<()> {
        self.start_operation()?.change_directory().remove(&file);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *self.start_operation()?;
        state.earlier_inodes.clear();
        state.files.retain(|inode, _| state.inodes.values().any(|linked| linked == inode));
        Ok(())
    }
}
