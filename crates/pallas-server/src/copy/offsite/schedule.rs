//! Keeps the bucket of the `backup_url` setting current.
//!
//! Three threads share an [`Uplink`]: one spools the saved batches, one uploads them, and one uploads stripes and
//! states. The server never waits for any of them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::rekey::RekeyOrders;
use pallas_net::Credential;
use pallas_server_core::ServerState;
use pallas_status::backup::OffsiteStatus;
use pallas_status::report::convert_to_unix_time;
use pallas_wire::ids::{BatchPosition, Epoch, LogPoint};
use parking_lot::Mutex;

use super::budget::DailyBudget;
use super::log_uploader::LogUploader;
use super::objects::{LogOffset, Pack, get_prefix};
use super::packer::{LogEvent, Packer};
use super::spool::Spool;
use super::state_uploader::StateUploader;
use super::{Bucket, BucketUrl, OffsiteError, Result};
use crate::copy::backup::source::BackupSource;

/// In the data directory: the spool, the pinned stripes and the usage of the budget.
const DIRECTORY_NAME: &str = "offsite";
/// A pack costs about 2.5 kB besides its batches.
const MAX_PACK_INTERVAL: Duration = Duration::from_secs(10);
const SEALS_PER_STATE: u32 = 10;
const MAX_STATE_INTERVAL: Duration = Duration::from_secs(60 * 60);
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The end of an outage is noticed within this time.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);

pub struct OffsiteOptions {
    pub url: BucketUrl,
    pub daily_budget_bytes: Option<u64>,
}

/// The end of the server's saved log at one moment. The spool has been given every batch up to there.
#[derive(Clone, Copy)]
pub(super) struct SavedLog {
    pub genesis: Hash,
    pub epoch: Epoch,
    pub end: LogOffset,
    /// 0 if the server had no quorum, so that another may have saved more.
    pub unix_time: u64,
    pub erasure_digest: Hash,
}

/// Where the upload of packs continues in one epoch.
#[derive(Clone, Copy)]
pub(super) struct LogCursor {
    pub epoch: Epoch,
    pub offset: LogOffset,
    /// False while the bucket lacks the state that the packs before `offset` continue.
    pub is_connected: bool,
}

#[derive(Default)]
pub(super) struct Progress {
    /// `None` while the server has no epoch.
    pub saved: Option<SavedLog>,
    pub cursor: Option<LogCursor>,
    /// Whether the bucket has a whole state from which the log continues up to the cursor.
    pub is_restorable: bool,
    /// Set when a state has replaced the packs, one of which had the time.
    pub is_report_due: bool,
    /// The stripes that the packs name, each with its batch, until a state has sealed that.
    pub content: BTreeMap<Hash, BatchPosition>,
    /// Whether the bucket may lack one of `content`.
    pub lacks_content: bool,
    /// The rekey orders of the bucket's newest state.
    pub stored_orders: RekeyOrders,
    pub status: OffsiteStatus,
    /// The last time at which the bucket could restore every saved write.
    pub current_at: Option<SystemTime>,
    /// The result of the last step of each uploader.
    errors: [Option<OffsiteError>; 2],
}

pub(super) struct Uplink {
    pub bucket: Bucket,
    pub budget: Arc<DailyBudget>,
    pub credential: Arc<Credential>,
    pub keyring: Keyring,
    pub data_directory: PathBuf,
    pub pack_interval: Duration,
    pub state_interval: Duration,
    pub spool: Mutex<Spool>,
    pub progress: Mutex<Progress>,
}

impl Uplink {
    pub fn add_content(&self, packs: &[Pack]) {
        let progress = &mut *self.progress.lock();
        progress.content.extend(packs.iter().flat_map(|pack| &pack.content));
        progress.lacks_content |= packs.iter().any(|pack| !pack.content.is_empty());
    }

    pub fn get_pin_directory(&self) -> PathBuf {
        self.data_directory.join(DIRECTORY_NAME).join("pinned")
    }
}

/// The threads end once every clone is dropped.
#[derive(Clone)]
pub(crate) struct OffsiteSchedule(
    /// Invalid settings are only reported, because a spare must rebuild without an engineer.
    Result<Arc<Uplink>, String>,
);

impl OffsiteSchedule {
    /// Without `options`, it only deletes what an earlier process has spooled, which no erasure would reach.
    pub fn start(
        source: &BackupSource,
        options: Option<OffsiteOptions>,
        seal_interval: Duration,
    ) -> anyhow::Result<Option<Self>> {
        let directory = source.copy.data_directory.join(DIRECTORY_NAME);
        let Some(OffsiteOptions { url, daily_budget_bytes }) = options else {
            remove_directory(&directory);
            return Ok(None);
        };
        let budget = Arc::new(DailyBudget::open(directory.join("usage"), daily_budget_bytes));
        let bucket = match Bucket::open_with(&url, Some(budget.clone()), |name| std::env::var(name).ok()) {
            Ok(bucket) => bucket,
            Err(error) => {
                tracing::error!(%error, "this server keeps no off-site backup");
                return Ok(Some(Self(Err(error.to_string()))));
            }
        };
        let uplink = Arc::new(Uplink {
            bucket,
            budget,
            credential: source.credential.clone(),
            keyring: source.copy.keyring.clone(),
            data_directory: source.copy.data_directory.clone(),
            pack_interval: seal_interval.clamp(POLL_INTERVAL, MAX_PACK_INTERVAL),
            state_interval: seal_interval.min(MAX_STATE_INTERVAL / SEALS_PER_STATE) * SEALS_PER_STATE,
            spool: Spool::open(&directory.join("log")).into(),
            progress: Mutex::default(),
        });
        remove_directory(&uplink.get_pin_directory());
        let (events, spooler_source, weak) = (source.copy.observe_log(), source.clone(), Arc::downgrade(&uplink));
        std::thread::Builder::new()
            .name("offsite-spool".into())
            .spawn(move || run_spooler(&spooler_source, &events, &weak))?;
        let (mut log, mut states) = (LogUploader::default(), StateUploader::new(Box::new(source.clone())));
        spawn_uploader(0, Arc::downgrade(&uplink), move |uplink| log.run_step(uplink))?;
        spawn_uploader(1, Arc::downgrade(&uplink), move |uplink| states.run_step(uplink))?;
        Ok(Some(Self(Ok(uplink))))
    }

