//! The state machine on its store, and the callers that wait for its results.

use std::collections::HashMap;
use std::rc::Rc;

use pallas_codec::entry::WriteId;
use pallas_device_core::acceptor::AcceptorConfig;
use pallas_device_core::storage::StorageError;
use pallas_device_core::{ClientError, Device as Machine, Event, Read, ReadId, ReadOutput, RelayIdentity};
use pallas_wire::time::Instant;
use pallas_wire::write::Receipt;
use tokio::sync::oneshot;

use crate::store::{Store, StoreFiles};

pub type Responder<T> = oneshot::Sender<Result<T, ClientError>>;

/// Dropped and loaded anew after a storage failure.
pub struct Engine {
    pub machine: Machine,
    pub store: Store,
    readers: HashMap<ReadId, Responder<ReadOutput>>,
    receipt_waiters: HashMap<WriteId, Vec<oneshot::Sender<Receipt>>>,
}

impl Engine {
    pub fn load(
        files: &Rc<StoreFiles>,
        config: &AcceptorConfig,
        identity: &RelayIdentity,
    ) -> Result<Self, StorageError> {
        let (store, machine) = files.open_store(|store| {
            let mut machine = Machine::load(config.clone(), identity.peer.clone(), store, &mut rand::rng())?;
            machine.enable_relay(identity.clone(), store, &mut rand::rng()).map(|()| machine)
        })?;
        Ok(Self { machine, store, readers: HashMap::new(), receipt_waiters: HashMap::new() })
    }

    pub fn start_read(
        &mut self,
        now: Instant,
        read: Read,
        responder: Responder<ReadOutput>,
    ) -> Result<(), StorageError> {
        match self.machine.start_read(now, &mut self.store, read) {
            Ok(read_id) => _ = self.readers.insert(read_id, responder),
            Err(error) => {
                let _ = responder.send(Err(error.clone().into()));
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns a channel for the receipt of a pending write. It closes if the engine is dropped first.
    pub fn watch_receipt(&mut self, write_id: WriteId) -> oneshot::Receiver<Receipt> {
        // Waiters that have timed out are removed before the map would grow.
        if self.receipt_waiters.len() == self.receipt_waiters.capacity() {
            self.receipt_waiters.retain(|_, waiters| waiters.iter().any(|waiter| !waiter.is_closed()));
            self.receipt_waiters.reserve(self.receipt_waiters.len());
        }
        let (sender, receiver) = oneshot::channel();
        let waiters = self.receipt_waiters.entry(write_id).or_default();
        waiters.retain(|waiter| !waiter.is_closed());
        waiters.push(sender);
        receiver
    }

    /// Hands out the events of a committed transaction.
    pub fn deliver_events(&mut self, events: Vec<Event>) {
        for event in events {
            match event {
                Event::Saved(receipt) => {
                    let waiters = self.receipt_waiters.remove(&receipt.write_id).unwrap_or_default();
                    waiters.into_iter().for_each(|waiter| _ = waiter.send(receipt));
                }
                Event::ReadFinished { read_id, result } => {
                    if let Some(reader) = self.readers.remove(&read_id) {
                        _ = reader.send(result);
                    }
                }
            }
        }
    }

    pub fn fail_readers(self, error: &StorageError) {
        self.readers.into_values().for_each(|reader| _ = reader.send(Err(error.clone().into())));
    }
}
