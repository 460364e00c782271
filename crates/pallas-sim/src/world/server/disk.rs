//! A server's disk, and the workers that run effects on it with random latencies.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, RecordKey};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_model::execution::answer_from_log;
use pallas_server_core::archive::memory_workspace::{MemoryFiles, MemoryWorkspace};
use pallas_server_core::archive::worker::{WorkResult, run_work};
use pallas_server_core::archive::{ArchiveEffect, ArchiveEvent, JobId, Work, WorkError, WorkOutput, Workspace};
use pallas_server_core::local_copy::{LocalValue, list_retained_stripes};
use pallas_server_core::salvage::QueryFailure;
use pallas_server_core::{Effect, Event, GenesisState, StoreEffect, StoreEvent, run_store_effect};
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::ids::{BatchPosition, BranchId, Epoch};
use rand::Rng;

use super::backup::list_content_stripes;
use super::partial_log::{LogError, PartialLog};
use crate::action::ServerTask;
use crate::checks::History;
use crate::environment::{Environment, Situation};
use crate::settings::Settings;
use crate::trace::Abbreviated;
use crate::violation::Check;
use crate::world::World;

const FAILURE_MESSAGE: &str = "the disk is full or an fsync failed";

#[derive(Clone)]
pub(super) struct StoredBatch {
    position: BatchPosition,
    hash: Hash,
    pub ciphertext: Bytes,
    pub is_synced: bool,
}

#[derive(Clone, Default)]
pub(crate) struct ServerDisk {
    pub(super) genesis: GenesisState,
    pub(super) batches: Vec<StoredBatch>,
    pub(super) files: MemoryFiles,
    pub(super) values: Vec<LocalValue>,
}

impl ServerDisk {
    pub(super) fn new(genesis: GenesisState) -> Self {
        Self { genesis, ..Self::default() }
    }

    /// Each unsynced batch survives, is torn or is lost. Stripe files are never fsynced.
    pub fn lose_unsynced_writes(&mut self, environment: &mut Environment) {
        self.batches.retain_mut(|batch| {
            if std::mem::replace(&mut batch.is_synced, true) || environment.rng.random_bool(0.3) {
                return true;
            }
            let is_torn = environment.rng.random();
            environment.record_situation(if is_torn {
                Situation::UnsyncedBatchTorn
            } else {
                Situation::UnsyncedBatchLost
            });
            damage_bytes(&mut environment.rng, &mut batch.ciphertext);
            is_torn
        });
        if environment.rng.random_bool(0.2) {
            self.damage_files(&mut environment.rng);
        }
    }

    /// Truncates a random part of the files, or flips a bit in them.
    pub fn damage_files(&mut self, rng: &mut impl Rng) {
        let batches = self.batches.iter_mut().map(|batch| &mut batch.ciphertext);
        for contents in batches.chain(self.files.stripes.values_mut()).chain(self.files.fragments.values_mut()) {
            if rng.random_bool(0.3) {
                damage_bytes(rng, contents);
            }
        }
    }
}

fn damage_bytes(rng: &mut impl Rng, contents: &mut Bytes) {
    let mut damaged = contents.to_vec();
    let offset = rng.random_range(0..damaged.len().max(1));
    match damaged.get_mut(offset) {
        Some(byte) if rng.random() => *byte ^= 1 << rng.random_range(0..8),
        _ => damaged.truncate(offset),
    }
    *contents = damaged.into();
}

/// The effects of one queue run in order. All others may overtake each other.
#[derive(Clone, Copy)]
enum Queue {
    BatchLog,
    RecordStore,
    OrderedWork,
}

/// The state of the driver that a crash loses.
pub(super) struct Workers {
    /// Its files are on the [`ServerDisk`], except while work runs.
    pub live: MemoryWorkspace<LogEntry>,
    scratch: MemoryWorkspace<LogEntry>,
    salvage: MemoryWorkspace<LogEntry>,
    /// The entries of a bulk load, which no read sees before their segment is installed.
    pub staged_entries: Vec<LogEntry>,
    /// When the last effect of each [`Queue`] runs.
    queue_end_times: [Duration; 3],
    failed_epoch: Option<Epoch>,
    /// The branch of the epoch that started each job.
    job_branches: BTreeMap<JobId, BranchId>,
    /// The length of the prefix of the log that the history has seen.
    published_length: usize,
    /// What the last effects have asked the archive for.
    data_requests: Vec<ArchiveEvent>,
}

