//! Backups of a synthetic server, whose stripes are arbitrary bytes.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pallas_codec::cipher::DataKey;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::files::list_directory;
use pallas_wire::ids::{BatchPosition, Epoch};
use pallas_wire::register::Version;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::{BackupSummary, BackupWriter, Trigger, verify_backup};
use crate::copy::batch_log::StoredBatch;
use crate::copy::high_water_mark::HighWaterMark;
use crate::copy::value_directory::ValueDirectory;
use crate::copy::value_file::ValueFile;
use crate::copy::{CopyError, CopySnapshot, CopyWriter, list_stripes};

struct Fixture {
    root: TempDir,
    server: PathBuf,
    backup: PathBuf,
    value: ValueFile,
    erasure_digest: Option<Hash>,
}

impl Fixture {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let (server, backup) = (root.path().join("server"), root.path().join("backup"));
        fs::create_dir_all(server.join("stripes")).unwrap();
        let mut value = ValueFile::create_quarantine(BTreeSet::new(), BTreeSet::new());
        value.summary.is_complete = true;
        value.summary.version = Version { epoch: Epoch { generation: 0, number: 1 }, counter: 0 };
        Self { root, server, backup, value, erasure_digest: Some(Hash::default()) }
    }

    /// Gives the server a value at the next position, which lists exactly the stripes with `stripe_numbers`.
    fn seal_stripes(&mut self, stripe_numbers: impl IntoIterator<Item = u64>) {
        list_files(&self.server.join("stripes")).iter().for_each(|path| fs::remove_file(path).unwrap());
        let write_stripe = |number: u64| {
            fs::write(get_stripe_path(&self.server, number), number.to_le_bytes()).unwrap();
            Hash::compute(&number.to_le_bytes())
        };
        let summary = &mut self.value.summary;
        summary.stripes.required = stripe_numbers.into_iter().map(write_stripe).collect();
        summary.version.counter += 1;
        summary.sealed_position = WritePosition(summary.version.counter);
    }

    fn run_writer(&self, writer: &mut BackupWriter) -> Result<BackupSummary, CopyError> {
        let mut mark = HighWaterMark::default();
        (mark.batch_epoch, mark.last_batch) = (self.value.summary.version.epoch, self.value.summary.last_batch);
        let (mark, erasure_digest) = (Some(mark), self.erasure_digest);
        writer.copy_running_server(|_| {
            Ok(CopySnapshot { values: vec![self.value.clone()], mark, erasure_digest, ..CopySnapshot::default() })
        })
    }

    fn update_backup(&self) -> Result<BackupSummary, CopyError> {
        self.run_writer(&mut BackupWriter::new(&self.server, &self.backup, Trigger::Schedule))
    }

    /// Writes the value and a mark to the server's disk.
    fn store_value(&self) -> ValueDirectory {
        let mut values = ValueDirectory::read(&self.server);
        values.create_directory().unwrap();
        values.write_value(self.value.clone(), true).unwrap();
        HighWaterMark::default().write_durably(&self.server).unwrap();
        values
    }

    fn back_up_stopped_server(&self) -> Result<BackupSummary, CopyError> {
        BackupWriter::new(&self.server, &self.backup, Trigger::Command).copy_stopped_server()
    }

    fn seal_and_back_up(&mut self, stripe_numbers: impl IntoIterator<Item = u64>) {
        self.seal_stripes(stripe_numbers);
        self.update_backup().unwrap();
    }
}

fn get_stripe_path(directory: &Path, number: u64) -> PathBuf {
    directory.join("stripes").join(Hash::compute(&number.to_le_bytes()).to_string())
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    list_directory(path).map_or(vec![path.into()], |paths| paths.iter().flat_map(|path| list_files(path)).collect())
}

fn get_verified_position(directory: &Path) -> u64 {
    verify_backup(directory).unwrap().sealed_position.0
}

