//! Server-sent events: the live change feed, and changes of the status.

use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use pallas_device::{ChangeCursor, ClientError, Device, LogEntry};

use super::extract::{NoParameters, Query};
use super::reads::ChangeParameters;
use super::representation::ChangeBody;
use super::{ApiError, ApiResult};

pub async fn stream_changes(
    State(device): State<Device>,
    Query(parameters): Query<ChangeParameters>,
    headers: HeaderMap,
) -> ApiResult {
    let last_event_id = headers.get("last-event-id").map(|value| String::from_utf8_lossy(value.as_bytes()).parse());
    let feed =
        device.follow_changes(parameters.create_filter(), last_event_id.transpose()?.unwrap_or(parameters.after));
    Ok(respond_with_events(stream::unfold(Some(feed), async |feed| {
        let mut feed = feed?;
        Some(match feed.next_entry().await {
            Ok(entry) => (create_change_event(feed.create_cursor(&entry), entry), Some(feed)),
            Err(error) => (create_error_event(error), None),
        })
    })))
}

/// On a site that has had no forced recovery the id is a plain position, for the apps that read it as a number.
fn create_change_event(cursor: ChangeCursor, entry: LogEntry) -> Result<Event, axum::Error> {
    let id = ChangeCursor { branch: cursor.branch.filter(|&branch| branch != 0), ..cursor };
    Event::default().event("change").id(id.to_string()).json_data(ChangeBody { entry: entry.into(), cursor })
}

/// After an invalid position, the id is no position, so that a client which reconnects by itself does not continue in another branch.
fn create_error_event(error: ClientError) -> Result<Event, axum::Error> {
    let event = Event::default().event("error");
    if matches!(error, ClientError::InvalidRequest(_)) { event.id("ended") } else { event }
        .json_data(ApiError::from(error))
}

pub async fn stream_status(State(device): State<Device>, _: Query<NoParameters>) -> Response {
    respond_with_events(stream::unfold((device, None), async |(device, previous)| {
        let status = match previous {
            Some(previous) => device.wait_status_change(&previous).await.ok()?,
            None => device.get_status(),
        };
        Some((Event::default().event("status").json_data(&status), (device, Some(status))))
    }))
}

/// Starts with a comment, because some clients report the response only when its first bytes arrive.
fn respond_with_events(events: impl Stream<Item = Result<Event, axum::Error>> + Send + 'static) -> Response {
    let events = stream::iter([Ok(Event::default().comment("connected"))]).chain(events);
    Sse::new(events).keep_alive(KeepAlive::default()).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_error_replaces_the_last_event_id() {
        let response = respond_with_events(stream::iter([create_error_event(ClientError::InvalidRequest("".into()))]));
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        assert!(String::from_utf8_lossy(&body).contains("\nid: ended\n"));
    }
}
