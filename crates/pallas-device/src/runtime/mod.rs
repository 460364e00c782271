//! The thread that drives the state machine. Each pass takes all queued work into one transaction, so that one fsync
//! covers it, and releases results and messages only after the commit.

mod block_worker;
mod boot_clock;
mod engine;
mod host;
mod network;
mod peers;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use pallas_device_core::acceptor::AcceptorConfig;
use pallas_device_core::power::PowerPolicy;
use pallas_device_core::storage::StorageError;
use pallas_device_core::{ClientError, Input, Read, ReadOutput, RelayIdentity};
use pallas_net::DataDirectory;
use pallas_wire::access_point::AccessPoint;
use pallas_wire::identity::Collections;
use pallas_wire::time::Instant;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};

use self::block_worker::BlockWorker;
use self::boot_clock::read_boot_time;
pub use self::engine::{Engine, Responder};
pub use self::host::HostEvent;
use self::host::RunState;
pub use self::network::NetworkMonitor;
use self::network::{Network, NetworkEvent, is_permission_denied};
use crate::store::{Store, StoreFiles};
use crate::{ConnectionState, DeviceOptions, OpenError, Status};

/// Callers wait while the queue is full.
const COMMAND_QUEUE_CAPACITY: usize = 1024;
/// The limit on the commands of one transaction, and again on its network events.
const MAX_TRANSACTION_INPUTS: usize = 256;
/// The time between attempts to reopen a failed store.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a socket. The port of the previous endpoint is free within a few round trips.
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The timers of the system stop in suspend, so the thread looks at its own clock at least this often.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// A wait that takes this long shows that the process was frozen.
const FREEZE_THRESHOLD: Duration = Duration::from_secs(10);

/// Receives the result of the transaction in which a call ran.
type Completion = Box<dyn FnOnce(Result<(), StorageError>)>;

/// Runs on the engine, or learns why there is none, and reports whether the transaction may continue.
type Call = Box<dyn FnOnce(Result<&mut Engine, StorageError>) -> (Completion, Result<(), StorageError>) + Send>;

pub enum Command {
    Call(Call),
    Read(Read, Responder<ReadOutput>),
    Host(HostEvent, Responder<()>),
    GetEndpoint(Responder<Option<pallas_net::Endpoint>>),
}

impl Command {
    /// Returns a command that runs `operation`, and answers `responder` once its transaction has committed.
    pub fn create_call<T: Send + 'static>(
        operation: impl FnOnce(&mut Engine) -> Result<T, ClientError> + Send + 'static,
        responder: Responder<T>,
    ) -> Self {
        Self::Call(Box::new(move |engine| {
            let result = ClientError::split_storage_error(engine.map_err(ClientError::from).and_then(operation));
            let transaction_result = result.as_ref().map(drop).map_err(StorageError::clone);
            let respond = move |commit_result: Result<(), StorageError>| {
                let _ = responder.send(commit_result.and(result).unwrap_or_else(|error| Err(error.into())));
            };
            (Box::new(respond), transaction_result)
        }))
    }
}

/// Starts the thread. It ends, and closes the status channel, once it has released the data directory.
pub async fn start_driver(
    options: DeviceOptions,
) -> Result<(mpsc::Sender<Command>, watch::Receiver<Status>, NetworkMonitor), OpenError> {
    let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_CAPACITY);
    let (status_sender, status) = watch::channel(Status::default());
    let (result_sender, result) = oneshot::channel();
    let app_runtime = Handle::current();
    let run_thread = move || {
        let open_driver = || {
            let timer_runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
            Ok((
                timer_runtime.map_err(OpenError::Thread)?,
                Driver::open(options, app_runtime, commands, &status_sender)?,
            ))
        };
        match open_driver() {
            Ok((timer_runtime, driver)) => {
                let _ = result_sender.send(Ok(driver.network.monitor.clone()));
                if let Err(panic) = catch_unwind(AssertUnwindSafe(|| timer_runtime.block_on(driver.run()))) {
                    report_panic(&status_sender, &*panic);
                }
            }
            Err(error) => _ = result_sender.send(Err(error)),
        }
    };
    std::thread::Builder::new().name("pallas-store".into()).spawn(run_thread).map_err(OpenError::Thread)?;
    let monitor = result.await.unwrap_or_else(|error| Err(OpenError::Thread(std::io::Error::other(error))))?;
    Ok((command_sender, status, monitor))
}

