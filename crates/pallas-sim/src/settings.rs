//! What the user chooses for a whole campaign, and what each seed draws for itself.

use std::ops::Range;
use std::time::Duration;

use pallas_codec::cipher::DataKey;
use pallas_server_core::archive::{ArchiveConfig, RestorePolicy};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::Mutation;
use rand::seq::{IndexedRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::fault::Fault;

pub(crate) const INITIAL_KEY: DataKey = DataKey([7; 32]);

pub(crate) const SERVER_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub bug: Option<Bug>,
    /// Prints every event to standard output.
    pub is_tracing: bool,
    /// Ignores violations of internal invariants, which shows whether a bug reaches the clients.
    pub is_promises_only: bool,
    /// Gives every seed a forced recovery, which otherwise one in nine has.
    pub is_flood_forced: bool,
    /// Gives every seed erasures, which otherwise one in three has.
    pub is_erasure_forced: bool,
    /// Gives every seed rekeys, which otherwise one in seven has.
    pub is_rekey_forced: bool,
    /// Gives every seed uploads and the space for them, which otherwise one in eight has.
    pub is_upload_forced: bool,
    /// Gives every seed the restore policy `on-demand` and the space for it, which otherwise one in 16 has.
    pub is_on_demand_forced: bool,
    /// Gives every server two addresses, to each of which the devices connect (rule S10).
    pub has_second_addresses: bool,
    /// Connects the devices that have no server to each other, one of which tampers with copies (rules P1 to P6).
    pub has_relay: bool,
}

/// A deliberate bug that the checks must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    Protocol(Mutation),
    /// Rule R1: a device's driver sends its messages before the transaction is fsynced.
    ReplyBeforeFsync,
}

impl Bug {
    pub fn list_all() -> Vec<Self> {
        Mutation::VARIANTS.iter().copied().map(Self::Protocol).chain([Self::ReplyBeforeFsync]).collect()
    }

    /// Returns whether only a run with [`Options::has_relay`] reaches the bug.
    pub fn needs_relay(self) -> bool {
        self == Self::Protocol(Mutation::ReleaseUnsealedCopy)
    }
}

impl std::fmt::Display for Bug {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Protocol(mutation) => formatter.pad(&format!("{mutation:?}")),
            Self::ReplyBeforeFsync => formatter.pad("ReplyBeforeFsync"),
        }
    }
}

impl std::str::FromStr for Bug {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let bugs = Self::list_all();
        let names: Vec<String> = bugs.iter().map(Self::to_string).collect();
        let index = names.iter().position(|known| known.eq_ignore_ascii_case(name));
        index.map(|index| bugs[index]).ok_or_else(|| format!("expected one of {}", names.join(", ")))
    }
}

/// The parameters of one seed. Each seed omits a random part of the faults, so that the others go deeper.
#[derive(Clone, Debug)]
pub(crate) struct Settings {
    pub device_count: usize,
    pub archive: ArchiveConfig,
    pub entries_per_stripe: usize,
    /// One in this many entries also has a stripe of an attachment.
    pub attachment_interval: Option<u64>,
    /// What the operator sets once the site has format level 5.
    pub restore_policy: RestorePolicy,
    /// The longest time that a serving server takes to decode a stripe that it lacks.
    pub max_copy_latency: Duration,
    /// The space for stripe fragments on each device while faults are injected.
    pub fragment_capacity_bytes: Range<u64>,
    /// The storage cap of each device, until a fault lowers it or the operator raises it.
    pub storage_cap_bytes: Range<u64>,
    pub has_beacons: bool,
    pub has_clock_drift: bool,
    pub max_network_latency: Duration,
    pub max_disk_latency: Duration,
    /// The probability that one message or disk operation takes up to seconds.
    pub stall_probability: f64,
    pub duplication_probability: f64,
    /// How long a message is retransmitted before its connection closes.
    pub connection_timeout: Duration,
    pub request_interval: Duration,
    /// Added to the value of each write to a shared record.
    pub padding_bytes: usize,
    pub large_write_count: usize,
    /// The requests about attachments that the apps still make.
    pub upload_count: usize,
    pub fault_duration: Duration,
    pub fault_interval: Duration,
    /// A fault appears several times to be drawn more often.
    pub faults: Vec<Fault>,
    /// The devices that may be rolled back or cloned: at most f.
    pub forgetful_devices: Vec<usize>,
    /// The devices that may lose their register or fragments. With more than f, a rebuild may need an order.
    pub destructible_devices: Vec<usize>,
    /// Whether the last rebuild follows the loss of all voters and the ensemble, instead of f devices.
    pub ends_with_flood: bool,
    /// Whether that rebuild starts from a backup.
    pub has_backup: bool,
    /// Whether the apps also edit records that the operator erases.
    pub has_erasures: bool,
    /// Whether headquarters replaces the data key.
    pub has_rekeys: bool,
}

