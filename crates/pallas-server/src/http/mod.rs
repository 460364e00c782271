//! The server's HTTP interface. It serves status only, never a record.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use pallas_protocol::server::ServerStatus;
use tokio::net::TcpListener;

use crate::runtime::ServerHandle;

pub(crate) async fn start_listener(address: SocketAddr, handle: ServerHandle) -> Result<()> {
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on TCP address {address}; choose another with --http"))?;
    let router = Router::new().route("/v1/status", get(get_status)).with_state(handle);
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(())
}

async fn get_status(State(handle): State<ServerHandle>) -> Result<Json<ServerStatus>, StatusCode> {
    handle.get_status().await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}