impl Workers {
    pub fn new(settings: &Settings, keyring: Keyring) -> Self {
        let mut live = MemoryWorkspace::new(MemoryFiles::default(), settings.entries_per_stripe);
        live.keyring = keyring;
        live.run_query = |log, query| {
            answer_from_log(log, &query, &[], &Default::default())
                .result
                .map_err(|error| QueryFailure(error.to_string()))
        };
        let (scratch, salvage) = (live.clone(), live.clone());
        live.attachment_interval = settings.attachment_interval;
        Self {
            scratch,
            salvage,
            live,
            staged_entries: Vec::new(),
            queue_end_times: [Duration::ZERO; 3],
            failed_epoch: None,
            job_branches: BTreeMap::new(),
            published_length: 0,
            data_requests: Vec::new(),
        }
    }

    fn run_work(&mut self, files: &mut MemoryFiles, workspace: Workspace, work: Work) -> WorkResult {
        let keyring = self.live.keyring.clone();
        match work {
            Work::CompareScratch if self.live.log.starts_with(&self.scratch.log) => Ok(WorkOutput::Done),
            Work::CompareScratch => Err(WorkError::from_cause("the drill restored another history")),
            Work::DiscardScratch if workspace == Workspace::Salvage => {
                self.salvage.files = MemoryFiles::default();
                Ok(WorkOutput::Done)
            }
            work if workspace == Workspace::Salvage => {
                match work {
                    Work::ListStripes => self.salvage.files.stripes.extend(files.stripes.clone()),
                    Work::InstallSegments(_) => self.salvage.log.clear(),
                    _ => {}
                }
                run_work(&mut self.salvage, &keyring, work)
            }
            Work::DiscardScratch => {
                self.scratch = MemoryWorkspace::new(MemoryFiles::default(), 1);
                self.scratch.keyring = keyring;
                Ok(WorkOutput::Done)
            }
            work if workspace == Workspace::Scratch => run_work(&mut self.scratch, &keyring, work),
            work => {
                let saved_length = self.live.log.len();
                let is_import =
                    matches!(&work, Work::BuildSegment { positions, .. } if positions.start().0 > saved_length as u64);
                self.live.log.extend(self.staged_entries.iter().filter(|_| is_import).cloned());
                std::mem::swap(files, &mut self.live.files);
                let result = run_work(&mut self.live, &keyring, work);
                std::mem::swap(files, &mut self.live.files);
                self.live.log.truncate(if is_import { saved_length } else { usize::MAX });
                result
            }
        }
    }

    /// Shows the history whatever the store holds afterwards, because any client could read it.
    fn run_store_effect(
        &mut self,
        environment: &mut Environment,
        history: &mut History,
        epoch: Epoch,
        effect: StoreEffect,
    ) -> Result<Event, LogError> {
        let log = &self.live.log;
        if let StoreEffect::RestoreTail { sealed, .. } = effect {
            let description = format_args!("a server resumes with {} of {} sealed writes", log.len(), sealed.0);
            environment.require(Check::NoPartialData, log.len() as u64 >= sealed.0, description);
            self.published_length = 0;
        }
        let mut partial_log = PartialLog::new(&mut self.live);
        let result = run_store_effect(&mut partial_log, effect);
        self.data_requests.extend(partial_log.take_requests());
        let (event, log) = (result?, &self.live.log);
        // A bundle is decoded during the restore, and does not touch the log.
        if !matches!(event, StoreEvent::BundleDecoded { .. }) {
            history.publish_log(environment, epoch, log, std::mem::replace(&mut self.published_length, log.len()));
        }
        Ok(Event::Store { epoch, event })
    }
}

