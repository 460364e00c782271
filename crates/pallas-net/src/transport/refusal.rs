//! Why two nodes that can reach each other did not connect.

use std::ops::RangeInclusive;

use pallas_wire::compatibility::Release;
use quinn::{ConnectionError, TransportErrorCode};
use rustls::AlertDescription;

use crate::PROTOCOL_VERSIONS;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the server belongs to another site; check the credential and the probe addresses")]
    OtherSite,
    #[error("the peer needs protocol version {0}, but this build supports {PROTOCOL_VERSIONS:?}; upgrade pallas here")]
    PeerTooNew(u16),
    #[error(
        "the peer supports protocol versions up to {0}, but this build needs {PROTOCOL_VERSIONS:?}; upgrade the peer"
    )]
    PeerTooOld(u16),
    #[error("the peer supports none of the protocol versions {PROTOCOL_VERSIONS:?}; upgrade the older node")]
    NoCommonVersion,
    /// The connection stays open, but neither state machine uses it.
    #[error("the peer runs release {0}, but this build needs {oldest} or later; upgrade the peer", oldest = Release::OLDEST_SUPPORTED)]
    OldRelease(Release),
    #[error("authentication failed: one node's credential is not valid for the other's site, or has the wrong role")]
    Authentication,
}

impl Refusal {
    pub(crate) fn check_versions(peer_versions: &RangeInclusive<u16>) -> Result<(), Self> {
        if peer_versions.start() > PROTOCOL_VERSIONS.end() {
            Err(Self::PeerTooNew(*peer_versions.start()))
        } else if peer_versions.end() < PROTOCOL_VERSIONS.start() {
            Err(Self::PeerTooOld(*peer_versions.end()))
        } else {
            Ok(())
        }
    }

    /// Returns the refusal that `error` denotes, if either side sent a TLS alert.
    pub(crate) fn from_connection_error(error: &ConnectionError) -> Option<Self> {
        let code = match error {
            ConnectionError::TransportError(error) => error.code,
            ConnectionError::ConnectionClosed(close) => close.error_code,
            _ => return None,
        };
        let alert = (0..=u8::MAX).find(|&alert| TransportErrorCode::crypto(alert) == code)?;
        Some(match AlertDescription::from(alert) {
            AlertDescription::NoApplicationProtocol => Self::NoCommonVersion,
            _ => Self::Authentication,
        })
    }
}
