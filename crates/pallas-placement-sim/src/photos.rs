//! Measures what a seal, a repair and the first step of a rebuild cost on a site with many photos.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use pallas_server_core::archive::Manifest;
use pallas_server_core::archive::status::JobKind;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Options;
use crate::attendance::{HOUR, MINUTE};
use crate::run::{create_loaded_site, run_check};
use crate::site::Site;

const PHOTOS_PER_SEAL: usize = 1_000;
/// The smallest attachment that has a stripe of its own is the first.
const PHOTO_BYTES: std::ops::Range<u64> = 64 << 10..96 << 10;
/// Other repairs and the presence statistics share some publications, so the report has the median.
const REPETITION_COUNT: usize = 5;

/// What one operation has cost. The times are those of the server's state machine, which also admits every write.
struct Cost {
    manifest_bytes: u64,
    total_time: Duration,
    longest_input_time: Duration,
}

pub fn print_costs(options: &Options, photo_count: usize) {
    let rng = &mut ChaCha8Rng::seed_from_u64(options.seed);
    let site = &mut create_loaded_site(options, options.devices[0], options.stable[0], rng);
    for first_index in (0..photo_count).step_by(PHOTOS_PER_SEAL) {
        seal_photos(site, PHOTOS_PER_SEAL.min(photo_count - first_index), rng);
        eprintln!("sealed photo {first_index} at hour {}", site.get_time() / HOUR);
    }
    site.run_until(site.get_time() + HOUR);

    let status = site.archive.get_status(site.now, &site.presence);
    println!("{} stripes in {} segments, {}", status.stripe_count, status.segment_count, ByteSize(status.stored_bytes));
    println!("manifest: {}, of which a rebuild pulls {} first", ByteSize(status.manifest_bytes), sum_first_bytes(site));
    println!("| Operation | Fragments of the manifest | State machine, ms | Longest input, ms |\n|---|--:|--:|--:|");
    print_median_cost(site, "Seal of one photo", |site| seal_photos(site, 1, rng));
    print_median_cost(site, "Audit that unlists one fragment", |site| lose_fragment(site, rng));
    print_median_cost(site, "Readiness check", |site| _ = run_check(site));
    print_median_cost(site, "Status", |site| {
        _ = site.call_archive(|archive, now, presence, _| archive.get_status(now, presence))
    });
    print_median_cost(site, "One scan interval", |site| site.run_until(site.get_time() + options.scan_seconds));
}

fn seal_photos(site: &mut Site, count: usize, rng: &mut ChaCha8Rng) {
    site.save_batch(count as u64);
    let position = site.register.saved.write;
    site.workspace.add_attachments(position, (0..count).map(|_| rng.random_range(PHOTO_BYTES)));
    site.seal_writes();
    while site.register.value.archive.sealed.write < position {
        site.run_until(site.get_time() + 1);
    }
}

/// Has an online phone lose one fragment, and waits until the manifest no longer lists it.
fn lose_fragment(site: &mut Site, rng: &mut ChaCha8Rng) {
    let manifest = site.archive.manifest().expect("the server is serving");
    let stripe = manifest.iter_required_stripes().choose(rng).expect("the site has a history");
    let online =
        stripe.locations.iter().filter(|location| site.devices[site.indexes_by_holder[&location.holder]].is_online);
    let location = *online.choose(rng).expect("some holder is online");
    let (id, device) =
        (stripe.get_fragment_id(location.index), &mut site.devices[site.indexes_by_holder[&location.holder]]);
    device.remove_fragment(id);
    let member = device.member;
    site.call_archive(|archive, now, presence, link| archive.require_confirmation(now, presence, link, member));
    while site.archive.manifest().is_some_and(|manifest| manifest.is_listed(location.holder, id)) {
        site.run_until(site.get_time() + 1);
    }
}

/// Returns the size of the root and of the pages that it names, which precede every stripe of records.
fn sum_first_bytes(site: &Site) -> ByteSize {
    let root = Arc::new(site.register.value.archive.manifest.clone().expect("the site has a history"));
    let manifest =
        Manifest::decode_root(root.clone(), site.workspace.get_payload(root.hash())).expect("the root decodes");
    ByteSize(manifest.sum_metadata_bytes())
}

fn print_median_cost(site: &mut Site, name: &str, mut operation: impl FnMut(&mut Site)) {
    let get_manifest_bytes = |site: &Site| {
        site.archive.get_status(site.now, &site.presence).traffic.get(&JobKind::Manifest).copied().unwrap_or(0)
    };
    let measure_cost = |_| {
        site.run_until(site.get_time() + MINUTE);
        while !site.archive.get_status(site.now, &site.presence).jobs.is_empty() {
            site.run_until(site.get_time() + 1);
        }
        let initial_bytes = get_manifest_bytes(site);
        (site.total_input_time, site.longest_input_time) = Default::default();
        operation(site);
        let (total_time, longest_input_time) = (site.total_input_time, site.longest_input_time);
        Cost { manifest_bytes: get_manifest_bytes(site) - initial_bytes, total_time, longest_input_time }
    };
    let costs = Vec::from_iter((0..REPETITION_COUNT).map(measure_cost));
    let compute_median = |get_value: fn(&Cost) -> f64| {
        let mut values = Vec::from_iter(costs.iter().map(get_value));
        *values.select_nth_unstable_by(REPETITION_COUNT / 2, f64::total_cmp).1
    };
    println!(
        "| {name} | {} | {:.1} | {:.1} |",
        ByteSize(compute_median(|cost| cost.manifest_bytes as f64) as u64),
        compute_median(|cost| cost.total_time.as_secs_f64() * 1e3),
        compute_median(|cost| cost.longest_input_time.as_secs_f64() * 1e3),
    );
}