/// Returns the position that the verification reports as restorable, and whether it has passed.
fn find_restorable_position(directory: &Path) -> (u64, bool) {
    match verify_backup(directory) {
        Err(CopyError::IncompleteBackup { restorable: Some(summary), .. }) => (summary.sealed_position.0, false),
        result => (result.unwrap().sealed_position.0, true),
    }
}

/// Copies new files in random order, lists each directory only when it reaches it, and calls `after_file` after each.
fn copy_tree(source: &Path, target: &Path, rng: &mut ChaCha8Rng, after_file: &mut dyn FnMut(&mut ChaCha8Rng)) {
    let Ok(mut paths) = list_directory(source) else {
        fs::copy(source, target).unwrap();
        return after_file(rng);
    };
    fs::create_dir_all(target).unwrap();
    paths.shuffle(rng);
    paths.iter().for_each(|path| copy_tree(path, &target.join(path.file_name().unwrap()), rng, after_file));
}

#[test]
fn a_transfer_in_any_order_during_updates_always_leaves_a_restorable_copy() {
    for seed in 0..12 {
        let (mut fixture, mut rng) = (Fixture::new(), ChaCha8Rng::seed_from_u64(seed));
        let (source, target) = (fixture.backup.clone(), fixture.root.path().join("headquarters"));
        fixture.seal_and_back_up([0, 1]);
        copy_tree(&source, &target, &mut rng, &mut |_| {});
        fixture.seal_and_back_up([0, 2, 3]);
        copy_tree(&source, &target, &mut rng, &mut |rng| {
            assert!(find_restorable_position(&target).0 >= 1);
            if rng.random_bool(0.4) {
                fixture.seal_and_back_up([0, rng.random()]);
            }
        });
        assert!(get_verified_position(&target) >= 2, "seed {seed}");
    }
}

#[test]
fn a_missing_or_truncated_file_fails_the_verification_of_the_original_and_of_a_copy() {
    let mut fixture = Fixture::new();
    [1, 2].into_iter().for_each(|number| fixture.seal_and_back_up([number]));
    let copy = fixture.root.path().join("copy");
    copy_tree(&fixture.backup, &copy, &mut ChaCha8Rng::seed_from_u64(0), &mut |_| {});
    for directory in [&fixture.backup, &copy] {
        let (verify, expected) = (|| find_restorable_position(directory), (1, false));
        fs::remove_file(get_stripe_path(directory, 2)).unwrap();
        assert_eq!(verify(), expected);
        let path = list_files(&directory.join("values")).pop().unwrap();
        let contents = fs::read(&path).unwrap();
        for length in 0..contents.len() {
            fs::write(&path, &contents[..length]).unwrap();
            assert_eq!(verify(), expected, "length {length}");
        }
        fs::remove_file(path).unwrap();
        assert_eq!(verify(), expected);
    }
}

#[test]
fn the_verification_notices_the_loss_of_a_value_that_only_adds_batches() {
    let mut fixture = Fixture::new();
    fixture.seal_and_back_up([1]);
    fixture.value.summary.last_batch = BatchPosition(1);
    fixture.update_backup().unwrap();
    fs::remove_file(list_files(&fixture.backup.join("values")).pop().unwrap()).unwrap();
    assert_eq!(find_restorable_position(&fixture.backup), (1, false));
}

#[test]
fn a_finished_transfer_verifies_although_the_state_at_its_start_has_expired() {
    let mut fixture = Fixture::new();
    [1, 2].into_iter().for_each(|number| fixture.seal_and_back_up([number]));
    let (backup, copy) = (fixture.backup.clone(), fixture.root.path().join("copy"));
    let (top_level, nested): (Vec<_>, _) =
        list_files(&backup).into_iter().partition(|path| path.parent() == Some(&backup));
    let copy_files = |paths: Vec<PathBuf>| {
        for path in paths.into_iter().filter(|path| path.exists()) {
            let target = copy.join(path.strip_prefix(&backup).unwrap());
            fs::create_dir_all(target.parent().unwrap()).and_then(|()| fs::copy(path, target)).unwrap();
        }
    };
    copy_files(top_level);
    fs::remove_file(list_files(&backup.join("values")).pop().unwrap()).unwrap();
    fixture.seal_and_back_up([3]);
    copy_files(nested);
    assert_eq!(get_verified_position(&copy), 1);
}

