//! Drives the protocol's [`Server`] state machine with real sockets, disks and time.

mod event_loop;
pub(crate) mod genesis_file;
mod pending_reads;
mod read_pool;
mod storage;
mod store_worker;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pallas_net::{Credential, DataDirectory, ServerNetworkOptions};
use pallas_server_core::archive::ArchiveConfig;
use pallas_server_core::{Event, GenesisState, Server, ServerConfig};
use pallas_wire::identity::Role;
use pallas_wire::time::Instant;
use tokio::sync::mpsc;

use self::event_loop::{EventLoop, Inputs};
use self::genesis_file::GenesisFile;
use self::storage::ServerStorage;
use self::store_worker::StoreWorker;
use crate::admin::AdminService;
use crate::copy::backup::schedule::BackupSchedule;
use crate::copy::backup::source::BackupSource;
use crate::copy::offsite::{BackupLocation, OffsiteOptions, OffsiteSchedule};
use crate::disk_watchdog::DiskWatchdog;
use crate::handle::ServerHandle;
use crate::http::StatusSource;

/// The version of the layout of a server's data directory.
const DIRECTORY_FORMAT_VERSION: u32 = 1;

pub struct ServerOptions {
    pub credential: Credential,
    pub data_directory: PathBuf,
    /// A backup or another server's data directory, which a restore uses like the server's own.
    pub seed: Option<BackupLocation>,
    /// Where to keep a current backup.
    pub backup_directory: Option<PathBuf>,
    pub offsite: Option<OffsiteOptions>,
    pub network: ServerNetworkOptions,
    pub http_address: SocketAddr,
    /// Where to send signed site reports.
    pub report_url: Option<reqwest::Url>,
    /// Whether HTTP clients on other computers see device names and presence.
    pub has_public_device_names: bool,
    /// The languages of the status pages.
    pub catalogues: pallas_status::language::Catalogues,
    pub archive: ArchiveConfig,
}

/// Passes the results of effects to the event loop. The queue holds at most one event for each effect, and the state
/// machine bounds its outstanding effects.
#[derive(Clone)]
struct CompletionSender(mpsc::UnboundedSender<Event>);

impl CompletionSender {
    fn send(&self, event: Event) {
        // The receiver is gone only while the process shuts down.
        let _ = self.0.send(event);
    }
}

/// Marks `data_directory` as that of the site's first server, and the credential as used (rule I3).
pub fn initialize_site(credential_path: &Path, data_directory: &Path) -> Result<()> {
    let mut credential = Credential::load(credential_path, Role::Server)?;
    credential.require_unused_first_server()?;
    let directory = DataDirectory::open(data_directory, &credential, DIRECTORY_FORMAT_VERSION)?;
    let genesis_file = GenesisFile::new(directory.path(), credential.create_keyring()?);
    ensure!(
        !matches!(genesis_file.load()?, GenesisState::Stored(_)) && !crate::copy::has_history(directory.path())?,
        "data directory {} already holds the site's history; start the server with `pallas serve`",
        data_directory.display()
    );
    // In this order, the command can be repeated after a crash between the two steps.
    genesis_file.store(None)?;
    Ok(credential.mark_used(credential_path)?)
}

/// Runs a server until `shutdown` completes. The state machine runs in the calling task.
pub async fn run_server(options: ServerOptions, shutdown: impl Future<Output = ()>) -> Result<()> {
    let mut shutdown = std::pin::pin!(shutdown);
    let (sender, completions) = mpsc::unbounded_channel();
    let sender = CompletionSender(sender);
    let ServerStorage { directory, store, copy, archive } = tokio::select! {
        storage = ServerStorage::open_when_space_is_free(&options, &sender) => storage?,
        () = &mut shutdown => return Ok(()),
    };
    let ServerOptions {
        credential,
        data_directory,
        backup_directory,
        offsite,
        network,
        http_address,
        report_url,
        has_public_device_names,
        catalogues,
        archive: archive_config,
        ..
    } = options;
    // The storage must encrypt under the key that the state machine selects.
    let keyring = copy.keyring.clone();
    let genesis_file = GenesisFile::new(directory.path(), keyring.clone());
    let disk_watchdog = DiskWatchdog::new(directory.path());
    let merge_policy = archive_config.merge_policy;
    let seal_interval = archive_config.seal_interval;
    let config = ServerConfig {
        site: credential.site().clone(),
        signing_key: credential.signing_key().clone(),
        keyring,
        genesis: genesis_file.load()?,
        archive: archive_config,
        random_seed: rand::random(),
    };
    let store_worker = StoreWorker::start(store.clone(), sender)?;
    let mut server = Server::new(Instant::default(), config);
    server.set_name(credential.name());
    server.set_chain(credential.chain().into());
    copy.list_local_values().into_iter().for_each(|local| server.add_local_value(local));
    server.add_seed_values(copy.list_seed_values());

    let (endpoint, network_events) = pallas_net::start_server(&credential, network)?;
    let (handle, calls) = ServerHandle::create();
    let backup_source = BackupSource::new(copy.clone(), store.clone(), handle.clone(), credential.clone().into());
    let offsite = OffsiteSchedule::start(&backup_source, offsite, seal_interval)?;
    let backup = BackupSchedule::start(backup_source.clone(), backup_directory, offsite)?;
    let source = StatusSource {
        handle: handle.clone(),
        endpoint: endpoint.clone(),
        credential: credential.clone().into(),
        backup,
        is_redacted: false,
    };
    let http_address =
        crate::http::start_services(source, http_address, has_public_device_names, catalogues, report_url).await?;
    DataDirectory::record_http_address(directory.path(), http_address);
    AdminService::new(store, archive.clone(), copy.clone(), backup_source, merge_policy, handle)
        .start_listener(directory.path())
        .with_context(|| format!("cannot create the admin socket in {}", data_directory.display()))?;
    tracing::info!(site = %credential.site().name, name = credential.name(), %http_address, "server started");

    let event_loop = EventLoop {
        server,
        start_time: tokio::time::Instant::now(),
        endpoint: endpoint.clone(),
        genesis_file,
        copy,
        store_worker,
        disk_watchdog,
        archive,
    };
    let result = tokio::select! {
        result = event_loop.run(Inputs { network_events, completions, calls }) => result,
        () = shutdown => Ok(()),
    };
    endpoint.shutdown().await;
    result
}