impl World {
    pub(super) fn queue_disk_effect(&mut self, index: usize, effect: Effect) {
        let copy_latency = self.draw_copy_latency(index, &effect);
        let (node, environment) = (&mut self.servers[index], &mut self.environment);
        let Some(process) = &mut node.process else { return };
        if let Effect::Archive(ArchiveEffect::Run { job, .. }) = effect {
            process.workers.job_branches.insert(job, process.machine.archive().epoch().branch());
        }
        let queue = match &effect {
            Effect::Archive(ArchiveEffect::Run { work, .. }) => work.is_ordered().then_some(Queue::OrderedWork),
            Effect::Store { .. } => Some(Queue::RecordStore),
            _ => Some(Queue::BatchLog),
        };
        if let Effect::AppendBatch { position, hash, ref ciphertext } = effect {
            node.disk.batches.push(StoredBatch { position, hash, ciphertext: ciphertext.clone(), is_synced: false });
        }
        let mut end_time =
            environment.now + copy_latency + environment.draw_latency(environment.settings.max_disk_latency);
        if matches!(effect, Effect::Archive(ArchiveEffect::Run { work: Work::RetainStripes(_), .. })) {
            // It asks the batch log's thread for the stripes of the stored values.
            end_time = end_time.max(process.workers.queue_end_times[Queue::BatchLog as usize]);
        }
        if let Some(queue) = queue {
            let queue_end_time = &mut process.workers.queue_end_times[queue as usize];
            *queue_end_time = end_time.max(*queue_end_time);
            // A read may overtake the writes that are still being applied.
            if !matches!(effect, Effect::Store { effect: StoreEffect::Answer { .. }, .. }) {
                end_time = *queue_end_time;
            }
        }
        self.schedule_server_task(index, end_time - self.environment.now, ServerTask::Execute(effect));
    }

    pub(super) fn execute_disk_effect(&mut self, index: usize, effect: Effect) {
        self.environment.print_trace(format_args!("s{index} runs {}", Abbreviated(&effect)));
        let is_read =
            matches!(effect, Effect::Store { effect: StoreEffect::Answer { .. } | StoreEffect::FindReceipts(_), .. });
        let event = self.run_disk_effect(index, effect);
        let process = self.servers[index].process.as_mut();
        for request in process.map(|process| std::mem::take(&mut process.workers.data_requests)).unwrap_or_default() {
            self.schedule_server_task(index, Duration::ZERO, ServerTask::Complete(Event::Archive(request)));
        }
        match event {
            Some(event) if is_read => {
                let latency = self.environment.draw_latency(self.environment.settings.max_disk_latency);
                self.schedule_server_task(index, latency, ServerTask::Complete(event));
            }
            Some(event) => {
                if matches!(event, Event::DiskFailed(_) | Event::Archive(ArchiveEvent::Finished { result: Err(_), .. }))
                {
                    self.environment.print_trace(format_args!("s{index} gets {event:?}"));
                }
                self.pass_server_event(index, event);
            }
            None => {}
        }
    }

