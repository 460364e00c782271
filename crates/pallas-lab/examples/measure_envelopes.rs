//! Measures what envelopes add to each write, on the link and in batches. It reads a trace from standard input.

use std::collections::BTreeMap;

use anyhow::Result;
use pallas_codec::compression::{compress, compress_with_prefix};
use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::backlog::CompressedWrites;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::envelope::{Envelope, OutboxId, WriteContext};
use pallas_wire::erasure::BranchPosition;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Rules, Write};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::value::RawValue;

/// As in the exchange of `pallas-net`.
const PREFIX_BYTES: usize = 32 << 10;
const MIN_COMPRESSED_BYTES: usize = 128;

const TURN_WRITE_COUNT: usize = 100;

#[derive(Deserialize)]
struct Line {
    time_ms: i64,
    device: u32,
    collection: String,
    id: String,
    op: Operation,
    value: Option<Box<RawValue>>,
}

/// Returns the envelopes of the trace with their devices, on a site that has had an erasure.
fn read_envelopes() -> Result<Vec<(u32, Envelope)>> {
    let (mut rng, mut outboxes, mut envelopes) = (ChaCha8Rng::seed_from_u64(1), BTreeMap::new(), Vec::new());
    let context = WriteContext::new(BranchPosition { branch: 0, position: WritePosition(30_000_000) });
    for line in std::io::stdin().lines() {
        let Line { time_ms, device, collection, id, op, value } = serde_json::from_str(&line?)?;
        let (outbox_id, write_id) = outboxes
            .entry(device)
            .or_insert_with(|| (OutboxId(rng.random()), WriteId { producer: ProducerId(rng.random()), sequence: 0 }));
        write_id.sequence += 1;
        let change = Change {
            read_version: Some(WritePosition(rng.random_range(0..40_000_000))),
            ..Change::new(
                RecordKey { collection, id },
                op,
                value.map(|value| value.get().to_owned()).unwrap_or_default(),
            )
        };
        let write = Write { id: *write_id, previous_producer_write: None, time_ms, changes: vec![change] };
        envelopes.push((device, Envelope { outbox_id: Some(*outbox_id), ..Envelope::new(context.clone(), write) }));
    }
    Ok(envelopes)
}

fn measure_offers(outbox: &[Envelope], create_offer: fn(&Envelope) -> ClientRequest) -> Result<usize> {
    let (mut history, mut byte_count) = (Vec::new(), 0);
    for envelope in outbox {
        let message = postcard::to_stdvec(&create_offer(envelope))?;
        if message.len() < MIN_COMPRESSED_BYTES {
            byte_count += message.len();
        } else {
            byte_count +=
                compress_with_prefix(&message, &[&history[history.len().saturating_sub(PREFIX_BYTES)..]]).len();
            history.extend(message);
        }
    }
    Ok(byte_count)
}

fn measure_batches(envelopes: &[(u32, Envelope)], write_count: usize, format_level: FormatLevel) -> Result<usize> {
    let admit_write = |(device, envelope): &(u32, Envelope)| {
        let mut admitted = AdmittedWrite {
            content: None,
            authorization: Authorization::with_rules(Rules::V0_5),
            context: Some(envelope.context.clone()),
            ..AdmittedWrite::new(envelope.write.clone(), format!("device-{device}").into())
        };
        admitted.restrict_to_level(format_level);
        admitted
    };
    let batches = envelopes.chunks(write_count).map(|batch| Vec::from_iter(batch.iter().map(admit_write)));
    batches.map(|batch| Ok(compress(&postcard::to_stdvec(&batch)?).len())).sum()
}

fn main() -> Result<()> {
    let envelopes = read_envelopes()?;
    let mut outboxes = BTreeMap::<u32, Vec<Envelope>>::new();
    envelopes.iter().for_each(|(device, envelope)| outboxes.entry(*device).or_default().push(envelope.clone()));
    let mut sizes = BTreeMap::<String, [usize; 2]>::new();
    let mut add_sizes = |name: &str, [before, after]: [usize; 2]| {
        let total = sizes.entry(name.into()).or_default();
        *total = [total[0] + before, total[1] + after];
    };
    for outbox in outboxes.values() {
        let writes = Vec::from_iter(outbox.iter().map(|envelope| envelope.write.clone()));
        add_sizes("outbox row", [postcard::to_stdvec(&writes)?.len(), postcard::to_stdvec(outbox)?.len()]);
        let before = measure_offers(outbox, |envelope| ClientRequest::LegacyOffer {
            writes: vec![envelope.write.clone()],
            is_outbox_start: false,
            has_backlog: false,
        })?;
        let after = measure_offers(outbox, |envelope| ClientRequest::Offer {
            envelopes: vec![envelope.clone()],
            is_outbox_start: false,
            has_backlog: false,
        })?;
        add_sizes("offer of one write", [before, after]);
        for (writes, envelopes) in writes.chunks(TURN_WRITE_COUNT).zip(outbox.chunks(TURN_WRITE_COUNT)) {
            add_sizes("turn", [CompressedWrites::encode(writes).0.len(), CompressedWrites::encode(envelopes).0.len()]);
        }
    }
    for write_count in [1, 20] {
        let [before, after] =
            [FormatLevel::V0_4, FormatLevel::V0_5].map(|level| measure_batches(&envelopes, write_count, level));
        add_sizes(&format!("batch of {write_count}"), [before?, after?]);
    }
    println!("bytes for each of {} writes, without and with envelopes", envelopes.len());
    for (name, totals) in sizes {
        let [before, after] = totals.map(|total| total as f64 / envelopes.len() as f64);
        println!("{name}: {before:.1}, {after:.1}");
    }
    Ok(())
}
