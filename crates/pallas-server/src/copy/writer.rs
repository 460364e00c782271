//! The thread that writes a running server's batches and register values, in the order of their effects.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_net::files::FileError;
use pallas_server_core::local_copy::{LocalValue, ValueSummary};
use pallas_server_core::{EncryptedBatch, Event, LocalTail};
use pallas_wire::ids::{BatchPosition, BranchId, Epoch};
use parking_lot::Mutex;

use super::batch_link::LogRow;
use super::batch_log::{BatchLog, StoredBatch};
use super::earlier_states::{EarlierState, list_earlier_states};
use super::high_water_mark::{MarkWriter, get_newest_version};
use super::offsite::LogEvent;
use super::other_history::move_other_histories;
use super::seed::read_seed_states;
use super::value_directory::ValueDirectory;
use super::value_file::ValueFile;
use super::{CopyError, CopySnapshot, list_stripes};
use crate::archive::StripeFiles;
use crate::timing::run_timed_step;

pub(crate) enum CopyCommand {
    AppendBatch {
        position: BatchPosition,
        hash: Hash,
        ciphertext: Bytes,
    },
    StoreValue(Box<LocalValue>),
    /// No batch of another history than `genesis`, or of a later epoch than `epoch`, is added to the log.
    LoadBatches {
        genesis: Hash,
        epoch: Epoch,
    },
}

#[derive(Clone, Default)]
struct LogObserver(Arc<OnceLock<mpsc::Sender<LogEvent>>>);

impl LogObserver {
    fn send_event(&self, event: LogEvent) {
        // The receiver is gone only while the process shuts down.
        let _ = self.0.get().map(|sender| sender.send(event));
    }
}

enum Task {
    Command(CopyCommand),
    Call(Box<dyn FnOnce(&mut LocalCopy) + Send>),
}

/// Consecutive batches share one fsync. The state machine bounds the batches in flight.
#[derive(Clone)]
pub(crate) struct CopyWriter {
    tasks: mpsc::Sender<Task>,
    pub data_directory: PathBuf,
    pub seed_directory: Option<PathBuf>,
    pub keyring: Keyring,
    unsalvaged_state_count: Arc<AtomicUsize>,
    /// Whether the seed directory may have a state of another branch that the register does not record yet.
    pub has_unrecorded_seed: Arc<AtomicBool>,
    /// While the seed is a bucket that is not yet downloaded, the reason.
    pub seed_obstacle: Arc<Mutex<Option<String>>>,
    log_observer: LogObserver,
}

impl CopyWriter {
    pub fn start(
        data_directory: &Path,
        seed_directory: Option<PathBuf>,
        keyring: &Keyring,
        on_event: impl Fn(Event) + Send + 'static,
    ) -> std::io::Result<Self> {
        let (tasks, receiver) = mpsc::channel();
        let mut copy =
            LocalCopy::open(data_directory, seed_directory.clone(), keyring.clone()).map_err(std::io::Error::other)?;
        let log_observer = LogObserver::default();
        let observer = log_observer.clone();
        let on_event = move |event: Event| {
            if let Event::BatchesLoaded(ciphertexts) = &event {
                ciphertexts.iter().for_each(|ciphertext| observer.send_event(LogEvent::Batch(ciphertext.clone())));
            }
            on_event(event);
        };
        std::thread::Builder::new().name("batch-log".into()).spawn(move || {
            while let Ok(first_task) = receiver.recv() {
                let tasks = std::iter::once(first_task).chain(receiver.try_iter()).collect();
                run_timed_step("batch log", || copy.run_tasks(tasks, &on_event));
            }
        })?;
        Ok(Self {
            tasks,
            data_directory: data_directory.to_owned(),
            has_unrecorded_seed: Arc::new(seed_directory.is_some().into()),
            seed_directory,
            keyring: keyring.clone(),
            unsalvaged_state_count: Arc::default(),
            seed_obstacle: Arc::default(),
            log_observer,
        })
    }

