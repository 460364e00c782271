//! The server's HTTP interface. It serves status only, never a record.

mod reporter;
mod source;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::extract::{ConnectInfo, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::map_request_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use pallas_net::document::Document;
use pallas_net::rate_limit::RateLimiter;
use pallas_status::server::DEFAULT_DEVICE_ROWS;
use pallas_status::{metrics, page};
use parking_lot::Mutex;
use tokio::net::TcpListener;

pub(crate) use self::source::StatusSource;
use crate::handle::ServerStopped;

/// Each request runs on the event loop, so one client address must not send an unlimited number per second.
const MAX_REQUEST_RATE: u32 = 200;

type HttpResult<T> = Result<T, ServerStopped>;

/// Starts all that publishes the server's status. Returns the address on which it listens for HTTP.
pub(crate) async fn start_services(
    source: StatusSource,
    address: SocketAddr,
    report_url: Option<reqwest::Url>,
) -> Result<SocketAddr> {
    if let Some(url) = report_url {
        reporter::start_reporter(source.clone(), url)?;
    }
    tokio::spawn(source.clone().answer_device_queries());
    start_listener(address, source).await
}

async fn start_listener(address: SocketAddr, source: StatusSource) -> Result<SocketAddr> {
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on TCP address {address}; choose another with --http"))?;
    let local_address = listener.local_addr()?;
    let limiter = RateLimiter::new(MAX_REQUEST_RATE, Duration::from_secs(1) / MAX_REQUEST_RATE);
    let router = Router::new()
        .route("/", get(|source| get_page(source, DEFAULT_DEVICE_ROWS)))
        .route("/devices", get(|source| get_page(source, usize::MAX)))
        .route("/metrics", get(get_metrics))
        .route("/v1/status", get(get_status))
        .route("/v1/devices", get(list_devices))
        .route("/v1/report", get(get_report))
        .layer(map_request_with_state(Arc::new(Mutex::new(limiter)), limit_request_rate))
        .with_state(source);
    tokio::spawn(axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).into_future());
    Ok(local_address)
}

async fn limit_request_rate(
    State(limiter): State<Arc<Mutex<RateLimiter<IpAddr>>>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    request: Request,
) -> Result<Request, (StatusCode, String)> {
    if limiter.lock().try_acquire(Instant::now(), client.ip()) {
        return Ok(request);
    }
    Err((StatusCode::TOO_MANY_REQUESTS, format!("more than {MAX_REQUEST_RATE} requests per second; retry later")))
}

impl IntoResponse for ServerStopped {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, self.to_string()).into_response()
    }
}

async fn get_status(State(source): State<StatusSource>) -> HttpResult<impl IntoResponse> {
    Ok(Json(source.get_overview().await?))
}

async fn list_devices(State(source): State<StatusSource>) -> HttpResult<impl IntoResponse> {
    Ok(Json(source.get_snapshot(usize::MAX).await?.devices))
}

async fn get_page(State(source): State<StatusSource>, max_device_rows: usize) -> HttpResult<impl IntoResponse> {
    Ok((page::HEADERS, page::render_server_page(&source.get_snapshot(max_device_rows).await?)))
}

async fn get_metrics(State(source): State<StatusSource>) -> HttpResult<impl IntoResponse> {
    let text = metrics::encode_metrics(&source.handle.get_status().await?, &source.endpoint.get_statistics());
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
}

async fn get_report(State(source): State<StatusSource>) -> HttpResult<impl IntoResponse> {
    let text = source.create_report().await?.to_text() + "\n";
    Ok(([(header::CONTENT_DISPOSITION, "attachment; filename=site-report.txt")], text))
}
