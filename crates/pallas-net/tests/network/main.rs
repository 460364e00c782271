//! Endpoints on loopback sockets.

mod connections;
mod credentials;
mod harness;