    fn run_disk_effect(&mut self, index: usize, effect: Effect) -> Option<Event> {
        let (node, environment) = (&mut self.servers[index], &mut self.environment);
        let current_epoch = node.process.as_ref()?.machine.archive().epoch();
        let (disk, workers) = (&mut node.disk, &mut node.process.as_mut()?.workers);
        let has_failed = environment.now < node.disk_failure_end && environment.rng.random();
        let create_failure = || Event::DiskFailed(FAILURE_MESSAGE.into());
        Some(match effect {
            Effect::Archive(ArchiveEffect::Run { job, .. }) if has_failed => {
                Event::Archive(ArchiveEvent::Finished { job, result: Err(WorkError::from_cause(FAILURE_MESSAGE)) })
            }
            Effect::Archive(ArchiveEffect::Run { job, workspace, mut work }) => {
                if let Work::RetainStripes(hashes) = &mut work {
                    hashes.extend(list_retained_stripes(disk.values.iter().map(|local| &local.summary)));
                    hashes.extend(list_content_stripes(&environment.keyring, &disk.batches));
                }
                let payloads = if let Work::BuildMetadata(payloads) = &work { payloads.clone() } else { Vec::new() };
                let chunks = if let Work::BuildContent { chunks, .. } = &work { chunks.clone() } else { Vec::new() };
                let result = workers.run_work(&mut disk.files, workspace, work);
                let branch = workers.job_branches[&job];
                match &result {
                    Ok(WorkOutput::Built { stripes, .. }) => {
                        let keys = chunks
                            .into_iter()
                            .map(|chunk| RecordKey { collection: CHUNK_COLLECTION.into(), id: chunk.id });
                        keys.for_each(|key| {
                            self.history.uploads.stripe_chunks.entry(stripes[0].hash).or_default().push(key)
                        });
                        for stripe in stripes.iter().filter(|_| environment.settings.has_erasures) {
                            let entries = workers.live.get_stripe_entries(stripe.hash).to_vec();
                            self.monitor.archive.stripe_entries.insert(stripe.hash, entries);
                        }
                        for (hash, stripe) in
                            stripes.iter().filter_map(|stripe| disk.files.stripes.get_key_value(&stripe.hash))
                        {
                            self.monitor
                                .archive
                                .stripe_keys
                                .entry(*hash)
                                .or_insert_with(|| KeyId::from_ciphertext(stripe));
                        }
                        self.monitor.archive.record_stripes(branch, stripes, payloads)
                    }
                    Ok(WorkOutput::Planned { result: Ok(writes), .. }) => {
                        self.history.salvaged_writes.extend(writes.iter().map(|admitted| (branch, admitted.write.id)));
                        let entry_count = self.history.get_entries(branch).len();
                        for admitted in writes {
                            self.history.uploads.record_planned_write(&admitted.write, entry_count);
                        }
                    }
                    _ => {}
                }
                Event::Archive(ArchiveEvent::Finished { job, result })
            }
            Effect::Store { epoch, .. } if workers.failed_epoch == Some(epoch) => return None,
            Effect::Store { epoch, effect } => {
                let copy = workers.live.iter_remote_entries().next().map(|_| effect.clone());
                let result =
                    (!has_failed).then(|| workers.run_store_effect(environment, &mut self.history, epoch, effect));
                match (result, copy) {
                    (Some(Ok(event)), _) => event,
                    (Some(Err(LogError::Pending)), Some(_)) if epoch != current_epoch => return None,
                    (Some(Err(LogError::Pending)), Some(effect)) => {
                        return self.defer_store_effect(index, epoch, effect);
                    }
                    _ => {
                        workers.failed_epoch = Some(epoch);
                        create_failure()
                    }
                }
            }
            _ if has_failed => create_failure(),
            Effect::StoreGenesis(genesis) => {
                self.monitor.register.record_genesis(&genesis);
                disk.genesis = GenesisState::Stored(genesis);
                Event::GenesisStored
            }
            Effect::AppendBatch { hash, .. } => {
                disk.batches.iter_mut().filter(|batch| batch.hash == hash).for_each(|batch| batch.is_synced = true);
                Event::BatchDurable(hash)
            }
            Effect::StoreValue(local) => {
                if local.summary.is_complete {
                    let has_stripes =
                        local.summary.stripes.required.iter().all(|hash| disk.files.stripes.contains_key(hash));
                    let description = format_args!("s{index} stores a value as complete, but lacks one of its stripes");
                    environment.require(Check::NoPartialData, has_stripes, description);
                    disk.batches.retain(|batch| batch.position > local.summary.last_batch || !batch.is_synced);
                }
                disk.values.retain(|older| !local.summary.supersedes(&older.summary));
                disk.values.push(*local);
                return None;
            }
            Effect::LoadBatches => {
                let synced = disk.batches.iter().filter(|batch| batch.is_synced);
                Event::BatchesLoaded(synced.map(|batch| batch.ciphertext.clone()).collect())
            }
            effect => panic!("the simulated disk does not implement {effect:?}"),
        })
    }
}
