//! Runs a full merge as a server does, and records each step, so that a killed process can continue.

use std::collections::HashSet;
use std::path::Path;

use anyhow::Result;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_server::store::RecordStore;

use crate::{LoadSummary, install_segments, measure_phase};

#[derive(clap::Args)]
pub struct MergeOptions {
    /// Merge by key range in about this many steps. 1 merges at once
    #[arg(long, default_value_t = 16)]
    step_count: u64,
}

pub fn merge_history(
    store: &RecordStore,
    directory: &Path,
    mut summary: LoadSummary,
    options: &MergeOptions,
) -> Result<()> {
    let get_path = |hash: &Hash| directory.join("stripes").join(hash.to_string());
    let hashes = summary.segments.iter().flat_map(|(_, stripes)| stripes);
    let input_bytes = hashes.map(|hash| Ok(get_path(hash).metadata()?.len())).sum::<Result<u64>>()?;
    println!("inputs: {input_bytes} stored bytes");
    let (last_position, max_bytes) = (store.get_position(), input_bytes / options.step_count);
    while summary.segments.len() > 1 || store.find_unmerged_segment().is_some() {
        let write_stripe = |hash, stripe| std::fs::write(get_path(&hash), stripe);
        let built = measure_phase("step", || {
            Ok(store.merge_key_range(WritePosition(1)..=last_position, max_bytes, u64::MAX, &write_stripe)?)
        })?;
        let new_bytes: u64 = built.stripes.iter().filter(|stripe| !stripe.is_reused).map(|stripe| stripe.size).sum();
        print!("{new_bytes} new bytes, ");
        crate::load::print_segment(&built);
        let stripes = Vec::from_iter(built.stripes.iter().map(|stripe| stripe.hash));
        let retained = HashSet::from_iter(stripes.iter().copied());
        let previous = std::mem::replace(&mut summary.segments, vec![(last_position, stripes)]);
        std::fs::write(directory.join("summary"), postcard::to_stdvec(&summary)?)?;
        install_segments(store, &summary.segments)?;
        store.retain_stripes(&retained)?;
        let replaced = previous.iter().flat_map(|(_, stripes)| stripes).filter(|hash| !retained.contains(hash));
        replaced.map(get_path).try_for_each(std::fs::remove_file)?;
    }
    Ok(())
}