fn report_panic(status_sender: &watch::Sender<Status>, panic: &dyn std::any::Any) {
    let text = panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref().copied());
    let error = format!("stopped after a panic: {}; open the device again", text.unwrap_or("no message"));
    tracing::error!(error, "the storage thread has ended");
    status_sender.send_modify(|status| {
        (status.state, status.has_quorum, status.restore, status.power) = Default::default();
        status.storage.error = Some(error);
    });
}

struct Driver<'a> {
    engine: Result<Engine, StorageError>,
    network: Network,
    block_worker: BlockWorker,
    files: Rc<StoreFiles>,
    config: AcceptorConfig,
    identity: RelayIdentity,
    commands: mpsc::Receiver<Command>,
    completions: Vec<Completion>,
    status: Status,
    status_sender: &'a watch::Sender<Status>,
    access_point: AccessPoint,
    /// This clock counts the time that the system spends in suspend.
    start_time: boot_time::Instant,
    run_state: RunState,
    power: PowerPolicy,
    power_deadline: Option<Instant>,
    /// When to reopen the store or the endpoint.
    retry_time: Option<Instant>,
    last_failure_time: Option<Instant>,
    /// Declared last, so that the lock outlives the open store.
    _directory: DataDirectory,
}

impl<'a> Driver<'a> {
    fn open(
        mut options: DeviceOptions,
        app_runtime: Handle,
        commands: mpsc::Receiver<Command>,
        status_sender: &'a watch::Sender<Status>,
    ) -> Result<Self, OpenError> {
        let (directory, previous_signing_key) = options.open_directory()?;
        let files = StoreFiles::new(directory.path(), options.storage_cap_bytes, options.encryption_key.as_ref())?;
        let credential = &options.credential;
        let config = AcceptorConfig {
            signing_key: credential.signing_key().clone(),
            previous_signing_key,
            site: credential.site().clone(),
        };
        let identity = RelayIdentity {
            site: config.site.clone(),
            peer: credential.peer().clone(),
            chain: credential.chain().into(),
            signing_key: config.signing_key.clone(),
        };
        let engine = match Engine::load(&files, &config, &identity) {
            // A fault of the disk may be transient, so the device stays up and retries, as it does at run time.
            Err(error @ (StorageError::Full | StorageError::Unreadable(_) | StorageError::Io(_))) => Err(error),
            result => Ok(result?),
        };
        let stored_epoch = engine.is_err().then(|| Store::read_certified_epoch(&files)).and_then(Result::ok);
        let mut driver = Self {
            engine,
            network: Network::new(app_runtime, &options),
            block_worker: BlockWorker::new(),
            status: Status {
                site: config.site.name.as_str().into(),
                device: credential.name().into(),
                writable_collections: match &credential.peer().access.write {
                    Collections::All => None,
                    Collections::Only(names) => Some(names.iter().cloned().collect()),
                },
                epoch: stored_epoch.unwrap_or_default().into(),
                ..Status::default()
            },
            files,
            config,
            identity,
            commands,
            completions: Vec::new(),
            status_sender,
            start_time: boot_time::Instant::now(),
            run_state: RunState::Foreground,
            power: PowerPolicy::default(),
            power_deadline: None,
            access_point: AccessPoint::default(),
            retry_time: None,
            last_failure_time: None,
            _directory: directory,
        };
        match driver.network.start() {
            // The device works offline, and the status names the cause until the permission is granted.
            Err(error) if is_permission_denied(&error) => driver.retry_time = Some(Instant(RETRY_INTERVAL)),
            result => result?,
        }
        if let Err(error) = &driver.engine {
            driver.handle_failure(error.clone());
        }
        driver.publish_status();
        Ok(driver)
    }

