//! The HTTP API of `pallas device`, which docs/device-api.md describes.

mod access;
mod attachments;
mod error;
mod events;
mod extract;
mod findings;
mod host;
mod indexes;
mod reads;
mod representation;
mod schemas;
mod writes;

use std::net::SocketAddr;
use std::path::Path;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::routing::{get, post, put};
use axum::serve::ListenerExt;
use pallas_device::Device;
use tokio::net::TcpListener;

pub use self::access::{AccessArguments, TOKEN_FILE};
use self::error::ApiError;
pub use self::representation::ConflictBody;

const OPENAPI_DESCRIPTION: &str = include_str!("../../../../docs/openapi.yaml");

type ApiResult<T = axum::response::Response> = Result<T, ApiError>;

/// The caller adds an `Extension<Catalogues>`.
pub fn create_router(device: Device, data_directory: &Path, access: AccessArguments) -> anyhow::Result<Router> {
    let record_routes =
        get(reads::get_record).put(writes::write_record).patch(writes::write_record).delete(writes::write_record);
    let authenticated_routes = Router::new()
        .route("/v1/records/{collection}", get(reads::list_records))
        .route("/v1/records/{collection}/{id}", record_routes)
        .route("/v1/records/{collection}/{id}/increment", post(writes::write_record))
        .route("/v1/records/{collection}/{id}/history", get(reads::list_history))
        .nest("/v1/records/{collection}/{id}/attachments", create_attachment_routes())
        .route("/v1/records/{collection}/{id}/uploads", get(attachments::list_placeholders))
        .route("/v1/uploads", get(attachments::list_uploads))
        .route("/v1/uploads/{upload_id}", axum::routing::delete(attachments::cancel_upload))
        .route("/v1/batch", post(writes::write_batch))
        .route("/v1/writes", get(writes::list_writes))
        .route("/v1/writes/{write_id}", get(writes::get_write))
        .route("/v1/changes", get(reads::list_changes))
        .route("/v1/changes/stream", get(events::stream_changes))
        .route("/v1/conflicts", get(reads::list_conflicts))
        .route("/v1/conflicts/{position}/resolve", post(writes::resolve_conflict))
        .route("/v1/indexes", get(indexes::list_indexes))
        .route("/v1/indexes/{name}", put(indexes::define_index).delete(indexes::drop_index))
        .route("/v1/indexes/{name}/records", get(indexes::query_index))
        .route("/v1/indexes/{name}/totals", get(indexes::compute_totals))
        .route("/v1/schemas", get(schemas::list_schemas))
        .route("/v1/schemas/{collection}", put(schemas::define_schema).delete(schemas::drop_schema))
        .route("/v1/subscriptions", get(indexes::list_subscriptions))
        .route(
            "/v1/subscriptions/{name}",
            get(indexes::get_subscription).put(indexes::put_subscription).delete(indexes::delete_subscription),
        )
        .route("/v1/status", get(host::get_status))
        .route("/v1/status/findings", get(findings::list_findings))
        .route("/v1/status/stream", get(events::stream_status))
        .route("/v1/host", post(host::update_host));
    let public_routes = Router::new()
        .route("/", get(findings::get_status_page))
        .route("/card", get(pallas_server::get_staff_card))
        .route("/v1/openapi.yaml", get(OPENAPI_DESCRIPTION))
        .fallback(report_unknown_path);
    let authenticated_routes = authenticated_routes.method_not_allowed_fallback(report_unknown_method);
    Ok(access.guard_routes(data_directory, authenticated_routes, public_routes)?.with_state(device.commit_reads()))
}

fn create_attachment_routes() -> Router<Device> {
    Router::new()
        .route("/", get(attachments::list_attachments))
        .route(
            "/{name}",
            get(attachments::get_attachment).put(attachments::put_attachment).delete(attachments::delete_attachment),
        )
        .route("/{name}/uploads", post(attachments::begin_upload))
        .route("/{name}/uploads/{upload_id}", get(attachments::get_upload).put(attachments::continue_upload))
}

pub async fn serve_requests(listener: TcpListener, router: Router) -> std::io::Result<()> {
    let listener = listener.tap_io(|stream| _ = stream.set_nodelay(true));
    axum::serve(listener, router.into_make_service_with_connect_info::<SocketAddr>()).await
}

async fn report_unknown_path(uri: Uri) -> ApiError {
    ApiError::new(
        StatusCode::NOT_FOUND,
        "not_found",
        format!("the API has no path {}; see /v1/openapi.yaml", uri.path()),
    )
}

async fn report_unknown_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "invalid_request", format!("{} does not accept {method}", uri.path()))
}
