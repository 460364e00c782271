//! Decides which requests reach the API: by host name, origin, token and rate.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::middleware::map_request_with_state;
use clap::Args;
use pallas_device::Device;
use pallas_net::files::replace_file;
use pallas_net::rate_limit::RateLimiter;
use parking_lot::Mutex;
use tower_http::cors::{AllowHeaders, Any, CorsLayer};

use super::{ApiError, ApiResult};

pub const TOKEN_FILE: &str = "http-token";
const TOKEN_BYTES: usize = 32;
/// The limit on each client address's requests with a missing or wrong token, per second.
const MAX_UNAUTHORIZED_RATE: NonZeroU32 = NonZeroU32::new(50).unwrap();
const PREFLIGHT_CACHE_DURATION: Duration = Duration::from_secs(3600);

#[derive(Args, Debug)]
#[command(next_help_heading = "HTTP access")]
pub struct AccessArguments {
    /// Origins of web apps that may call the API, such as http://localhost:8000
    #[arg(long, value_name = "ORIGIN", value_delimiter = ',', value_parser = parse_origin)]
    allow_origin: Vec<HeaderValue>,
    /// Host names under which the API may be called, besides localhost and IP addresses
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    allow_host: Vec<String>,
    /// Limit on the requests per second of each client address
    #[arg(long, value_name = "N", default_value = "50000")]
    max_request_rate: NonZeroU32,
}

struct Guard {
    arguments: AccessArguments,
    /// Hashes compare in constant time.
    token_hash: blake3::Hash,
    authorized_limit: RequestLimit,
    unauthorized_limit: RequestLimit,
}

struct RequestLimit {
    rate: NonZeroU32,
    limiter: Mutex<RateLimiter<IpAddr>>,
}

impl RequestLimit {
    fn new(rate: NonZeroU32) -> Self {
        Self { rate, limiter: Mutex::new(RateLimiter::new(rate.get(), Duration::from_secs(1) / rate.get())) }
    }

    fn admit_request(&self, client: IpAddr) -> ApiResult<()> {
        if self.limiter.lock().try_acquire(Instant::now(), client) {
            return Ok(());
        }
        let message = format!("{client} sent more than {} such requests per second; retry later", self.rate);
        Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, "rate_limited", message))
    }
}

impl AccessArguments {
    /// Joins the routes, and requires the token in `data_directory` for `authenticated_routes`.
    pub(super) fn guard_routes(
        self,
        data_directory: &Path,
        authenticated_routes: Router<Device>,
        public_routes: Router<Device>,
    ) -> anyhow::Result<Router<Device>> {
        let cors = CorsLayer::new()
            .allow_origin(self.allow_origin.clone())
            .allow_methods(Any)
            .allow_headers(AllowHeaders::mirror_request())
            .expose_headers(Any)
            .max_age(PREFLIGHT_CACHE_DURATION);
        let guard = Arc::new(Guard {
            token_hash: blake3::hash(load_token(&data_directory.join(TOKEN_FILE))?.as_bytes()),
            authorized_limit: RequestLimit::new(self.max_request_rate),
            unauthorized_limit: RequestLimit::new(MAX_UNAUTHORIZED_RATE),
            arguments: self,
        });
        let mut routes =
            authenticated_routes.route_layer(map_request_with_state(guard.clone(), check_token)).merge(public_routes);
        if !guard.arguments.allow_origin.is_empty() {
            routes = routes.layer(cors);
        }
        Ok(routes.layer(map_request_with_state(guard, check_host_and_origin)))
    }
}

/// A page of another site can reach this address directly, or under a host name of its own (DNS rebinding).
async fn check_host_and_origin(State(guard): State<Arc<Guard>>, request: Request) -> ApiResult<Request> {
    let AccessArguments { allow_origin, allow_host, .. } = &guard.arguments;
    let refuse = |message: String| Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", message));
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok()).unwrap_or_default();
    let is_host_allowed = host.parse().is_ok_and(|authority: Authority| {
        let mut allowed_names = allow_host.iter().map(String::as_str).chain(["localhost"]);
        authority.host().trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || allowed_names.any(|name| name.eq_ignore_ascii_case(authority.host()))
    });
    if !is_host_allowed {
        return refuse(format!("host {host:?} is not allowed; use localhost, an IP address or --allow-host"));
    }
    match request.headers().get(header::ORIGIN) {
        Some(origin) if !allow_origin.contains(origin) && *origin != format!("http://{host}") => {
            refuse(format!("origin {origin:?} is not allowed; start `pallas device` with --allow-origin"))
        }
        _ => Ok(request),
    }
}

async fn check_token(
    State(guard): State<Arc<Guard>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    request: Request,
) -> ApiResult<Request> {
    let authorization =
        request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    if authorization.is_some_and(|(scheme, token)| {
        scheme.eq_ignore_ascii_case("Bearer") && blake3::hash(token.trim().as_bytes()) == guard.token_hash
    }) {
        return guard.authorized_limit.admit_request(client.ip()).map(|()| request);
    }
    guard.unauthorized_limit.admit_request(client.ip())?;
    let message = format!("send `Authorization: Bearer TOKEN`, with the token from {TOKEN_FILE} in the data directory");
    Err(ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message))
}

/// Replaces a token that is missing, damaged or too short to be secret.
fn load_token(path: &Path) -> anyhow::Result<String> {
    let stored = std::fs::read_to_string(path).unwrap_or_default();
    if hex::decode(stored.trim()).is_ok_and(|token| token.len() >= TOKEN_BYTES) {
        return Ok(stored.trim().to_owned());
    }
    let token = hex::encode(rand::random::<[u8; TOKEN_BYTES]>());
    replace_file(path, format!("{token}\n").as_bytes())?;
    Ok(token)
}

/// Returns the form that browsers send: in lower case, without a path.
fn parse_origin(text: &str) -> anyhow::Result<HeaderValue> {
    let uri: Uri = text.to_lowercase().parse()?;
    let (scheme, authority) =
        uri.scheme().zip(uri.authority()).ok_or_else(|| anyhow::anyhow!("use SCHEME://HOST[:PORT]"))?;
    Ok(format!("{scheme}://{authority}").parse()?)
}
