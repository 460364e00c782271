//! The signed report that a server sends to headquarters. It contains no record data and no device name.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use pallas_codec::signing::{PublicKey, Signature};
use pallas_codec::versioned::{Format, Migration, migrate};
use pallas_net::Credential;
use pallas_net::document::Document;
use pallas_wire::identity::{Certificate, CertificateError, Peer, Role, Site};
use pallas_wire::status::{ServerFault, ServerState, ServerStatus};
use serde::{Deserialize, Serialize};

use crate::finding::{Headline, Level};
use crate::server::ServerOverview;

/// A report from further in the future has an unknown age.
const MAX_CLOCK_SKEW_SECONDS: u64 = 600;
const SIGNATURE_DOMAIN: &str = "pallas site report 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteReport {
    /// Seconds since 1970, by the server's clock.
    pub unix_time: u64,
    /// The level of the server's worst finding.
    pub level: Level,
    /// The headlines of all findings that need attention, worst first, or else of the first finding.
    pub headline: String,
    pub state: ServerState,
    pub epoch: u64,
    pub saved_position: u64,
    pub stored_bytes: u64,
    pub connected_device_count: usize,
    /// How many devices could fail before a rebuild would wait.
    pub margin: Option<i32>,
    pub software_version: String,
}

impl SiteReport {
    pub fn new(ServerOverview { findings, status, .. }: &ServerOverview, time: SystemTime) -> Self {
        let mut sorted = Vec::from_iter(findings);
        sorted.sort_by_key(|finding| Reverse(finding.level));
        sorted.truncate(sorted.partition_point(|finding| finding.level > Level::Ok).max(1));
        let level = sorted.first().expect("the state is always a finding").level;
        // A cause that has an action of its own travels with its headline.
        let is_cause = |detail: &&String| *detail == Headline::SiteFull.get_definition().text;
        let sentences =
            sorted.iter().flat_map(|finding| [Some(&finding.headline), finding.details.iter().find(is_cause)]);
        let mut headlines = Vec::from_iter(sentences.flatten().map(String::as_str));
        headlines.dedup();
        Self {
            unix_time: convert_to_unix_time(time),
            level,
            headline: headlines.join(" "),
            state: status.state,
            epoch: status.epoch,
            saved_position: status.saved_position.0,
            stored_bytes: status.archive.stored_bytes,
            connected_device_count: status.connected_device_count,
            margin: status.archive.readiness.as_ref().map(|readiness| readiness.now.margin),
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
        }
    }

    /// Returns `None` if the report is dated after the Unix time `now`.
    pub(crate) fn get_age(&self, now: u64) -> Option<u64> {
        (self.unix_time <= now + MAX_CLOCK_SKEW_SECONDS).then(|| now.saturating_sub(self.unix_time))
    }

    /// Returns whether the server has found no device, and so cannot know the site's epoch.
    pub(crate) fn is_isolated(&self) -> bool {
        self.state == ServerState::Electing && (self.connected_device_count == 0 || self.epoch == 0)
    }
}

pub fn convert_to_unix_time(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Orders the reports of one server process without a clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportId {
    /// Random at each start.
    pub process_id: u64,
    pub sequence: u64,
}

/// The first 8 bytes of a public key. A report lists every revoked key of its site, and may use a metered link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyPrefix([u8; 8]);

impl From<PublicKey> for KeyPrefix {
    fn from(key: PublicKey) -> Self {
        Self(*key.0.first_chunk().expect("a key is longer than its prefix"))
    }
}

/// The signed fields that version 3 adds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportContext {
    pub id: ReportId,
    pub revoked_keys: BTreeSet<KeyPrefix>,
}