    pub fn get_current_time(&self) -> Option<SystemTime> {
        self.0.as_ref().ok()?.progress.lock().current_at
    }

    pub fn get_status(&self) -> OffsiteStatus {
        let uplink = match &self.0 {
            Ok(uplink) => uplink,
            Err(error) => return OffsiteStatus { error: Some(error.clone()), is_refused: true, ..Default::default() },
        };
        let progress = uplink.progress.lock();
        let errors = || progress.errors.iter().flatten();
        let is_temporary = |error: &&OffsiteError| {
            matches!(error, OffsiteError::Unreachable { .. } | OffsiteError::BudgetExhausted { .. })
        };
        let lasting_error = errors().find(|error| !is_temporary(error));
        OffsiteStatus {
            age_seconds: progress.current_at.map(|time| time.elapsed().unwrap_or_default().as_secs()),
            used_bytes_today: uplink.budget.get_used_bytes(),
            error: lasting_error.or(errors().next()).map(ToString::to_string),
            is_refused: lasting_error.is_some(),
            ..progress.status.clone()
        }
    }
}

pub(super) fn remove_directory(path: &Path) {
    if let Err(error) = pallas_net::files::ignore_not_found(std::fs::remove_dir_all(path)) {
        tracing::warn!(%error, path = %path.display(), "cannot delete a directory");
    }
}

/// `run_step` returns whether more work is ready.
fn spawn_uploader(
    index: usize,
    uplink: Weak<Uplink>,
    mut run_step: impl FnMut(&Uplink) -> Result<bool> + Send + 'static,
) -> std::io::Result<()> {
    let run_steps = move || {
        let mut delay = Duration::ZERO;
        while let Some(uplink) = uplink.upgrade() {
            let result = run_step(&uplink);
            delay = match &result {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(_) => (2 * delay).clamp(POLL_INTERVAL, MAX_RETRY_DELAY.min(2 * uplink.pack_interval)),
            };
            let message = result.as_ref().err().map(ToString::to_string);
            let previous_error = std::mem::replace(&mut uplink.progress.lock().errors[index], result.err());
            if let (Some(error), None) = (message, previous_error) {
                tracing::warn!(%error, "the upload of the off-site backup failed; it is repeated");
            }
            std::thread::sleep(delay);
        }
    };
    std::thread::Builder::new().name("offsite-upload".into()).spawn(run_steps).map(drop)
}

fn run_spooler(source: &BackupSource, events: &Receiver<LogEvent>, uplink: &Weak<Uplink>) {
    let (mut packer, mut deadline, mut last_seal) = (Packer::default(), Instant::now(), None);
    while let Some(uplink) = uplink.upgrade() {
        match events.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(event) => {
                // No successor has the batches of a seal, so they are spooled at once.
                if let LogEvent::Seal { epoch, end } = event
                    && last_seal.replace((epoch, end)) != Some((epoch, end))
                {
                    deadline = Instant::now();
                }
                packer.add_event(event, &source.copy.keyring);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if Instant::now() >= deadline {
            let sample = sample_saved_log(source);
            events.try_iter().for_each(|event| packer.add_event(event, &source.copy.keyring));
            if let Some((saved, end)) = sample {
                let packs = packer.take_packs(saved.genesis, saved.epoch, end, saved.unix_time);
                uplink.add_content(&packs);
                let spool = &mut *uplink.spool.lock();
                spool.remove_packs(|name| {
                    (name.genesis_prefix, name.epoch.branch()) != (get_prefix(saved.genesis.0), saved.epoch.branch())
                });
                spool.remove_erased_packs(saved.erasure_digest);
                packs.iter().for_each(|pack| spool.add_pack(pack, saved.erasure_digest));
            }
            uplink.progress.lock().saved = sample.map(|(saved, _)| saved);
            deadline = Instant::now() + if sample.is_some() { uplink.pack_interval } else { POLL_INTERVAL };
        }
    }
}

fn sample_saved_log(source: &BackupSource) -> Option<(SavedLog, LogPoint)> {
    let now = convert_to_unix_time(SystemTime::now());
    let (genesis, (epoch, end), is_serving) = source.call_server(|server| {
        Some((server.get_followed_epoch().0, server.get_saved_point()?, server.get_state() == ServerState::Serving))
    })??;
    let (erasure_digest, unix_time) = (source.compute_erasure_digest()?, if is_serving { now } else { 0 });
    Some((SavedLog { genesis, epoch, end: end.into(), unix_time, erasure_digest }, end))
}
