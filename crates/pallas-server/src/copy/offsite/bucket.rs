//! Blocking access to the objects under one URL.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::client::HttpError;
use object_store::local::LocalFileSystem;
use object_store::path::Path as ObjectPath;
use object_store::prefix::PrefixStore;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use pallas_codec::hash::Hash;
use pallas_wire::stripe::verify_stripe;
use tokio::runtime::{Builder, Runtime};

use super::budget::DailyBudget;
use super::http::Connector;
use super::objects::{STRIPE_PREFIX, format_stripe_name, parse_stripe_name};
use super::{BucketUrl, OffsiteError, Result};

/// The headers of a request and its response, and a share of the handshakes.
const REQUEST_BYTES: u64 = 2_000;
/// One object in a listing, or in the request and response of a deletion.
const ENTRY_BYTES: u64 = 500;
const CONCURRENT_REQUEST_COUNT: usize = 16;
/// The request takes 6 s at 256 kbit/s.
const MAX_DELETION_COUNT: usize = 1_000;
const RETRY_COUNT: usize = 4;

/// It is not the server's, whose threads carry the writes.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(2).thread_name("bucket").enable_all().build();
    runtime.expect("the system can start two threads")
});

#[derive(Clone)]
pub struct Bucket {
    pub url: BucketUrl,
    store: Arc<dyn ObjectStore>,
    budget: Option<Arc<DailyBudget>>,
}

impl Bucket {
    /// Checks the settings, and sends no request.
    pub fn open(url: &BucketUrl) -> Result<Self> {
        Self::open_with(url, None, |name| std::env::var(name).ok())
    }