    async fn run(mut self) {
        loop {
            let machine_deadline = self.engine.as_ref().ok().and_then(|engine| engine.machine.next_deadline());
            let wait_start = self.get_time();
            let has_maintenance = self.engine.as_ref().is_ok_and(|engine| engine.store.has_due_maintenance());
            let deadlines =
                [machine_deadline, has_maintenance.then_some(wait_start), self.retry_time, self.power_deadline];
            let deadline = deadlines.into_iter().flatten().fold(wait_start + MAX_WAIT, Instant::min);
            let (mut command, mut event, mut block) = (None, None, None);
            tokio::select! {
                received = self.commands.recv() => match received {
                    Some(received) => command = Some(received),
                    None => return,
                },
                Some(received) = self.network.receive_event() => event = Some(received),
                Some(received) = self.block_worker.results.recv() => block = Some(received),
                () = tokio::time::sleep(deadline - wait_start) => {}
            }
            let now = self.get_time();
            self.set_clocks(now);
            let result = if now - wait_start >= FREEZE_THRESHOLD {
                self.handle_wake_up()
            } else {
                event.map_or(Ok(()), |event| self.handle_event(event))
            };
            let result = result.and(block.map_or(Ok(()), |block| self.handle_input(Input::BlockJobFinished(block))));
            let result = result.and(command.map_or(Ok(()), |command| self.handle_command(command)));
            if let Err(error) = result.and_then(|()| self.finish_transaction()) {
                self.handle_failure(error);
            }
        }
    }

    fn get_time(&self) -> Instant {
        Instant(self.start_time.elapsed())
    }

    fn set_clocks(&mut self, now: Instant) {
        let (time_ms, boot_time) = (crate::client::get_time_ms(), read_boot_time());
        self.engine.iter_mut().for_each(|engine| engine.machine.set_clocks(now, time_ms, boot_time));
    }

    fn finish_transaction(&mut self) -> Result<(), StorageError> {
        if self.retry_time.is_some_and(|time| time <= self.get_time()) {
            self.reopen()?;
        }
        self.handle_queued_inputs()?;
        self.end_finished_round()?;
        let now = self.get_time();
        let persist_output = |engine: &mut Engine| {
            engine.machine.set_access_point(self.access_point);
            engine.machine.finish_transaction(now, &mut engine.store)?.persist(&mut engine.store)
        };
        let output = self.engine.as_mut().ok().map(persist_output).transpose()?;
        // A caller that has its result must not see an older status.
        self.publish_status();
        self.completions.drain(..).for_each(|complete| complete(Ok(())));
        let (Ok(engine), Some(output)) = (&mut self.engine, output) else { return Ok(()) };
        engine.deliver_events(output.events);
        if let Some(job) = output.block_job {
            self.block_worker.start_job(job);
        }
        for (connection, message) in output.messages {
            self.network.send_message(connection, &message);
        }
        self.network.set_link_advice(engine.machine.acceptor().link_advice());
        output.closed_connections.into_iter().for_each(|connection| self.network.close_connection(connection));
        self.network
            .set_certified_connection(engine.machine.acceptor().certified_server().map(|server| server.connection));
        self.network.set_discovery_mode(engine.machine.discovery_mode());
        self.network.deliver_peer_output(output.peers);
        engine.store.run_maintenance()
    }

    fn handle_queued_inputs(&mut self) -> Result<(), StorageError> {
        for _ in 0..MAX_TRANSACTION_INPUTS {
            if self.engine.as_ref().is_ok_and(|engine| engine.store.is_transaction_full()) {
                break;
            }
            let event = self.network.try_receive_event().map(|event| self.handle_event(event)).transpose()?;
            let command = self.commands.try_recv().ok().map(|command| self.handle_command(command)).transpose()?;
            if event.or(command).is_none() {
                break;
            }
        }
        Ok(())
    }