    pub fn submit(&self, command: CopyCommand) {
        match &command {
            CopyCommand::AppendBatch { ciphertext, .. } => {
                self.log_observer.send_event(LogEvent::Batch(ciphertext.clone()))
            }
            CopyCommand::StoreValue(local) => {
                let (epoch, end) = (local.summary.version.epoch, local.value.archive.sealed);
                self.log_observer.send_event(LogEvent::Seal { epoch, end });
            }
            CopyCommand::LoadBatches { .. } => {}
        }
        self.send_task(Task::Command(command));
    }

    /// Returns the receiver of every later batch and seal. Only one may exist.
    pub(super) fn observe_log(&self) -> mpsc::Receiver<LogEvent> {
        let (sender, receiver) = mpsc::channel();
        self.log_observer.0.set(sender).expect("the log has one observer");
        receiver
    }

    /// Returns a snapshot with every write that was saved before the call.
    pub fn take_snapshot(&self) -> Result<CopySnapshot, CopyError> {
        let (mut snapshot, rows) = self.call(LocalCopy::take_snapshot)?;
        snapshot.attach_batches(rows, Some(&self.keyring));
        Ok(snapshot)
    }

    /// Returns the values of the data directory, newest first.
    pub fn list_local_values(&self) -> Vec<LocalValue> {
        self.list_value_files().iter().rev().filter_map(|file| file.decrypt(&self.keyring)).collect()
    }

    pub(super) fn list_value_files(&self) -> Vec<ValueFile> {
        self.call(|copy| {
            copy.reread_values();
            copy.values.values.clone()
        })
    }

    /// Counts the states of other branches, here or in the seed directory, whose writes no server is salvaging.
    pub fn get_unsalvaged_state_count(&self) -> usize {
        self.unsalvaged_state_count.load(Ordering::Relaxed)
    }

    pub fn set_unsalvaged_state_count(&self, count: usize) {
        self.unsalvaged_state_count.store(count, Ordering::Relaxed);
    }

    pub fn list_retained_stripes(&self) -> Result<BTreeSet<Hash>, FileError> {
        self.call(|copy| {
            // An unreadable value may list any stripe.
            if !copy.reread_values() {
                return list_stripes(&copy.directory);
            }
            let Ok(content) = copy.list_logged_content() else { return list_stripes(&copy.directory) };
            Ok(&(&content | &copy.unlisted_stripes) | &copy.values.list_retained_stripes())
        })
    }

    /// Deletes the complete values, if all values are prefixes of the history of `branch` up to `sealed_position`.
    /// Returns whether they are.
    pub fn delete_older_values(&self, branch: BranchId, sealed_position: WritePosition) -> Result<bool, FileError> {
        self.call(move |copy| {
            let genesis = copy.selected_genesis;
            let is_prefix = |file: &ValueFile| {
                !file.is_quarantine()
                    && Some(file.summary.genesis) == genesis
                    && file.summary.is_prefix_of(branch, sealed_position)
            };
            let are_prefixes = copy.values.list_faulty_paths().is_empty() && copy.values.values.iter().all(is_prefix);
            if are_prefixes && copy.values.values.iter().any(|file| file.summary.is_complete) {
                tracing::warn!("the disk is full; deleting its older copy of the history, which the devices hold");
                copy.values.remove_values(|file| file.summary.is_complete)?;
            }
            Ok(are_prefixes)
        })
    }

    pub fn list_earlier_states(&self) -> Vec<EarlierState> {
        list_earlier_states(&self.call(|copy| copy.values.values.clone()), &self.keyring)
    }

    /// Makes the next stored value supersede the state with `summary`, here and in backups.
    pub fn mark_state_salvaged(&self, summary: ValueSummary) {
        self.call(move |copy| {
            copy.salvaged_states.retain(|other| *other != summary);
            copy.salvaged_states.push(summary);
        })
    }

    /// Deletes the batches of other branches from the batch log. Their salvage must have ended.
    pub fn delete_other_branch_batches(&self) -> Result<(), CopyError> {
        self.call(LocalCopy::delete_other_branch_batches)
    }

