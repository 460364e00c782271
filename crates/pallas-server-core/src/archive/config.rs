//! The tunable sizes and intervals of the archive. None of them affects safety.

use std::time::Duration;

use pallas_wire::compatibility::FormatLevel;

use crate::merge_policy::MergePolicy;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(60 * 60);

#[derive(Clone, Debug)]
pub struct ArchiveConfig {
    /// The highest level that this server supports.
    pub max_format_level: FormatLevel,
    /// How long a saved write waits for its seal.
    pub seal_interval: Duration,
    /// The raw size of unsealed batches that starts a seal early. It bounds the tail that a spare must recover.
    pub seal_raw_bytes: u64,
    /// The raw size of a full bundle. A larger one compresses better, but applying it delays new writes for longer.
    pub bundle_raw_bytes: usize,
    pub merge_policy: MergePolicy,
    /// Whether a spare serves without the stripes of attachments, even if no device can verify them. It is off because
    /// the server may then accept writes before it learns that an attachment's holders are absent. Turn it on if those
    /// hold up a rebuild. See journal/deferred-attachments.md.
    pub defers_attachments: bool,
    /// Under the policy `on-demand`, a spare copies every block first unless that takes at least this much longer.
    pub min_on_demand_saving: Duration,
    /// Sections of this total size are sent in a turn. Among hidden stations, each packet would otherwise wait for a slot.
    pub min_section_turn_bytes: u64,
    /// The limit on the long-term share of the link's time that full merges take.
    pub full_merge_airtime_share: f64,

    /// How long after the start of serving the link is left to the draining outboxes.
    pub drain_period: Duration,
    /// The time between two scans of the manifest for stripes to repair or narrow.
    pub scan_interval: Duration,
    /// An evaluation of readiness reads the whole manifest, so the changes of this period share one.
    pub readiness_delay: Duration,
    /// The long-term share of the link's time that repair may take.
    pub repair_airtime_share: f64,
    /// The time in which every device and every local stripe file is verified once.
    pub audit_interval: Duration,
    /// The time between scheduled drills, or `None` for no schedule.
    pub drill_interval: Option<Duration>,
    /// How long a few unlisted fragments wait for others, so that a device deletes them with one fsync.
    pub deletion_delay: Duration,
    /// The pause after failed work.
    pub retry_delay: Duration,
    /// The resolution of the presence statistics. They cover 168 slots, and a holder is lost after 72.
    pub presence_slot: Duration,
    pub max_voter_count: usize,
    pub max_ensemble_size: usize,
    /// The largest k of a stripe.
    pub max_data_count: u8,
    /// The limit on the ratio of fragment bytes to stored bytes up to which idle storage is used. 0 uses none.
    pub max_expansion: f64,
    /// n / k of a large stripe of attachments, in place of the 4 of records. journal/content-placement.md compares values.
    pub attachment_expansion: f64,
    /// A small stripe gets a lower k, so that its fragments have at least this size.
    pub min_fragment_bytes: u64,
    /// The longest range of a fragment that one request pulls.
    pub max_range_bytes: u64,
    /// The most stripes of records, and the most of attachments, that one page of the manifest lists from level 5 on.
    pub max_page_stripes: usize,
    /// The size of the stripes that one publication reads for the digests of its pages. A seal may wait for that.
    pub max_digested_bytes: u64,
    /// The limit on the stripes that one step of a rekey replaces, and so on the work that a death wastes.
    pub max_rekey_step_bytes: u64,
    /// From level 5, a merge of more stored bytes proceeds by key range, in steps of this size or a sixteenth of it all.
    pub merge_step_bytes: u64,
    /// With more attachments than this, scans and evaluations of readiness read them in slices, between which writes proceed.
    pub slice_stripe_count: usize,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self {
            max_format_level: FormatLevel::CURRENT,
            seal_interval: MINUTE,
            seal_raw_bytes: 16 << 20,
            bundle_raw_bytes: 6 << 20,
            merge_policy: MergePolicy::default(),
            defers_attachments: false,
            min_on_demand_saving: Duration::from_secs(5),
            min_section_turn_bytes: 3 << 10,
            full_merge_airtime_share: 0.008,

            drain_period: MINUTE / 2,
            scan_interval: MINUTE / 2,
            readiness_delay: Duration::from_secs(1),
            repair_airtime_share: 0.01,
            audit_interval: 24 * HOUR,
            drill_interval: Some(7 * 24 * HOUR),
            deletion_delay: 10 * MINUTE,
            retry_delay: Duration::from_secs(2),
            presence_slot: HOUR,
            max_voter_count: 51,
            max_ensemble_size: 12,
            max_data_count: 24,
            max_expansion: 32.0,
            attachment_expansion: 2.75,
            min_fragment_bytes: 4 << 10,
            max_range_bytes: 32 << 10,
            max_page_stripes: 256,
            max_rekey_step_bytes: 64 << 20,
            merge_step_bytes: 64 << 20,
            max_digested_bytes: 128 << 20,
            slice_stripe_count: 1_024,
        }
    }
}