    fn handle_command(&mut self, command: Command) -> Result<(), StorageError> {
        let now = self.get_time();
        match (command, self.engine.as_mut().map_err(|error| error.clone())) {
            (Command::Call(call), engine) => {
                let (completion, result) = call(engine);
                self.completions.push(completion);
                if self.engine.is_ok() { result } else { Ok(()) }
            }
            (Command::Read(read, responder), Ok(engine)) => engine.start_read(now, read, responder),
            (Command::Read(_, responder), Err(error)) => {
                let _ = responder.send(Err(error.into()));
                Ok(())
            }
            (Command::GetEndpoint(responder), _) => {
                let _ = responder.send(Ok(self.network.get_endpoint()));
                Ok(())
            }
            (Command::Host(event, responder), _) => {
                self.completions.push(Box::new(|_| _ = responder.send(Ok(()))));
                self.handle_host_event(event)
            }
        }
    }

    fn handle_event(&mut self, event: NetworkEvent) -> Result<(), StorageError> {
        if let Ok(engine) = &mut self.engine {
            engine.machine.set_incompatible_servers(self.network.list_incompatible_servers());
        }
        self.network.decode_event(event).map_or(Ok(()), |input| self.handle_input(input))
    }

    fn handle_input(&mut self, input: Input) -> Result<(), StorageError> {
        let now = self.get_time();
        self.power.observe_input(now, &input);
        self.engine.as_mut().map_or(Ok(()), |engine| engine.machine.handle_input(now, &mut engine.store, input))
    }

    /// Opens the store and the endpoint, unless they are open.
    fn reopen(&mut self) -> Result<(), StorageError> {
        self.retry_time = None;
        if self.engine.is_err() {
            self.engine = Ok(Engine::load(&self.files, &self.config, &self.identity)?);
            tracing::info!("the store works again");
            self.set_clocks(self.get_time());
            self.handle_input(Input::PowerChanged { is_charging: self.status.is_charging })?;
        }
        self.engine.iter_mut().for_each(|engine| engine.machine.set_background(self.status.is_suspended));
        if self.is_network_allowed() && self.network.start().is_err() {
            self.retry_time = Some(self.get_time() + BIND_RETRY_INTERVAL);
        }
        Ok(())
    }

    /// Discards the transaction with all its messages, and leaves the site until the store works again.
    fn handle_failure(&mut self, error: StorageError) {
        if let Ok(engine) = std::mem::replace(&mut self.engine, Err(error.clone())) {
            tracing::error!(%error, "the store failed; disconnecting until it can be reopened");
            engine.fail_readers(&error);
        }
        self.network.stop();
        let now = self.get_time();
        let is_repeated = self.last_failure_time.replace(now).is_some_and(|time| now - time < 10 * RETRY_INTERVAL);
        self.retry_time = Some(if is_repeated { now + RETRY_INTERVAL } else { now });
        self.publish_status();
        self.completions.drain(..).for_each(|complete| complete(Err(error.clone())));
    }

    fn publish_status(&mut self) {
        match &self.engine {
            Ok(engine) => {
                self.status.update_from_machine(engine.machine.get_status());
                self.status.storage = engine.store.get_status();
            }
            Err(error) => {
                (self.status.state, self.status.has_quorum, self.status.restore) =
                    (ConnectionState::Offline, false, None);
                self.status.storage.error = Some(error.to_string());
            }
        }
        self.status.network = self.network.monitor.get_status();
        self.status.power = self.compute_power_needs();
        self.status_sender.send_if_modified(|published| {
            let previous = std::mem::replace(published, self.status.clone());
            previous.differs_visibly(published) || previous.saved_position != published.saved_position
        });
    }
}
