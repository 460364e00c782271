//! Endpoints on loopback sockets.

mod connections;
mod credentials;
mod decoders;
mod harness;
