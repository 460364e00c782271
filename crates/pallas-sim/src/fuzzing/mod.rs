//! Bad input for the decoders and the state machines. The only requirements are no panic and bounded resources.

mod mutator;

use std::sync::Arc;

use pallas_codec::compression::{compress, decompress};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::mutation::mutate_bytes;
use pallas_device_core::storage::{Storage, Table};
use pallas_server_core::archive::{ArchiveEffect, Manifest, Work};
use pallas_server_core::membership::presence::PresenceSnapshot;
use pallas_server_core::{Effect, EncryptedBatch};
use pallas_wire::genesis::Genesis;
use pallas_wire::message::{DeviceMessage, ServerMessage};
use pallas_wire::stripe::{Stripe, StripeContent};
use pallas_wire::transport::MAX_MESSAGE_BYTES;
use rand::Rng;
use rand::seq::IndexedRandom;

use self::mutator::mutate_value;
use crate::action::Side;
use crate::campaign::{Report, run_world};
use crate::environment::Situation;
use crate::settings::{INITIAL_KEY, Options, choose_value};
use crate::world::World;

const BATCH_ENCRYPTION_DOMAIN: &str = "pallas batch";

/// Passes `input` to the decoder of each wire message, and of each format that a server stores.
pub fn run_decoders(input: &[u8]) {
    if let Ok(message) = ServerMessage::decode(input) {
        assert_eq!(ServerMessage::decode(&message.encode()), Ok(message));
    }
    if let Ok(message) = DeviceMessage::decode(input) {
        assert_eq!(DeviceMessage::decode(&message.encode()), Ok(message));
    }
    let _ = Genesis::decode(input);
    // Authentication would stop almost any input before it reaches the decoder.
    for plaintext in [input, &compress(input)] {
        let _ = EncryptedBatch::decrypt(
            &Keyring::new(INITIAL_KEY),
            INITIAL_KEY.encrypt(BATCH_ENCRYPTION_DOMAIN, plaintext).into(),
        );
    }
    let root = Stripe::new(StripeContent::new(Hash::default(), 1), 1, Vec::new());
    let _ = Manifest::decode_root(Arc::new(root), input).unwrap_or_default().load_page(Hash::default(), input);
    let _ = postcard::from_bytes::<(u8, PresenceSnapshot)>(input);
}

/// Runs the faults of `seed` while messages and the rows of device stores are altered.
pub fn run_fuzz_seed(seed: u64, options: Options) -> Report {
    run_world(seed, options, |world| {
        let probability = choose_value(&mut world.environment.rng, &[0.003, 0.02, 0.1]);
        world.environment.fuzzing_probability = Some(probability);
        world.inject_faults()
    })
}

impl World {
    /// Sometimes replaces a message with a well-formed one that has absurd fields.
    pub(crate) fn fuzz_message(&mut self, receiver: Side, payload: &mut Vec<u8>) {
        let Some(probability) = self.environment.fuzzing_probability else { return };
        // Heartbeats are the most frequent messages, but the long ones have the most fields.
        if !self.environment.rng.random_bool(probability * payload.len().ilog2().min(9) as f64 / 3.0) {
            return;
        }
        self.fuzz_decoders(payload);
        let rng = &mut self.environment.rng;
        let mutated = match receiver {
            Side::Server => DeviceMessage::decode(payload).map(|message| mutate_value(rng, message).encode()),
            Side::Device => ServerMessage::decode(payload).map(|message| mutate_value(rng, message).encode()),
        };
        if let Ok(mutated) = mutated {
            *payload = mutated;
            self.environment.record_situation(Situation::MessageFuzzed);
        }
    }

    /// Runs the decoders on variations of what `effect` stores.
    pub(crate) fn fuzz_stored_formats(&mut self, effect: &Effect) {
        match effect {
            _ if self.environment.fuzzing_probability.is_none() => {}
            Effect::StoreGenesis(genesis) => self.fuzz_decoders(&genesis.encode()),
            Effect::AppendBatch { ciphertext, .. } => {
                let compressed = self
                    .environment
                    .keyring
                    .decrypt(BATCH_ENCRYPTION_DOMAIN, ciphertext)
                    .expect("a new batch decrypts");
                self.fuzz_decoders(&decompress(&compressed, MAX_MESSAGE_BYTES).expect("a new batch decompresses"));
            }
            Effect::Archive(ArchiveEffect::Run { work: Work::BuildMetadata(payloads), .. }) => {
                payloads.iter().for_each(|payload| self.fuzz_decoders(payload));
            }
            _ => {}
        }
    }

    fn fuzz_decoders(&mut self, encoded: &[u8]) {
        (0..4).for_each(|_| run_decoders(&mutate_bytes(&mut self.environment.rng, encoded)));
    }

    /// Sometimes alters a row of a stopped device's store so that it still passes its checksum.
    pub(crate) fn fuzz_store(&mut self, index: usize) {
        let (storage, rng) = (&mut self.devices[index].storage, &mut self.environment.rng);
        let Some(probability) = self.environment.fuzzing_probability else { return };
        for table in Table::ALL {
            if rng.random_bool(probability)
                && let Some(key) = storage.list_rows(table).choose(rng)
                && let Ok(Some(value)) = storage.get(table, key)
                && storage.put(table, key, &mutate_bytes(rng, &value)).is_ok()
            {
                storage.sync_changes();
                self.environment.print_trace(format_args!("row {key:?} of {table:?} on d{index} is altered"));
                return self.environment.record_situation(Situation::StoredRowFuzzed);
            }
        }
    }
}
