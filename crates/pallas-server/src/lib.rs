//! Server runtime, record store and status.
