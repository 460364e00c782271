//! The signed report that a server sends to headquarters. It contains no record data and no device name.

use std::cmp::Reverse;
use std::time::SystemTime;

use pallas_codec::signing::{PublicKey, Signature};
use pallas_codec::versioned::{Format, Migration, migrate};
use pallas_net::Credential;
use pallas_net::document::Document;
use pallas_wire::identity::{Certificate, CertificateError, Peer, Role, Site};
use pallas_wire::status::ServerState;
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedReport {
    site: Site,
    chain: Vec<Certificate>,
    report: SiteReport,
    signature: Signature,
    /// The age of the server's last backup at the time of the report.
    backup_age_seconds: Option<u64>,
}

#[derive(Deserialize)]
struct SignedReportV1(Site, Vec<Certificate>, SiteReport, Signature);

impl From<SignedReportV1> for SignedReport {
    fn from(SignedReportV1(site, chain, report, signature): SignedReportV1) -> Self {
        Self { site, chain, report, signature, backup_age_seconds: None }
    }
}

/// Without a backup, these are the bytes that version 1 signs.
fn encode_for_signature(report: &SiteReport, backup_age_seconds: Option<u64>) -> Vec<u8> {
    let mut bytes = Format::new(SignedReport::FORMAT.name, 1).encode(report);
    bytes.extend(backup_age_seconds.into_iter().flat_map(u64::to_le_bytes));
    bytes
}

impl Document for SignedReport {
    const FORMAT: Format = Format::new("site report", 2);
    const MIGRATIONS: &'static [Migration<Self>] = &[migrate::<SignedReportV1, _>];
}

#[derive(Clone, Debug)]
pub struct VerifiedReport {
    pub site: Site,
    pub server: Peer,
    pub report: SiteReport,
    pub backup_age_seconds: Option<u64>,
    /// Orders the reports of a site. It is `report.unix_time`, unless [`Self::with_arrival_time`] has disproved that.
    pub sort_time: u64,
}

impl VerifiedReport {
    /// Orders a report that is dated in the future by its `arrival_time` at headquarters.
    pub fn with_arrival_time(self, arrival_time: SystemTime, now: SystemTime) -> Self {
        let is_plausible = self.report.get_age(convert_to_unix_time(now)).is_some();
        if is_plausible { self } else { Self { sort_time: convert_to_unix_time(arrival_time.min(now)), ..self } }
    }

    /// Returns whether this report replaces `stored` of the same server, whose clock or epoch may have been reset since.
    pub fn replaces(&self, stored: &Self) -> bool {
        let (new, old) = (&self.report, &stored.report);
        let has_advanced = (new.epoch, new.saved_position) > (old.epoch, old.saved_position);
        self.sort_time >= stored.sort_time
            || stored.sort_time != old.unix_time
            || (new.epoch > old.epoch && old.epoch > 0)
            || (has_advanced && old.state == ServerState::Serving)
    }
}

impl SignedReport {
    pub fn sign(report: SiteReport, backup_age_seconds: Option<u64>, credential: &Credential) -> Self {
        let signature =
            credential.signing_key().sign(SIGNATURE_DOMAIN, &encode_for_signature(&report, backup_age_seconds));
        Self {
            site: credential.site().clone(),
            chain: credential.chain().to_vec(),
            report,
            signature,
            backup_age_seconds,
        }
    }

    /// The contents, which only [`Self::verify`] authenticates.
    pub fn report(&self) -> &SiteReport {
        &self.report
    }

    pub fn has_backup(&self) -> bool {
        self.backup_age_seconds.is_some()
    }

    /// Checks that a server of a site of the fleet signed the report.
    pub fn verify(self, fleet_key: PublicKey) -> Result<VerifiedReport, CertificateError> {
        let site = Site { fleet_key, ..self.site };
        let server = site.verify_role(&self.chain, Role::Server)?;
        if !server.key.verify(
            SIGNATURE_DOMAIN,
            &encode_for_signature(&self.report, self.backup_age_seconds),
            &self.signature,
        ) {
            return Err(CertificateError::InvalidSignature);
        }
        let Self { report, backup_age_seconds, .. } = self;
        Ok(VerifiedReport { site, server, sort_time: report.unix_time, report, backup_age_seconds })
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
        let sign_as = |role| {
            SignedReport::sign(
                report.clone(),
                Some(60),
                &fleet.issue_credential("north", role, "node", Access::default()).unwrap(),
            )
        };
        assert!(sign_as(Role::Device).verify(fleet_key).is_err());
        let signed = sign_as(Role::Server);
        let (encoded, expected) = (SignedReport::FORMAT.encode(&signed), signed.verify(fleet_key).unwrap());

        for bit_index in 0..8 * encoded.len() {
            let mut mutated = encoded.clone();
            mutated[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Ok(Ok(actual)) =
                SignedReport::FORMAT.decode(&mutated).map(|signed: SignedReport| signed.verify(fleet_key))
            {
                assert_eq!((&actual.site, &actual.server, &actual.report), (&expected.site, &expected.server, &report));
                assert_eq!(actual.backup_age_seconds, Some(60));
            }
        }
    }
}