    /// Blocks until all earlier commands have run.
    pub fn flush(&self) {
        self.call(|_| ());
    }

    fn call<T: Send + 'static>(&self, function: impl FnOnce(&mut LocalCopy) -> T + Send + 'static) -> T {
        let (sender, receiver) = mpsc::channel();
        self.send_task(Task::Call(Box::new(move |copy| drop(sender.send(function(copy))))));
        receiver.recv().expect("the thread runs every task")
    }

    fn send_task(&self, task: Task) {
        self.tasks.send(task).expect("the thread runs until its senders are dropped");
    }
}

struct LocalCopy {
    directory: PathBuf,
    /// Read at each use, because its disk may be plugged in later.
    seed_directory: Option<PathBuf>,
    keyring: Keyring,
    batch_log: BatchLog,
    values: ValueDirectory,
    mark_writer: MarkWriter,
    /// The argument of the last successful [`Self::select_history`].
    selected_genesis: Option<Hash>,
    /// The epoch of the newest value, even if its write has failed.
    epoch: Epoch,
    /// The newest value, while its write keeps failing.
    unwritten_value: Option<Box<LocalValue>>,
    /// The stripes of a directory that had no value at the start, until it has one.
    unlisted_stripes: BTreeSet<Hash>,
    /// The states whose writes the newest value's branch has, although that value does not say so.
    salvaged_states: Vec<ValueSummary>,
    /// Whether the batch log has had no batches of other branches since it was last read.
    has_only_own_batches: bool,
    /// The stripes that the rows of the batch log name, or `None` if rows may have been deleted since they were read.
    logged_content: Option<BTreeSet<Hash>>,
}

impl LocalCopy {
    fn open(directory: &Path, seed_directory: Option<PathBuf>, keyring: Keyring) -> Result<Self, FileError> {
        let values = ValueDirectory::read(directory);
        for path in values.list_faulty_paths() {
            tracing::warn!(path = %path.display(), "ignoring a damaged or unreadable value file");
        }
        Ok(Self {
            directory: directory.to_owned(),
            seed_directory,
            keyring,
            batch_log: BatchLog::new(directory),
            mark_writer: MarkWriter::open(directory),
            epoch: get_newest_version(&values.values).epoch,
            unwritten_value: None,
            selected_genesis: None,
            salvaged_states: Vec::new(),
            has_only_own_batches: false,
            logged_content: None,
            unlisted_stripes: if values.values.is_empty() { list_stripes(directory)? } else { BTreeSet::new() },
            values,
        })
    }

    /// Reads the value files again after an I/O error, and returns whether all are known.
    fn reread_values(&mut self) -> bool {
        if self.values.require_readable().is_err() {
            let values = ValueDirectory::read(&self.directory);
            if self.values.values.iter().all(|file| values.values.contains(file)) {
                self.values = values;
            }
        }
        self.values.require_readable().is_ok()
    }

    fn list_logged_content(&mut self) -> Result<BTreeSet<Hash>, CopyError> {
        if self.logged_content.is_none() {
            self.logged_content =
                Some(self.batch_log.load_batches()?.iter().flat_map(LogRow::list_content_stripes).collect());
        }
        Ok(self.logged_content.clone().unwrap_or_default())
    }

    fn take_snapshot(&mut self) -> Result<(CopySnapshot, BTreeSet<LogRow>), CopyError> {
        self.reread_values();
        self.flush_value()?;
        let snapshot = CopySnapshot {
            values: self.values.values.clone(),
            damaged_values: self.values.list_faulty_paths(),
            mark: self.mark_writer.load_mark(),
            ..CopySnapshot::default()
        };
        Ok((snapshot, self.batch_log.load_batches()?))
    }

