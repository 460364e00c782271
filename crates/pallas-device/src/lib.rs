//! Device library: store, outbox, cache and client API.