    /// With a `budget`, the caller repeats failed requests itself, so that each is counted.
    pub(super) fn open_with(
        url: &BucketUrl,
        budget: Option<Arc<DailyBudget>>,
        read_variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Self> {
        let report_error = |cause: String| OffsiteError::Refused { url: url.clone(), operation: "open", cause };
        let store: Arc<dyn ObjectStore> = match url {
            BucketUrl::File(path) => {
                let prefix = ObjectPath::from_absolute_path(path).map_err(|error| report_error(error.to_string()))?;
                Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix))
            }
            BucketUrl::S3 { bucket, prefix } => {
                let retry =
                    RetryConfig { max_retries: if budget.is_some() { 0 } else { RETRY_COUNT }, ..Default::default() };
                let builder = configure_s3(url, read_variable)?.with_bucket_name(bucket).with_retry(retry);
                Arc::new(PrefixStore::new(
                    builder.build().map_err(|error| report_error(error.to_string()))?,
                    prefix.clone(),
                ))
            }
        };
        Ok(Self { url: url.clone(), store, budget })
    }

    #[cfg(test)]
    pub(super) fn wrap_store(store: Arc<dyn ObjectStore>, budget: Option<Arc<DailyBudget>>) -> Self {
        Self { url: "s3://test".parse().unwrap(), store, budget }
    }

    /// Returns the name within `prefix` and the size of each object after `offset`, in any order.
    pub(super) fn list_objects(&self, prefix: &str, offset: Option<String>) -> Result<Vec<(String, u64)>> {
        self.reserve_bytes(0)?;
        let prefix_path = ObjectPath::from(prefix);
        let listing = match offset {
            Some(offset) => self.store.list_with_offset(Some(&prefix_path), &format!("{prefix}/{offset}").into()),
            None => self.store.list(Some(&prefix_path)),
        };
        let count_entry = |result: object_store::Result<_>| {
            result
                .map_err(|error| self.wrap_error("list", error))
                .and_then(|entry| self.reserve_bytes(ENTRY_BYTES).map(|()| entry))
        };
        let objects: Vec<ObjectMeta> = RUNTIME.block_on(listing.map(count_entry).try_collect())?;
        // The probes of an outage are free.
        self.record_bytes(REQUEST_BYTES);
        let strip_prefix = |path: &ObjectPath| Some(path.as_ref().strip_prefix(prefix)?.strip_prefix('/')?.to_owned());
        Ok(objects.iter().filter_map(|object| Some((strip_prefix(&object.location)?, object.size))).collect())
    }

    /// Returns the size of each stripe.
    pub(super) fn list_stripes(&self) -> Result<BTreeMap<Hash, u64>> {
        let objects = self.list_objects(STRIPE_PREFIX, None)?.into_iter();
        Ok(objects.filter_map(|(name, size)| Some((parse_stripe_name(&name)?, size))).collect())
    }

    /// Returns the contents of each of `names`, or `None` if it does not exist. The requests are concurrent.
    pub(super) fn read_objects(&self, names: impl IntoIterator<Item = String>) -> Result<Vec<Option<Bytes>>> {
        let read_object = async |name: String| {
            let contents = match async { self.store.get(&name.into()).await?.bytes().await }.await {
                Err(object_store::Error::NotFound { .. }) => None,
                result => Some(result.map_err(|error| self.wrap_error("read from", error))?),
            };
            self.record_bytes(REQUEST_BYTES + contents.as_ref().map_or(0, Bytes::len) as u64);
            Ok(contents)
        };
        RUNTIME.block_on(stream::iter(names).map(read_object).buffered(CONCURRENT_REQUEST_COUNT).try_collect())
    }

    /// Passes each of `hashes` to `visit` with its stripe, or with `None` if that is missing or damaged.
    pub fn visit_stripes<E: From<OffsiteError>>(
        &self,
        hashes: &[Hash],
        mut visit: impl FnMut(Vec<(Hash, Option<Bytes>)>) -> Result<(), E>,
    ) -> Result<(), E> {
        hashes.chunks(2 * CONCURRENT_REQUEST_COUNT).try_for_each(|hashes| {
            let objects = self.read_objects(hashes.iter().map(|&hash| format_stripe_name(hash)))?;
            let verify =
                |(&hash, object): (&Hash, Option<Bytes>)| (hash, object.and_then(|bytes| verify_stripe(hash, bytes)));
            visit(hashes.iter().zip(objects).map(verify).collect())
        })
    }

    /// Returns `None` if the stripe is missing or damaged.
    pub fn read_stripe(&self, hash: Hash) -> Result<Option<Bytes>> {
        Ok(self.read_objects([format_stripe_name(hash)])?.pop().flatten().and_then(|bytes| verify_stripe(hash, bytes)))
    }

    /// Writes `objects` concurrently, and returns the result of each.
    pub(super) fn write_objects(&self, objects: Vec<(String, Bytes)>) -> Vec<Result<()>> {
        let write_object = async |(name, contents): (String, Bytes)| {
            // The bytes of a failed request may have crossed the link too.
            self.reserve_bytes(contents.len() as u64 + REQUEST_BYTES)?;
            let result = self.store.put(&name.into(), contents.into()).await;
            result.map(drop).map_err(|error| self.wrap_error("write to", error))
        };
        RUNTIME.block_on(stream::iter(objects).map(write_object).buffered(CONCURRENT_REQUEST_COUNT).collect())
    }

    pub(super) fn write_object(&self, object: (String, Bytes)) -> Result<()> {
        self.write_objects(vec![object]).into_iter().collect()
    }

    pub(super) fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        for names in names.chunks(MAX_DELETION_COUNT) {
            self.reserve_bytes(REQUEST_BYTES + ENTRY_BYTES * names.len() as u64)?;
            let results = self.store.delete_stream(stream::iter(names.to_vec()).map(|name| Ok(name.into())).boxed());
            RUNTIME.block_on(results.collect::<Vec<_>>()).into_iter().try_for_each(|result| match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(self.wrap_error("delete from", error)),
            })?;
        }
        Ok(())
    }

    pub(super) fn report_damage(&self, name: String) -> OffsiteError {
        OffsiteError::DamagedObject { url: self.url.clone(), name }
    }

    fn reserve_bytes(&self, byte_count: u64) -> Result<()> {
        self.budget.as_ref().map_or(Ok(()), |budget| budget.reserve_bytes(byte_count))
    }

    fn record_bytes(&self, byte_count: u64) {
        self.budget.iter().for_each(|budget| budget.record_bytes(byte_count));
    }

    fn wrap_error(&self, operation: &'static str, error: object_store::Error) -> OffsiteError {
        let mut causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        match causes.find_map(|cause| cause.downcast_ref::<HttpError>()?.source()) {
            Some(cause) => OffsiteError::Unreachable { url: self.url.clone(), cause: cause.to_string() },
            None => OffsiteError::Refused { url: self.url.clone(), operation, cause: error.to_string() },
        }
    }
}