    fn run_tasks(&mut self, tasks: Vec<Task>, on_event: &impl Fn(Event)) {
        let report = |result: Result<_, CopyError>| {
            on_event(result.unwrap_or_else(|error| Event::DiskFailed(error.to_string())))
        };
        let (mut tasks, mut batches) = (tasks.into_iter().peekable(), Vec::new());
        while let Some(task) = tasks.next() {
            match task {
                Task::Command(CopyCommand::AppendBatch { position, hash, ciphertext }) => {
                    batches.push(LogRow::new(StoredBatch { position, ciphertext }, &self.keyring));
                    if !matches!(tasks.peek(), Some(Task::Command(CopyCommand::AppendBatch { .. }))) {
                        let result = self.append_batches(&std::mem::take(&mut batches), position);
                        report(result.map(|()| Event::BatchDurable(hash)));
                    }
                }
                Task::Command(CopyCommand::LoadBatches { genesis, epoch }) => {
                    report(self.collect_batches(genesis, epoch).map(Event::BatchesLoaded))
                }
                Task::Command(CopyCommand::StoreValue(local)) => {
                    self.epoch = self.epoch.max(local.summary.version.epoch);
                    self.unwritten_value = Some(local);
                    // The devices hold the value, and the older one keeps its stripes and batches, so the server goes on.
                    if let Err(error) = self.flush_value() {
                        tracing::warn!(%error, "cannot store the register value");
                        if let Err(error) = self.mark_unwritten_value() {
                            tracing::error!(%error, "cannot record that the disk lacks sealed writes");
                        }
                    }
                }
                Task::Call(function) => function(self),
            }
        }
    }

    /// A write is confirmed only once the mark covers it, so that no power loss can hide later damage to the batch log.
    fn append_batches(&mut self, rows: &[LogRow], last_position: BatchPosition) -> Result<(), CopyError> {
        self.logged_content
            .iter_mut()
            .for_each(|content| content.extend(rows.iter().flat_map(LogRow::list_content_stripes)));
        self.batch_log.append_batches(rows)?;
        Ok(self.mark_writer.record_batch(self.epoch, last_position)?)
    }

    /// Makes the mark require the unwritten value if that seals writes which no batch here has, as after an import.
    fn mark_unwritten_value(&mut self) -> Result<(), FileError> {
        let Some(local) = &self.unwritten_value else { return Ok(()) };
        let rows = self.batch_log.load_batches().unwrap_or_default();
        let stored = self.values.values.iter().rfind(|file| file.summary.is_complete).cloned();
        let last_write = stored.and_then(|mut file| {
            file.batches.extend(rows.into_iter().map(|row| row.batch));
            Some(file.read_tail(&self.keyring)?.end.write)
        });
        if last_write.unwrap_or_default() < local.summary.sealed_position {
            self.mark_writer.require_value(local.summary.version)?;
        }
        Ok(())
    }

    /// Extends the mark to the batches that the epoch of `local` has kept, if that epoch has logged none here.
    fn mark_recovered_batches(&mut self, local: &LocalValue) -> Result<(), CopyError> {
        let marked_epoch = self.mark_writer.load_mark().map(|mark| mark.batch_epoch);
        if let Some(start) = local.value.epoch_history.last().filter(|start| marked_epoch < Some(start.epoch)) {
            let ciphertexts = self.batch_log.load_batches()?.into_iter().map(|row| row.batch.ciphertext);
            let end = LocalTail::read(&self.keyring, &local.value, ciphertexts).end;
            if end.write >= start.restore_point {
                self.mark_writer.record_batch(start.epoch, end.batch)?;
            }
        }
        Ok(())
    }

    /// Leaves only the files of the history with `genesis` in the copy.
    fn select_history(&mut self, genesis: Hash) -> Result<(), FileError> {
        self.reread_values();
        if self.values.values.iter().any(|file| file.is_foreign_to(genesis)) {
            self.batch_log = BatchLog::new(&self.directory);
            move_other_histories(&self.directory, &mut self.values, genesis)?;
            self.mark_writer = MarkWriter::open(&self.directory);
            let unwritten_version = self.unwritten_value.as_ref().map(|local| local.summary.version);
            self.epoch = get_newest_version(&self.values.values).max(unwritten_version.unwrap_or_default()).epoch;
        }
        self.selected_genesis = Some(genesis);
        Ok(())
    }

