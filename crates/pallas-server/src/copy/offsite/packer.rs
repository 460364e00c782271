//! Selects the saved ones among the batches that a server has logged, and groups them into packs (rule O1).

use std::collections::HashMap;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_server_core::{EncryptedBatch, LogBuilder};
use pallas_wire::ids::{Epoch, LogPoint};

use super::objects::{Pack, PackName, get_prefix};

/// The size of the batches. Joined, they take about 10 s at 256 kbit/s, which is what an outage can waste.
pub(super) const MAX_PACK_BYTES: usize = 1 << 20;

/// What a server passes to its disk, in order.
pub(crate) enum LogEvent {
    /// The ciphertext of a batch, which may never be saved.
    Batch(Bytes),
    /// A committed value of `epoch` has sealed the log up to `end`.
    Seal { epoch: Epoch, end: LogPoint },
}

#[derive(Default)]
pub(super) struct Packer {
    batches: HashMap<Hash, EncryptedBatch>,
    seals: Vec<(Epoch, LogPoint)>,
    /// Ends with the last batch that was packed in this epoch.
    log: Option<(Epoch, LogBuilder)>,
}

impl Packer {
    pub fn add_event(&mut self, event: LogEvent, keyring: &Keyring) {
        match event {
            LogEvent::Batch(ciphertext) => {
                self.batches.extend(EncryptedBatch::decrypt(keyring, ciphertext).map(|batch| (batch.hash, batch)));
            }
            LogEvent::Seal { epoch, end } => {
                self.seals.retain(|&(other, _)| other >= epoch);
                self.seals.push((epoch, end));
                self.seals.dedup();
            }
        }
    }

    /// Returns the batches up to `saved` that no earlier call in `epoch` has returned. The pack that ends there gets
    /// `unix_time`. An import or a missing batch leaves a gap between two packs.
    pub fn take_packs(&mut self, genesis: Hash, epoch: Epoch, saved: LogPoint, unix_time: u64) -> Vec<Pack> {
        let first = self.batches.remove(&saved.batch_hash);
        let chain =
            Vec::from_iter(std::iter::successors(first, |later| self.batches.remove(&later.batch.previous_hash)));
        self.batches.retain(|_, other| other.batch.position > saved.batch);
        let mut log = self.log.take().filter(|(other, _)| *other == epoch).map(|(_, log)| log);
        let (mut packs, mut pack_bytes) = (Vec::<Pack>::new(), 0);
        for encrypted in chain.into_iter().rev() {
            // An import seals writes after a batch without another batch.
            let previous_hash = encrypted.batch.previous_hash;
            let seal = self.seals.iter().rfind(|(other, end)| *other == epoch && end.batch_hash == previous_hash);
            log = seal.map(|&(_, end)| LogBuilder::new(end)).or(log);
            let Some(log) = log.as_mut().filter(|log| log.end().batch_hash == previous_hash) else { continue };
            let start = log.end().into();
            if packs.last().is_none_or(|pack| pack.name.end != start || pack_bytes >= MAX_PACK_BYTES) {
                let name = PackName { epoch, start, genesis_prefix: get_prefix(genesis.0), ..PackName::default() };
                packs.push(Pack::new(name));
                pack_bytes = 0;
            }
            let pack = packs.last_mut().expect("a pack has been started");
            pack.content.extend(encrypted.batch.iter_content_stripes().map(|hash| (hash, encrypted.batch.position)));
            let logged = log.append_batch(encrypted);
            pack_bytes += logged.ciphertext.len();
            pack.ciphertexts.push(logged.ciphertext);
            pack.name.end = logged.end.into();
            pack.name.unix_time = if logged.end == saved { unix_time } else { 0 };
        }
        self.seals.retain(|(other, end)| *other > epoch || end.batch >= saved.batch);
        self.log = log.map(|log| (epoch, log));
        packs
    }
}