#[test]
fn a_server_that_stopped_during_its_start_is_backed_up_unless_it_lacks_sealed_writes() {
    let mut fixture = Fixture::new();
    fixture.seal_stripes([1]);
    let mut values = fixture.store_value();
    let mut incomplete = fixture.value.clone();
    (incomplete.summary.is_complete, incomplete.summary.version.epoch.number) = (false, 2);
    values.write_value(incomplete.clone(), true).unwrap();
    fixture.back_up_stopped_server().unwrap();
    assert_eq!(get_verified_position(&fixture.backup), 1);

    incomplete.summary.sealed_position = WritePosition(2);
    values.write_value(incomplete, true).unwrap();
    assert!(matches!(fixture.back_up_stopped_server(), Err(CopyError::Incomplete)));
}

#[test]
fn a_row_without_a_checksum_replaces_no_other_batch_of_the_backup() {
    let mut fixture = Fixture::new();
    fixture.seal_stripes([1]);
    fixture.store_value();
    fs::create_dir(fixture.server.join("batches")).unwrap();
    let run_statements = |statements| {
        rusqlite::Connection::open(fixture.server.join("batches/log.sqlite"))
            .unwrap()
            .execute_batch(statements)
            .unwrap()
    };
    run_statements(
        "CREATE TABLE batches (position INTEGER NOT NULL, ciphertext BLOB NOT NULL); INSERT INTO batches VALUES (1, x'00')",
    );
    fixture.back_up_stopped_server().unwrap();
    run_statements("UPDATE batches SET ciphertext = x'01'");
    assert!(matches!(fixture.back_up_stopped_server(), Err(CopyError::IncompleteSource { .. })));
}

#[test]
fn an_erasure_or_an_unknown_log_removes_the_checkpoints() {
    for digest in [Some(Hash([1; 32])), None] {
        let mut fixture = Fixture::new();
        [1, 2].into_iter().for_each(|number| fixture.seal_and_back_up([number]));
        assert_eq!(list_stripes(&fixture.backup).unwrap().len(), 2);
        fixture.erasure_digest = digest;
        fixture.seal_and_back_up([3]);
        assert_eq!(list_stripes(&fixture.backup).unwrap(), fixture.value.summary.stripes.required);
        assert_eq!(list_files(&fixture.backup.join("values")).len(), 1);
    }
}

#[test]
fn the_scrub_finds_damage_that_changes_neither_size_nor_time() {
    let mut fixture = Fixture::new();
    [1, 2].into_iter().for_each(|number| fixture.seal_and_back_up([number]));
    let mut writer = BackupWriter::new(&fixture.server, &fixture.backup, Trigger::Schedule);
    fixture.run_writer(&mut writer).unwrap();
    // Only the backup still has stripe 1, so its checkpoint is given up.
    for path in [1, 2].map(|number| get_stripe_path(&fixture.backup, number)) {
        let time = path.metadata().unwrap().modified().unwrap();
        fs::write(&path, u64::MAX.to_le_bytes()).unwrap();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();
    }
    assert!(verify_backup(&fixture.backup).is_err());
    assert!((0..1000).any(|_| fixture.run_writer(&mut writer).is_ok() && verify_backup(&fixture.backup).is_ok()));
}