pub const MAX_UPLOAD_COUNT: usize = 40;

impl Settings {
    pub fn has_ample_storage(&self) -> bool {
        self.fragment_capacity_bytes.start >= 1 << 29
    }

    pub fn generate(rng: &mut impl Rng, seed: u64, options: Options) -> Self {
        let has_backup = rng.random_bool(if options.is_flood_forced { 0.3 } else { 0.04 });
        let ends_with_flood = rng.random_bool(0.08) || has_backup || options.is_flood_forced;
        // Only a stripe with about 20 holders is wide enough to be narrowed.
        let is_storage_scarce = rng.random_bool(0.02);
        let device_count = if ends_with_flood || is_storage_scarce {
            20
        } else {
            choose_value(rng, &[7, 7, 8, 8, 9, 9, 10, 11, 12, 15])
        };
        // Only these seeds have a tail that is larger than the recovery reserve.
        let has_photos = rng.random_bool(0.01);
        let destructible_count = if rng.random_bool(0.15) { device_count } else { FAULT_BOUND };
        let mut faults = vec![Fault::ServerCrash];
        for &fault in Fault::VARIANTS {
            faults.extend(std::iter::repeat_n(fault, choose_value(rng, &[0, 0, 1, 1, 4])));
        }
        let mut settings = Self {
            device_count,
            archive: generate_archive_config(rng, ends_with_flood),
            entries_per_stripe: choose_value(rng, &[16, 32, 1_000]),
            attachment_interval: None,
            restore_policy: RestorePolicy::Full,
            max_copy_latency: Duration::ZERO,
            fragment_capacity_bytes: if is_storage_scarce {
                4_000..8_000
            } else if rng.random_bool(0.2) {
                4_000..40_000
            } else {
                1 << 29..1 << 30
            },
            storage_cap_bytes: if has_photos {
                600_000..2_000_000
            } else {
                let (min_bytes, max_bytes) = choose_value(
                    rng,
                    &[(16_000, 24_000), (16_000, 200_000), (60_000, 70_000), (1 << 20, 1 << 27), (1 << 20, 1 << 27)],
                );
                min_bytes..max_bytes
            },
            has_beacons: rng.random(),
            has_clock_drift: rng.random(),
            max_network_latency: choose_duration(rng, &[2, 20, 20, 150]),
            max_disk_latency: choose_duration(rng, &[1, 10, 10, 80]),
            stall_probability: choose_value(rng, &[0.0, 0.002, 0.02, 0.08]),
            duplication_probability: choose_value(rng, &[0.0, 0.0, 0.01, 0.1]),
            connection_timeout: choose_duration(rng, &[4_500, 4_500, 30_000]),
            request_interval: choose_duration(rng, &[150, 400, 1_000]),
            padding_bytes: if is_storage_scarce { 800 } else { 0 },
            large_write_count: if has_photos {
                24
            } else if rng.random_bool(0.04) {
                2
            } else {
                0
            },
            fault_duration: choose_duration(rng, &[20_000, 40_000, 70_000]),
            fault_interval: choose_duration(rng, &[700, 2_000, 5_000]),
            faults,
            forgetful_devices: index::sample(rng, device_count, FAULT_BOUND).into_vec(),
            destructible_devices: index::sample(rng, device_count, destructible_count).into_vec(),
            upload_count: 0,
            ends_with_flood,
            has_backup,
            has_erasures: options.is_erasure_forced || seed.is_multiple_of(3),
            has_rekeys: options.is_rekey_forced || seed % 7 == 2,
        };
        if seed % 4 < 2 {
            settings.archive.max_rekey_step_bytes = 2_000;
        }
        // Merges then proceed by key range, from format level 5.
        if seed % 11 < 3 {
            settings.archive.merge_step_bytes = 1_000;
        }
        if options.is_upload_forced || options.is_on_demand_forced {
            (settings.fragment_capacity_bytes, settings.storage_cap_bytes) = (1 << 29..1 << 30, 1 << 20..1 << 27);
        }
        // Content gets no share of a small store.
        if (seed % 5 < 2 || options.is_upload_forced)
            && settings.has_ample_storage()
            && settings.storage_cap_bytes.start >= 1 << 20
        {
            settings.upload_count = MAX_UPLOAD_COUNT;
        }
        if seed % 2 == 1 || options.is_on_demand_forced {
            settings.shrink_pages(seed, options);
        }
        settings
    }

