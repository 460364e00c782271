//! Mutual TLS 1.3 over site certificate chains, with no clock and no system trust store.
//!
//! TLS treats a certificate as opaque bytes, so each side presents its encoded chain in place of X.509. The protocol
//! version and the release, which implies the features, are negotiated by ALPN.

use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::versioned::Format;
use pallas_wire::compatibility::Release;
use pallas_wire::identity::{Certificate, Peer, Role, Site};
use quinn::crypto::rustls::HandshakeData;
use ring::signature::{ED25519, UnparsedPublicKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{kx_group, sign};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible, SignatureScheme};

use crate::{Credential, PROTOCOL_VERSIONS};

const CHAIN_FORMAT: Format = Format::new("certificate chain", 1);

/// The DER bytes that precede an Ed25519 seed in a PKCS #8 document (RFC 8410, section 7).
const PKCS8_ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub fn build_server_config(credential: &Credential, versions: RangeInclusive<u16>) -> rustls::ServerConfig {
    let mut config = rustls::ServerConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(ChainVerifier { site: credential.site().clone(), role: Role::Device }))
        .with_cert_resolver(build_resolver(credential));
    config.alpn_protocols = list_alpn_protocols(versions);
    // Resumption would depend on a clock, and its tickets cost more bytes than a certificate chain.
    config.send_tls13_tickets = 0;
    config
}

pub fn build_client_config(credential: &Credential, versions: RangeInclusive<u16>) -> rustls::ClientConfig {
    let mut config = rustls::ClientConfig::builder_with_provider(build_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ChainVerifier {
            site: credential.site().clone(),
            role: Role::Server,
        }))
        .with_client_cert_resolver(build_resolver(credential));
    config.alpn_protocols = list_alpn_protocols(versions);
    config.resumption = rustls::client::Resumption::disabled();
    config.enable_sni = false;
    config
}

/// Returns both sides of a connection between two devices. No server has their protocol.
pub fn build_peer_configs(credential: &Credential) -> (rustls::ClientConfig, rustls::ServerConfig) {
    let mut client = build_client_config(credential, PROTOCOL_VERSIONS);
    let mut server = build_server_config(credential, PROTOCOL_VERSIONS);
    let verifier = ChainVerifier { site: credential.site().clone(), role: Role::Device };
    client.dangerous().set_certificate_verifier(Arc::new(verifier));
    let releases = Release::iter_newest_first().filter(|&release| release >= Release::V0_5);
    let protocols = releases.map(|release| format!("pallas-peer/1{}", format_alpn_suffix(release)).into_bytes());
    client.alpn_protocols = protocols.collect();
    server.alpn_protocols = client.alpn_protocols.clone();
    (client, server)
}

/// Returns the identity that the other side of `connection` proved in the handshake, and the negotiated release.
pub fn get_peer(connection: &quinn::Connection, site: &Site) -> Option<Peer> {
    let certificates = connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    let peer = site.verify_chain(&decode_chain(certificates.first()?).ok()?).ok()?;
    let protocol = connection.handshake_data()?.downcast::<HandshakeData>().ok()?.protocol?;
    let release =
        Release::iter_newest_first().find(|&release| protocol.ends_with(format_alpn_suffix(release).as_bytes()))?;
    Some(Peer { release, ..peer })
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, which would add 2 kB to each handshake")]
fn build_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider { kx_groups: vec![kx_group::X25519], ..rustls::crypto::ring::default_provider() })
}

fn build_resolver(credential: &Credential) -> Arc<SingleCertAndKey> {
    let key = sign::any_eddsa_type(&[PKCS8_ED25519_PREFIX, credential.signing_key().get_seed()].concat().into())
        .expect("every 32-byte seed is a valid Ed25519 key");
    Arc::new(CertifiedKey::new(vec![CHAIN_FORMAT.encode(credential.chain()).into()], key).into())
}

/// The server selects the first entry of its own list that the client offers, so the newest version comes first.
fn list_alpn_protocols(versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    let pairs = versions.rev().flat_map(|version| Release::iter_newest_first().map(move |release| (version, release)));
    pairs.map(|(version, release)| format!("pallas/{version}{}", format_alpn_suffix(release)).into_bytes()).collect()
}

fn format_alpn_suffix(release: Release) -> String {
    if release == Release::V0_2 { String::new() } else { format!("+{release}") }
}

fn decode_chain(encoded: &CertificateDer) -> Result<Vec<Certificate>, CertificateError> {
    CHAIN_FORMAT.decode(encoded).map_err(|_| CertificateError::BadEncoding)
}

/// Accepts only the peers of one site that have one role.
#[derive(Debug)]
struct ChainVerifier {
    site: Site,
    role: Role,
}

impl ChainVerifier {
    fn verify_chain(&self, encoded: &CertificateDer) -> Result<Peer, CertificateError> {
        let chain = decode_chain(encoded)?;
        self.site.verify_role(&chain, self.role).map_err(|_| CertificateError::ApplicationVerificationFailure)
    }
}

/// Defines the methods that rustls's client and server verifier traits both require.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _chain: &CertificateDer,
            _signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            chain: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let leaf = decode_chain(chain)?.pop().ok_or(CertificateError::BadEncoding)?;
            let key = UnparsedPublicKey::new(&ED25519, leaf.subject.key.0);
            key.verify(message, signed.signature()).map_err(|_| CertificateError::BadSignature)?;
            Ok(HandshakeSignatureValid::assertion())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        chain: &CertificateDer,
        _intermediates: &[CertificateDer],
        _server_name: &ServerName,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_chain(chain)?;
        Ok(ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for ChainVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        chain: &CertificateDer,
        _intermediates: &[CertificateDer],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_chain(chain)?;
        Ok(ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