    /// Adds the batches of all value files and of the seed directory to the batch log, and returns its contents.
    fn collect_batches(&mut self, genesis: Hash, epoch: Epoch) -> Result<Vec<Bytes>, CopyError> {
        self.select_history(genesis)?;
        let logged = BTreeSet::from_iter(self.batch_log.load_batches()?.into_iter().map(|row| row.batch));
        let seed_files = self.seed_directory.iter().flat_map(|directory| read_seed_states(directory));
        let files = seed_files
            .chain(self.values.values.iter().filter(|file| !file.is_quarantine()).cloned())
            .filter(|file| !file.is_foreign_to(genesis));
        let missing = &BTreeSet::from_iter(files.flat_map(|file| file.batches)) - &logged;
        let first_epoch = self.find_first_tail_epoch().filter(|first| first.branch() == epoch.branch());
        let usable = missing.into_iter().filter(|batch| self.read_batch_epoch(batch).is_some_and(|own| own <= epoch));
        // Only a salvage reads the former. In the log, they would bring erased values back into each backup.
        let (unlogged, missing): (Vec<_>, Vec<_>) = usable.partition(|batch| self.precedes_epoch(batch, first_epoch));
        let missing = Vec::from_iter(missing.into_iter().map(|batch| LogRow::new(batch, &self.keyring)));
        (self.has_only_own_batches, self.logged_content) = (false, None);
        self.batch_log.append_batches(&missing)?;
        if let Some(last) = logged.last().max(missing.last().map(|row| &row.batch)) {
            // Any epoch may have discarded these batches, so they are recorded under the lowest.
            self.mark_writer.record_batch(Epoch::default(), last.position)?;
        }
        let batches = logged.into_iter().chain(missing.into_iter().map(|row| row.batch)).chain(unlogged);
        Ok(batches.map(|batch| batch.ciphertext).collect())
    }

    fn read_batch_epoch(&self, stored: &StoredBatch) -> Option<Epoch> {
        Some(EncryptedBatch::decrypt(&self.keyring, stored.ciphertext.clone()).ok()?.batch.epoch)
    }

    fn precedes_epoch(&self, stored: &StoredBatch, epoch: Option<Epoch>) -> bool {
        epoch.is_some_and(|epoch| self.read_batch_epoch(stored).is_some_and(|own| own < epoch))
    }

    /// Returns the epoch of the last forced recovery, if the newest value is complete and has sealed a later write. Its
    /// tail then has no batch of an earlier epoch, and the values of other branches have theirs in their files.
    fn find_first_tail_epoch(&self) -> Option<Epoch> {
        self.values.require_readable().ok()?;
        let value = self.values.values.last().filter(|file| file.summary.is_complete)?.decrypt(&self.keyring)?.value;
        let report = value.loss_reports.last()?;
        (report.restore_point < value.archive.sealed.write).then_some(report.epoch)
    }

    fn delete_other_branch_batches(&mut self) -> Result<(), CopyError> {
        let first_epoch = if self.has_only_own_batches { None } else { self.find_first_tail_epoch() };
        if first_epoch.is_some() {
            let rows = self.batch_log.load_batches()?;
            let batches = rows.iter().map(|row| &row.batch).filter(|batch| self.precedes_epoch(batch, first_epoch));
            self.batch_log.delete_batches(&Vec::from_iter(batches))?;
            (self.has_only_own_batches, self.logged_content) = (true, None);
        }
        Ok(())
    }