    /// Makes a short history need subpages, and adds attachments, which some seeds restore only while serving.
    fn shrink_pages(&mut self, seed: u64, options: Options) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(2);
        // No write has reserved the space of these stripes.
        if self.has_ample_storage() && self.storage_cap_bytes.start >= 1 << 20 {
            self.attachment_interval = Some(choose_value(rng, &[8, 24]));
            self.archive.max_page_stripes = choose_value(rng, &[2, 4, 8]);
            self.archive.slice_stripe_count = choose_value(rng, &[2, 1_024]);
            self.archive.max_digested_bytes = choose_value(rng, &[1, 1 << 20]);
            self.archive.defers_attachments = choose_value(rng, &[false, false, false, true]);
            self.restore_policy = if rng.random_bool(0.75) { RestorePolicy::Records } else { RestorePolicy::Full };
            self.max_copy_latency = choose_duration(rng, &[0, 10_000, 40_000]);
            if self.restore_policy == RestorePolicy::Records && rng.random_bool(0.5) || options.is_on_demand_forced {
                (self.restore_policy, self.archive.min_on_demand_saving) = (RestorePolicy::OnDemand, Duration::ZERO);
            }
        }
    }
}

/// Shortens hours to seconds, so that one seed reaches merging, repair, audits and deletion.
fn generate_archive_config(rng: &mut impl Rng, has_small_sets: bool) -> ArchiveConfig {
    let config = ArchiveConfig {
        seal_interval: choose_duration(rng, &[2_000, 5_000, 15_000, 60_000]),
        drain_period: choose_duration(rng, &[0, 3_000]),
        scan_interval: choose_duration(rng, &[4_000, 15_000]),
        audit_interval: choose_duration(rng, &[10_000, 30_000]),
        drill_interval: None,
        deletion_delay: choose_duration(rng, &[0, 5_000]),
        presence_slot: choose_duration(rng, &[10_000, 3_600_000, 3_600_000]),
        max_voter_count: if has_small_sets { 7 } else { choose_value(rng, &[7, 7, 9, 51]) },
        max_ensemble_size: if has_small_sets { 7 } else { choose_value(rng, &[5, 7, 8, 12]) },
        min_fragment_bytes: choose_value(rng, &[64, 64, 4_096]),
        max_range_bytes: choose_value(rng, &[512, 32_768]),
        ..ArchiveConfig::default()
    };
    ArchiveConfig { bundle_raw_bytes: 8 * config.max_range_bytes as usize, ..config }
}

pub(crate) fn choose_value<T: Copy>(rng: &mut impl Rng, values: &[T]) -> T {
    *values.choose(rng).expect("`values` is not empty")
}

fn choose_duration(rng: &mut impl Rng, milliseconds: &[u64]) -> Duration {
    Duration::from_millis(choose_value(rng, milliseconds))
}