impl ReportContext {
    /// Devices tell a revoked server only that it is revoked, so `status` does not list its `own_key`.
    pub fn new(id: ReportId, status: &ServerStatus, own_key: PublicKey) -> Self {
        let parse_prefix = |key: &String| Some(KeyPrefix(u64::from_str_radix(key.get(..16)?, 16).ok()?.to_be_bytes()));
        let own_prefix = (status.fault == Some(ServerFault::Revoked)).then(|| own_key.into());
        Self { id, revoked_keys: status.revoked_keys.iter().filter_map(parse_prefix).chain(own_prefix).collect() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedReport {
    site: Site,
    chain: Vec<Certificate>,
    report: SiteReport,
    signature: Signature,
    /// The age of the server's last backup at the time of the report.
    backup_age_seconds: Option<u64>,
    context: Option<ReportContext>,
    /// The collector's clock when it received the report. Unlike a file's time, it survives a copy. It is not signed.
    pub collection_time: Option<SystemTime>,
}

#[derive(Deserialize)]
struct SignedReportV1(Site, Vec<Certificate>, SiteReport, Signature);

#[derive(Deserialize)]
struct SignedReportV2(SignedReportV1, Option<u64>);

impl From<SignedReportV1> for SignedReport {
    fn from(SignedReportV1(site, chain, report, signature): SignedReportV1) -> Self {
        Self { site, chain, report, signature, backup_age_seconds: None, context: None, collection_time: None }
    }
}

impl From<SignedReportV2> for SignedReport {
    fn from(SignedReportV2(first_version, backup_age_seconds): SignedReportV2) -> Self {
        Self { backup_age_seconds, ..first_version.into() }
    }
}

/// Without a `context`, these are the bytes that version 2 signs, and without a backup too, those of version 1.
fn encode_for_signature(
    report: &SiteReport,
    backup_age_seconds: Option<u64>,
    context: Option<&ReportContext>,
) -> Vec<u8> {
    if let Some(context) = context {
        return Format::new(SignedReport::FORMAT.name, 3).encode(&(report, backup_age_seconds, context));
    }
    let mut bytes = Format::new(SignedReport::FORMAT.name, 1).encode(report);
    bytes.extend(backup_age_seconds.into_iter().flat_map(u64::to_le_bytes));
    bytes
}

impl Document for SignedReport {
    const FORMAT: Format = Format::new("site report", 3);
    const MIGRATIONS: &'static [Migration<Self>] = &[migrate::<SignedReportV1, _>, migrate::<SignedReportV2, _>];
}

#[derive(Clone, Debug)]
pub struct VerifiedReport {
    pub site: Site,
    pub server: Peer,
    pub report: SiteReport,
    pub backup_age_seconds: Option<u64>,
    /// `None` from a server before release 0.4.
    pub context: Option<ReportContext>,
    /// When the report reached headquarters, since 1970.
    pub arrival_time: Duration,
    /// Whether a collector received the report as it was made. A carried file may arrive long after.
    pub is_collected: bool,
}

impl VerifiedReport {
    /// Returns the report's Unix time, unless its arrival disproves that.
    pub(crate) fn estimate_time(&self) -> u64 {
        self.report.unix_time.min(self.arrival_time.as_secs())
    }

    pub fn get_process_id(&self) -> Option<u64> {
        self.context.as_ref().map(|context| context.id.process_id)
    }

    /// Returns whether the server has won the report's epoch, and has a quorum or is still restoring.
    pub fn is_from_leader(&self) -> bool {
        matches!(self.report.state, ServerState::Serving | ServerState::Restoring)
    }

    /// Returns whether this report is later than `other`, or `None` if they are not from one process.
    pub(crate) fn compare_sequences(&self, other: &Self) -> Option<bool> {
        let (id, other_id) = (self.context.as_ref()?.id, other.context.as_ref()?.id);
        (self.server.key == other.server.key && id.process_id == other_id.process_id)
            .then_some(id.sequence > other_id.sequence)
    }

    /// Returns whether this report is certainly later than `other`. No server's clock can prove that by itself.
    pub(crate) fn is_later(&self, other: &Self) -> bool {
        self.compare_sequences(other).unwrap_or_else(|| {
            self.arrival_time > other.arrival_time
                && (self.is_collected && other.is_collected || self.estimate_time() >= other.estimate_time())
        })
    }

    pub(crate) fn lists_as_revoked(&self, other: &Self) -> bool {
        self.site.id == other.site.id && self.lists_revoked_key(other.server.key)
    }

    pub fn lists_revoked_key(&self, key: PublicKey) -> bool {
        self.context.as_ref().is_some_and(|context| context.revoked_keys.contains(&key.into()))
    }

    /// Returns whether this report replaces `stored` of the same server, and so is no replay. Without a sequence number,
    /// the server's clock or epoch may have been reset since.
    pub fn replaces(&self, stored: &Self) -> bool {
        let (new, old) = (&self.report, &stored.report);
        let has_advanced = (new.epoch, new.saved_position) > (old.epoch, old.saved_position);
        self.compare_sequences(stored).unwrap_or_else(|| {
            new != old
                && (new.unix_time >= old.unix_time
                    || old.get_age(stored.arrival_time.as_secs()).is_none()
                    || (new.epoch > old.epoch && old.epoch > 0)
                    || (has_advanced && old.state == ServerState::Serving)
                    || (!self.is_from_leader() && new.level == Level::Critical))
        })
    }
}

impl SignedReport {
    pub fn sign(
        report: SiteReport,
        backup_age_seconds: Option<u64>,
        context: ReportContext,
        credential: &Credential,
    ) -> Self {
        let message = encode_for_signature(&report, backup_age_seconds, Some(&context));
        Self {
            site: credential.site().clone(),
            chain: credential.chain().to_vec(),
            report,
            signature: credential.signing_key().sign(SIGNATURE_DOMAIN, &message),
            backup_age_seconds,
            context: Some(context),
            collection_time: None,
        }
    }

    /// The contents, which only [`Self::verify`] authenticates.
    pub fn report(&self) -> &SiteReport {
        &self.report
    }

    pub fn has_backup(&self) -> bool {
        self.backup_age_seconds.is_some()
    }

    pub fn count_revoked_keys(&self) -> usize {
        self.context.as_ref().map_or(0, |context| context.revoked_keys.len())
    }

    /// Checks that a server of a site of the fleet signed the report. `file_time` is the arrival of a carried one.
    pub fn verify(self, fleet_key: PublicKey, file_time: SystemTime) -> Result<VerifiedReport, CertificateError> {
        let Self { site, chain, report, signature, backup_age_seconds, context, collection_time } = self;
        let site = Site { fleet_key, ..site };
        let server = site.verify_role(&chain, Role::Server)?;
        let message = encode_for_signature(&report, backup_age_seconds, context.as_ref());
        if !server.key.verify(SIGNATURE_DOMAIN, &message, &signature) {
            return Err(CertificateError::InvalidSignature);
        }
        let arrival_time =
            collection_time.unwrap_or(file_time).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let is_collected = collection_time.is_some();
        Ok(VerifiedReport { site, server, report, backup_age_seconds, context, arrival_time, is_collected })
    }
}

#[cfg(test)]
mod tests {
    use pallas_net::fleet::FleetDirectory;
    use pallas_wire::identity::Access;

    use super::*;

    #[test]
    fn only_an_unaltered_report_of_a_server_verifies() {
        let directory = tempfile::tempdir().unwrap();
        let fleet = FleetDirectory::create(directory.path()).unwrap();
        let fleet_key = fleet.create_site("north").unwrap().fleet_key;
        let report = SiteReport::new(&ServerOverview::new("", "", Default::default(), None), SystemTime::UNIX_EPOCH);
        let revoked_key = PublicKey(std::array::from_fn(|index| index as u8));
        let status = ServerStatus { revoked_keys: vec![revoked_key.to_string()], ..ServerStatus::default() };
        let context = ReportContext::new(ReportId { process_id: 1, sequence: 2 }, &status, fleet_key);
        assert_eq!(context.revoked_keys, [revoked_key.into()].into());
        let verify = |signed: SignedReport| signed.verify(fleet_key, SystemTime::UNIX_EPOCH);
        let sign_as = |role| {
            SignedReport::sign(
                report.clone(),
                Some(60),
                context.clone(),
                &fleet.issue_credential("north", role, "node", Access::default()).unwrap(),
            )
        };
        assert!(verify(sign_as(Role::Device)).is_err());
        let signed = sign_as(Role::Server);
        let (encoded, expected) = (SignedReport::FORMAT.encode(&signed), verify(signed).unwrap());

        for bit_index in 0..8 * encoded.len() {
            let mut mutated = encoded.clone();
            mutated[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Ok(Ok(actual)) = SignedReport::FORMAT.decode(&mutated).map(verify) {
                assert_eq!((&actual.site, &actual.server, &actual.report), (&expected.site, &expected.server, &report));
                assert_eq!((actual.backup_age_seconds, &actual.context), (Some(60), &expected.context));
            }
        }
    }
}
