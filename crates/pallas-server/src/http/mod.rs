//! The server's HTTP interface. It serves status only, never a record.

mod language;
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
use axum::{Extension, Json, Router};
use pallas_net::document::Document;
use pallas_net::rate_limit::RateLimiter;
use pallas_status::finding::Finding;
use pallas_status::language::Catalogues;
use pallas_status::server::DEFAULT_DEVICE_ROWS;
use pallas_status::{metrics, page};
use parking_lot::Mutex;
use tokio::net::TcpListener;

pub use self::language::{PageLanguage, get_staff_card};
pub(crate) use self::source::StatusSource;
use crate::handle::ServerStopped;
use crate::runtime::ServerOptions;

/// Each request runs on the event loop, so one client address must not send an unlimited number per second.
const MAX_REQUEST_RATE: u32 = 200;

type HttpResult<T> = Result<T, ServerStopped>;

/// Starts all that publishes the server's status. Returns the address on which it listens for HTTP.
pub(crate) async fn start_services(
    source: StatusSource,
    address: SocketAddr,
    has_public_device_names: bool,
    catalogues: Catalogues,
    report_url: Option<reqwest::Url>,
) -> Result<SocketAddr> {
    if let Some(url) = report_url {
        reporter::start_reporter(source.clone(), url)?;
    }
    tokio::spawn(source.clone().answer_device_queries());
    start_listener(address, StatusSource { is_redacted: !has_public_device_names, ..source }, catalogues).await
}

/// Answers every request with the `error` that keeps the server from starting, until the future is dropped.
pub(crate) async fn serve_start_error(options: &ServerOptions, error: &anyhow::Error) -> Result<()> {
    let (name, finding) = (options.credential.name().to_owned(), Finding::describe_server_fault(error));
    // A connection that stayed open would outlive the error.
    let (code, headers) = (StatusCode::SERVICE_UNAVAILABLE, [(header::CONNECTION, "close")]);
    let text = (code, headers.clone(), finding.to_string());
    let get_page = move |language: PageLanguage| async move {
        (code, headers, page::HEADERS, page::render_finding_page(language.create_context(), &name, &finding))
    };
    let router = Router::new().route("/", get(get_page)).route("/card", get(get_staff_card)).fallback(text);
    let router = router.layer(Extension(options.catalogues.clone()));
    Ok(axum::serve(bind_listener(options.http_address).await?, router).await?)
}

async fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let result = TcpListener::bind(address).await;
    result.with_context(|| format!("cannot listen on TCP address {address}; choose another with --http"))
}

async fn start_listener(address: SocketAddr, source: StatusSource, catalogues: Catalogues) -> Result<SocketAddr> {
    let listener = bind_listener(address).await?;
    let local_address = listener.local_addr()?;
    let limiter = RateLimiter::new(MAX_REQUEST_RATE, Duration::from_secs(1) / MAX_REQUEST_RATE);
    let router = Router::new()
        .route("/", get(|source, language| get_page(source, language, DEFAULT_DEVICE_ROWS)))
        .route("/devices", get(|source, language| get_page(source, language, usize::MAX)))
        .route("/card", get(get_staff_card))
        .route("/metrics", get(get_metrics))
        .route("/v1/status", get(get_status))
        .route("/v1/devices", get(list_devices))
        .route("/v1/report", get(get_report))
        .layer(Extension(catalogues))
        .layer(map_request_with_state(Arc::new(Mutex::new(limiter)), limit_request_rate))
        .layer(map_request_with_state(source, attach_status_source));
    tokio::spawn(axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).into_future());
    Ok(local_address)
}

/// A client on this computer sees everything.
async fn attach_status_source(
    State(mut source): State<StatusSource>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    mut request: Request,
) -> Request {
    source.is_redacted &= !client.ip().to_canonical().is_loopback();
    request.extensions_mut().insert(source);
    request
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

async fn get_status(Extension(source): Extension<StatusSource>) -> HttpResult<impl IntoResponse> {
    Ok(Json(source.get_overview().await?))
}

async fn list_devices(Extension(source): Extension<StatusSource>) -> HttpResult<impl IntoResponse> {
    const REFUSAL: &str = "the list of devices is served only on loopback, unless `public_device_names` is set";
    let devices = source.get_snapshot(usize::MAX).await?.devices;
    Ok(if source.is_redacted { Err((StatusCode::FORBIDDEN, REFUSAL)) } else { Ok(Json(devices)) })
}

async fn get_page(
    Extension(source): Extension<StatusSource>,
    language: PageLanguage,
    max_device_rows: usize,
) -> HttpResult<impl IntoResponse> {
    Ok((
        page::HEADERS,
        page::render_server_page(language.create_context(), &source.get_snapshot(max_device_rows).await?),
    ))
}

async fn get_metrics(Extension(source): Extension<StatusSource>) -> HttpResult<impl IntoResponse> {
    let text = metrics::encode_metrics(&source.handle.get_status().await?, &source.endpoint.get_statistics());
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text))
}

async fn get_report(Extension(source): Extension<StatusSource>) -> HttpResult<impl IntoResponse> {
    let text = source.create_report().await?.to_text() + "\n";
    Ok(([(header::CONTENT_DISPOSITION, "attachment; filename=site-report.txt")], text))
}