    fn flush_value(&mut self) -> Result<(), CopyError> {
        let Some(mut local) = self.unwritten_value.clone() else { return Ok(()) };
        self.select_history(local.summary.genesis)?;
        let salvaged_states = std::mem::take(&mut self.salvaged_states);
        if let Some(previous) = self.values.values.last().filter(|file| file.summary.has_same_branch(&local.summary)) {
            local.summary.inherit_salvaged_states(&previous.summary);
            salvaged_states.iter().for_each(|state| local.summary.add_salvaged_state(state));
        }
        let file = ValueFile::encrypt(&self.keyring, &local);
        self.values.create_directory()?;
        self.quarantine_unlisted_stripes(&local)?;
        if local.summary.is_complete {
            let stripes = StripeFiles::open_seed(&self.directory);
            stripes.sync_directory().map_err(FileError::wrap("fsync the stripes of", &self.directory))?;
            self.detach_other_branches(&local.summary)?;
        }
        self.values.write_value(file, true)?;
        self.mark_writer.record_values(&self.values.values)?;
        if local.summary.is_complete {
            self.mark_recovered_batches(&local)?;
            self.delete_salvaged_batches(&local)?;
        }
        self.values.remove_superseded_values(&BTreeSet::new(), &BTreeSet::new())?;
        // An unreadable value of another branch may need the batches.
        if local.summary.is_complete && self.values.require_readable().is_ok() {
            self.logged_content = None;
            self.batch_log.trim_batches(local.summary.last_batch)?;
            // Only a forced recovery can have gone on without their batches.
            if local.summary.version.epoch.branch() == 0
                && let Some(mark) = self.mark_writer.load_mark()
            {
                self.batch_log.remove_replaced_logs(local.summary.last_batch, mark.last_batch)?;
            }
        }
        self.unwritten_value = None;
        Ok(())
    }

    /// Deletes the batches of the states of other branches that `local` supersedes (rule C2). They may have erased values,
    /// and positions that the sealed one does not reach for a long time.
    fn delete_salvaged_batches(&mut self, local: &LocalValue) -> Result<(), CopyError> {
        let is_salvaged = |file: &&ValueFile| {
            !local.summary.has_same_branch(&file.summary) && local.summary.supersedes(&file.summary)
        };
        let states = Vec::from_iter(self.values.values.iter().filter(is_salvaged));
        let Some(report) = local.value.loss_reports.last().filter(|_| !states.is_empty()) else { return Ok(()) };
        let ciphertexts = self.batch_log.load_batches()?.into_iter().map(|row| row.batch.ciphertext);
        let end = LocalTail::read(&self.keyring, &local.value, ciphertexts).end;
        // Up to the restore point, this log may continue with batches of those states.
        if end.write <= report.restore_point || self.values.require_readable().is_err() {
            return Ok(());
        }
        let mut batches = Vec::new();
        for ValueFile { summary, batches: attached, .. } in states {
            batches.extend(attached.iter().filter(|stored| {
                (end.batch.next()..=summary.last_batch).contains(&stored.position)
                    && self.read_batch_epoch(stored).map(Epoch::branch) == Some(summary.version.epoch.branch())
            }));
        }
        self.batch_log.delete_batches(&batches)
    }

    /// Makes the values from before a forced recovery independent of the batch log and of later manifests.
    fn detach_other_branches(&mut self, current: &ValueSummary) -> Result<(), CopyError> {
        let mut files = self.values.values.clone();
        files.retain(|file| {
            !current.has_same_branch(&file.summary) && file.summary.last_write.is_none() && !file.is_quarantine()
        });
        for mut file in files {
            file.attach_batches(&self.batch_log.load_batches()?, Some(&self.keyring), None);
            if !file.summary.is_complete {
                file.summary.stripes.optional = list_stripes(&self.directory)?;
            }
            self.values.write_value(file, true)?;
        }
        Ok(())
    }

    /// Without a value, nothing shows that a forced recovery has kept the writes of the stripes that were here before.
    fn quarantine_unlisted_stripes(&mut self, local: &LocalValue) -> Result<(), CopyError> {
        if !self.unlisted_stripes.is_empty() && local.summary.version.epoch.branch() != 0 {
            let batches = self.batch_log.load_batches()?.into_iter().map(|row| row.batch).collect();
            let file = ValueFile::create_quarantine(self.unlisted_stripes.clone(), batches);
            self.values.write_value(file, true)?;
        }
        self.unlisted_stripes.clear();
        Ok(())
    }
}