/// Requires the keys and the endpoint. Without them, `object_store` would ask a cloud's metadata service and hosts.
fn configure_s3(url: &BucketUrl, read_variable: impl Fn(&str) -> Option<String>) -> Result<AmazonS3Builder> {
    let find_variable = |name| read_variable(name).map(|text| text.trim().to_owned()).filter(|text| !text.is_empty());
    let report_invalid = |name, cause: &dyn ToString| OffsiteError::InvalidVariable { name, cause: cause.to_string() };
    // These become parts of HTTP headers.
    let find_token = |name| match find_variable(name) {
        Some(text) if !text.bytes().all(|byte| byte.is_ascii_graphic()) => {
            Err(report_invalid(name, &"expected printable ASCII without spaces"))
        }
        text => Ok(text),
    };
    let require_token =
        |name| find_token(name)?.ok_or_else(|| OffsiteError::MissingVariable { url: url.clone(), name });
    let builder = AmazonS3Builder::new()
        .with_access_key_id(require_token("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(require_token("AWS_SECRET_ACCESS_KEY")?)
        .with_region(find_token("AWS_REGION")?.or(find_token("AWS_DEFAULT_REGION")?).unwrap_or("us-east-1".into()));
    let endpoint = reqwest::Url::parse(&require_token("AWS_ENDPOINT_URL")?).ok();
    let endpoint = endpoint.filter(|url| matches!(url.scheme(), "http" | "https") && url.query().is_none());
    let endpoint =
        endpoint.ok_or_else(|| report_invalid("AWS_ENDPOINT_URL", &"expected https://HOST or http://HOST"))?;
    let bundle_path = find_variable("AWS_CA_BUNDLE").filter(|_| endpoint.scheme() == "https");
    let certificates = bundle_path.map(|path| std::fs::read(Path::new(&path))).transpose();
    let certificates = certificates.map_err(|error| report_invalid("AWS_CA_BUNDLE", &error))?.unwrap_or_default();
    let connector = Connector::new(&certificates).map_err(|error| report_invalid("AWS_CA_BUNDLE", &error))?;
    let builder = builder.with_endpoint(endpoint).with_http_connector(connector);
    Ok(find_token("AWS_SESSION_TOKEN")?.into_iter().fold(builder, AmazonS3Builder::with_token))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_or_invalid_setting_is_refused_before_any_request() {
        let url = "s3://fleet/north".parse().unwrap();
        let settings =
            [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_ENDPOINT_URL", "http://[::1]")];
        for ((faulty_name, _), faulty_text) in itertools::iproduct!(settings, [None, Some(" "), Some("a\nb")]) {
            let read_variable = |name: &str| {
                let text = settings.iter().find(|setting| setting.0 == name).map(|setting| setting.1);
                if name == faulty_name { faulty_text } else { text }.map(str::to_owned)
            };
            let error = Bucket::open_with(&url, None, read_variable).err().unwrap();
            assert!(error.to_string().contains(faulty_name), "{error}");
        }
    }
}
