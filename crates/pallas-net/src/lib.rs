//! QUIC transport, credentials and discovery.
