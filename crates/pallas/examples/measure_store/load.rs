//! Bulk-loads a generated history, and keeps a model of sampled records.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::path::Path;
use std::sync::mpsc;

use anyhow::Result;
use bytes::Bytes;
use bytesize::ByteSize;
use pallas_codec::entry::RecordKey;
use pallas_codec::hash::Hash;
use pallas_lab::workload::{Generator, GeneratorOptions, Profile};
use pallas_model::record::apply_operation;
use pallas_server::store::{BuiltSegment, RecordStore, SegmentLayout};
use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::write::Change;
use serde_json::json;

use crate::reads::INDEXES;
use crate::trace::TraceSource;
use crate::{LoadSummary, install_segments, measure_phase};

const PARSED_CHUNK_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct LoadOptions {
    #[arg(long, value_enum, default_value_t)]
    profile: Profile,
    #[arg(long, default_value_t = 3_000_000)]
    records: u64,
    #[arg(long, default_value = "20GB")]
    history_bytes: ByteSize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t)]
    merge_policy: MergePolicy,
    /// Define three indexes on fields of the default profile
    #[arg(long)]
    indexes: bool,
}

pub fn load_history(store: &RecordStore, stripes_path: &Path, options: &LoadOptions) -> Result<LoadSummary> {
    let model = measure_phase("generate and stage", || stage_history(store, options))?;
    let expected_records = model.into_iter().map(|(key, value)| (key, value.as_deref().map(Hash::compute))).collect();
    let mut summary = LoadSummary { raw_bytes: 0, segments: Vec::new(), expected_records };
    std::fs::create_dir_all(stripes_path)?;
    let write_stripe = |hash: Hash, stripe| std::fs::write(stripes_path.join(hash.to_string()), stripe);
    measure_phase("build segments", || {
        for positions in store.plan_staged_segments(
            store.get_staging_generation(),
            &options.merge_policy,
            SegmentLayout::Merged { remaining_raw_bytes: 0 },
        )? {
            let built = store.build_segment(positions.clone(), &write_stripe)?;
            print_segment(&built);
            summary.raw_bytes += built.raw_bytes;
            summary.segments.push((*positions.end(), built.stripes.iter().map(|stripe| stripe.hash).collect()));
            install_segments(store, &summary.segments)?;
        }
        Ok(summary)
    })
}

pub fn print_segment(built: &BuiltSegment) {
    let stored_bytes: u64 = built.stripes.iter().map(|stripe| stripe.size).sum();
    println!("segment: {} raw bytes, {stored_bytes} stored bytes, {} stripes", built.raw_bytes, built.stripes.len());
}

/// Returns the final values of one record in 256.
fn stage_history(store: &RecordStore, options: &LoadOptions) -> Result<HashMap<RecordKey, Option<Bytes>>> {
    let &LoadOptions { profile, records, history_bytes: ByteSize(history_bytes), seed, .. } = options;
    let generator = Generator::new(&GeneratorOptions { profile, records, history_bytes, devices: 600, seed })?;
    let definitions = INDEXES.iter().filter(|_| options.indexes).map(|(collection, field)| {
        let value = json!({"collection": collection, "field": field});
        let line =
            json!({"device": 0, "time_ms": 0, "collection": INDEX_COLLECTION, "id": field, "op": "put", "value": value});
        format!("{line}\n")
    });
    let mut source =
        TraceSource::new(BufReader::new(std::io::Cursor::new(String::from_iter(definitions)).chain(generator)));
    let mut model = HashMap::<_, Option<Bytes>>::new();
    std::thread::scope(|scope| {
        let (sender, chunks) = mpsc::sync_channel(PARSED_CHUNK_COUNT);
        let read_writes = || (source.consumed_bytes < history_bytes).then(|| source.read_writes().transpose())?;
        scope.spawn(move || std::iter::from_fn(read_writes).try_for_each(|writes| sender.send(writes)));
        for writes in chunks {
            let writes = writes?;
            for Change { key, operation, value, .. } in writes.iter().flat_map(|admitted| &admitted.write.changes) {
                if Hash::compute(key.id.as_bytes()).0[0] == 0 {
                    let record = model.entry(key.clone()).or_default();
                    *record = apply_operation(record.as_ref(), *operation, value).unwrap_or_else(|_| record.take());
                }
            }
            store.stage_writes(store.get_staging_generation(), writes)?;
        }
        Ok(model)
    })
}
