//! The signed report that a server sends to headquarters. It contains no record data and no device name.

use std::time::SystemTime;

use pallas_codec::signing::{PublicKey, Signature};
use pallas_codec::versioned::Format;
use pallas_net::Credential;
use pallas_net::document::Document;
use pallas_server_core::ServerState;
use pallas_wire::identity::{Certificate, CertificateError, Peer, Role, Site};
use serde::{Deserialize, Serialize};

use crate::finding::Level;
use crate::server::ServerOverview;

const SIGNATURE_DOMAIN: &str = "pallas site report 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteReport {
    /// Seconds since 1970, by the server's clock.
    pub unix_time: u64,
    /// The level and headline of the server's worst finding.
    pub level: Level,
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
        let worst = findings.iter().rev().max_by_key(|finding| finding.level).expect("the state is always a finding");
        Self {
            unix_time: convert_to_unix_time(time),
            level: worst.level,
            headline: worst.headline.clone(),
            state: status.state,
            epoch: status.epoch,
            saved_position: status.saved_position.0,
            stored_bytes: status.archive.stored_bytes,
            connected_device_count: status.connected_device_count,
            margin: status.archive.readiness.as_ref().map(|readiness| readiness.now.margin),
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
        }
    }

    /// Orders the reports of one site from oldest to newest. Clocks decide only within an epoch.
    pub fn get_recency(&self) -> (u64, u64) {
        (self.epoch, self.unix_time)
    }
}

pub(crate) fn convert_to_unix_time(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedReport {
    site: Site,
    chain: Vec<Certificate>,
    report: SiteReport,
    signature: Signature,
}

impl Document for SignedReport {
    const FORMAT: Format = Format::new("site report", 1);
}

#[derive(Clone, Debug)]
pub struct VerifiedReport {
    pub site: Site,
    pub server: Peer,
    pub report: SiteReport,
}

impl SignedReport {
    pub fn sign(report: SiteReport, credential: &Credential) -> Self {
        let signature = credential.signing_key().sign(SIGNATURE_DOMAIN, &Self::FORMAT.encode(&report));
        Self { site: credential.site().clone(), chain: credential.chain().to_vec(), report, signature }
    }

    /// The contents, which only [`Self::verify`] authenticates.
    pub fn report(&self) -> &SiteReport {
        &self.report
    }

    /// Checks that a server of a site of the fleet signed the report.
    pub fn verify(self, fleet_key: PublicKey) -> Result<VerifiedReport, CertificateError> {
        let site = Site { fleet_key, ..self.site };
        let server = site.verify_role(&self.chain, Role::Server)?;
        if !server.key.verify(SIGNATURE_DOMAIN, &Self::FORMAT.encode(&self.report), &self.signature) {
            return Err(CertificateError::InvalidSignature);
        }
        Ok(VerifiedReport { site, server, report: self.report })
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
            }
        }
    }
}