#[test]
fn files_of_other_programs_are_ignored_and_kept() {
    let mut fixture = Fixture::new();
    fixture.seal_and_back_up([1]);
    let mut foreign_paths = Vec::new();
    for path in list_files(&fixture.backup) {
        let name = path.file_name().unwrap().to_str().unwrap();
        let names = [&format!("._{name}"), &format!("Copy of {name}"), &format!(".{name}.aB3dE9"), ".DS_Store"];
        let names = names.into_iter().chain([".tmp.driveupload/1", ".tmpbackup/1", "@eaDir/x.value", "ab/notes"]);
        foreign_paths.extend(names.map(|name| path.with_file_name(name)));
    }
    for path in &foreign_paths {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "foreign").unwrap();
    }
    assert_eq!(get_verified_position(&fixture.backup), 1);
    fixture.erasure_digest = None;
    fixture.seal_and_back_up([2]);
    assert_eq!(get_verified_position(&fixture.backup), 2);
    assert!(foreign_paths.iter().all(|path| path.exists()));
}

#[test]
fn a_large_backup_spreads_its_stripes_over_directories_that_fat32_can_hold() {
    const STRIPE_COUNT: u64 = 2_400;
    let mut fixture = Fixture::new();
    fixture.seal_and_back_up(0..STRIPE_COUNT);
    assert_eq!(verify_backup(&fixture.backup).unwrap().stripe_count as u64, STRIPE_COUNT);
    let stripes = fixture.backup.join("stripes");
    assert!(list_directory(&stripes).unwrap().len() <= 2_000 + 256);

    let nested = list_files(&stripes).into_iter().find(|path| path.parent() != Some(&stripes)).unwrap();
    fs::write(&nested, "damaged").unwrap();
    assert_eq!(fixture.update_backup().unwrap().written_bytes, 8);
    fixture.erasure_digest = None;
    fixture.seal_and_back_up([0]);
    assert_eq!(list_files(&stripes).len(), 1);
}

