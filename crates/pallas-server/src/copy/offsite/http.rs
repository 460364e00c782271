//! The HTTP client of `object_store`. Its own would add a second TLS stack, and has one timeout for any size of object.

use std::time::Duration;

use http_body_util::{BodyExt, Full};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// Applies to each part of a response.
const READ_TIMEOUT: Duration = Duration::from_secs(45);
/// An eighth of an uplink of 256 kbit/s.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 4_000;

#[derive(Clone, Debug)]
pub(super) struct Connector(reqwest::Client);

impl Connector {
    /// Trusts the public certificate authorities, and those in the PEM text `extra_certificates`.
    pub fn new(extra_certificates: &[u8]) -> reqwest::Result<Self> {
        let builder = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
        let builder = builder.redirect(reqwest::redirect::Policy::none());
        let certificates = reqwest::Certificate::from_pem_bundle(extra_certificates)?;
        certificates.into_iter().fold(builder, reqwest::ClientBuilder::add_root_certificate).build().map(Self)
    }

    async fn send_request(&self, request: HttpRequest) -> anyhow::Result<HttpResponse> {
        let (parts, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let duration = READ_TIMEOUT + Duration::from_secs(body.len() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
        let request = self.0.request(parts.method, parts.uri.to_string()).headers(parts.headers).body(body);
        let mut response = timeout(duration, request.send()).await?.map_err(reqwest::Error::without_url)?;
        let mut contents = Vec::new();
        while let Some(chunk) = timeout(READ_TIMEOUT, response.chunk()).await?? {
            contents.extend(chunk);
        }
        let mut result = HttpResponse::new(HttpResponseBody::new(Full::from(contents).map_err(|never| match never {})));
        (*result.status_mut(), *result.headers_mut()) = (response.status(), response.headers().clone());
        Ok(result)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // Every request of an off-site backup is idempotent, so the kind is one that is always retried.
        let wrap_error = |error| HttpError::new(HttpErrorKind::Request, std::io::Error::other(format!("{error:#}")));
        self.send_request(request).await.map_err(wrap_error)
    }
}