#[test]
fn an_unreadable_value_of_another_branch_keeps_its_file_and_stripes() {
    let mut fixture = Fixture::new();
    fixture.seal_and_back_up([1]);
    let (path, moved_path) = (list_files(&fixture.backup.join("values")).remove(0), fixture.root.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    // Opening a link to itself fails with ELOOP, also for root.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    (fixture.value.summary.version.epoch.generation, fixture.erasure_digest) = (1, None);
    fixture.seal_stripes([2]);
    assert!(fixture.update_backup().unwrap_err().to_string().contains("cannot read"));
    assert!(verify_backup(&fixture.backup).unwrap_err().to_string().contains("cannot read"));
    let server = CopyWriter::start(&fixture.backup, None, &Keyring::new(DataKey([1; 32])), drop).unwrap();
    assert_eq!(server.list_retained_stripes().unwrap().len(), 2);
    assert!(path.is_symlink());

    fs::rename(&moved_path, &path).unwrap();
    fixture.update_backup().unwrap();
    assert!(path.exists() && get_stripe_path(&fixture.backup, 1).exists());
}

#[test]
fn a_damaged_backup_of_another_history_is_not_replaced() {
    let mut fixture = Fixture::new();
    fixture.seal_and_back_up([1]);
    fs::write(list_files(&fixture.backup.join("values")).remove(0), "damaged").unwrap();
    fixture.value.summary.genesis = Hash([9; 32]);
    fixture.seal_stripes([2]);
    assert!(matches!(fixture.update_backup(), Err(CopyError::OtherHistory(_))));
}

#[test]
fn the_loss_of_a_stripe_of_an_earlier_branch_fails_the_verification_and_a_copy() {
    let mut fixture = Fixture::new();
    fixture.seal_and_back_up([1]);
    fixture.value.summary.version.epoch.generation = 1;
    fixture.seal_stripes([2]);
    let (path, copy) = (get_stripe_path(&fixture.backup, 1), fixture.root.path().join("copy"));
    let write_copy = || BackupWriter::new(&fixture.backup, &copy, Trigger::Command).copy_stopped_server();
    let stripe = fs::read(&path).unwrap();

    fs::remove_file(&path).unwrap();
    fixture.update_backup().unwrap();
    fixture.update_backup().unwrap();

    for result in [verify_backup(&fixture.backup), write_copy(), verify_backup(&copy)] {
        assert!(result.unwrap_err().to_string().contains("from before a forced recovery"));
    }
    fs::write(path, stripe).unwrap();
    write_copy().unwrap();
    assert_eq!([&fixture.backup, &copy].map(|directory| get_verified_position(directory)), [2, 2]);
}

#[test]
fn a_backup_verifies_without_a_stripe_that_was_lost_before_the_forced_recovery() {
    let mut fixture = Fixture::new();
    fixture.seal_stripes([1]);
    fixture.store_value();
    fixture.value.summary.version.epoch.generation = 1;
    fixture.seal_stripes([2]);
    fixture.store_value();

    fixture.back_up_stopped_server().unwrap();

    assert_eq!(verify_backup(&fixture.backup).unwrap().earlier_state_count, 1);
}

#[test]
fn a_standby_does_not_lower_the_mark_of_unsealed_batches() {
    let mut fixture = Fixture::new();
    fixture.seal_stripes([1]);
    (fixture.value.summary.last_batch, fixture.value.summary.last_write) = (BatchPosition(5), Some(WritePosition(6)));
    fixture.update_backup().unwrap();
    (fixture.value.summary.last_batch, fixture.value.summary.last_write) = (BatchPosition(0), Some(WritePosition(1)));
    fixture.value.summary.version.counter += 1;
    fixture.update_backup().unwrap();
    let copy = fixture.root.path().join("copy");
    BackupWriter::new(&fixture.backup, &copy, Trigger::Command).copy_stopped_server().unwrap();

    for directory in [&fixture.backup, &copy] {
        assert_eq!(verify_backup(directory).unwrap().last_position, Some(WritePosition(6)));
        fs::remove_file(&list_files(&directory.join("values"))[0]).unwrap();
        assert_eq!(find_restorable_position(directory), (1, false));
    }
}

#[test]
fn uncounted_batches_replace_only_the_same_batches() {
    let create_batch =
        |position, content: &'static str| StoredBatch { position: BatchPosition(position), ciphertext: content.into() };
    for (content, batch_count, expected_value_count) in [("discarded", 1, 1), ("discarded", 5, 2), ("saved", 5, 1)] {
        let mut fixture = Fixture { erasure_digest: None, ..Fixture::new() };
        fixture.seal_stripes([1]);
        for (content, count, last_write) in [("saved", 1, Some(WritePosition(2))), (content, batch_count, None)] {
            fixture.value.batches = (1..=count).map(|position| create_batch(position, content)).collect();
            (fixture.value.summary.last_batch, fixture.value.summary.last_write) = (BatchPosition(count), last_write);
            fixture.update_backup().unwrap();
        }

        let values = ValueDirectory::read(&fixture.backup).values;
        assert!(values[0].batches.contains(&create_batch(1, "saved")), "{batch_count} {content} batches");
        assert_eq!(values.len(), expected_value_count);
        verify_backup(&fixture.backup).unwrap();
    }
}

#[test]
fn a_spare_that_lacks_the_destinations_schedules_no_backup_into_an_empty_directory() {
    let mut fixture = Fixture::new();
    fixture.seal_stripes([1]);
    let write_backup = |path: &str, trigger, lacks_site_destinations| {
        let (values, mark) = (vec![fixture.value.clone()], Some(HighWaterMark::default()));
        BackupWriter::new(&fixture.server, &fixture.root.path().join(path), trigger).copy_running_server(|_| {
            Ok::<_, CopyError>(CopySnapshot {
                values: values.clone(),
                mark,
                lacks_site_destinations,
                ..Default::default()
            })
        })
    };
    ["usb", "local"].into_iter().for_each(|name| fs::create_dir(fixture.root.path().join(name)).unwrap());

    for path in ["usb", "usb/north"] {
        assert!(matches!(write_backup(path, Trigger::Schedule, true), Err(CopyError::PossibleMountPoint(_))));
    }
    write_backup("new", Trigger::Schedule, true).unwrap();
    write_backup("local", Trigger::Schedule, false).unwrap();
    write_backup("usb/north", Trigger::Command, true).unwrap();
    write_backup("usb/north", Trigger::Schedule, true).unwrap();
}
