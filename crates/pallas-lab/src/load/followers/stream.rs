//! Reads a change stream, resumes it after each interruption, and records its events for the checker.

use std::sync::Arc;
use std::time::Duration;

use super::Follower;
use crate::checker::{Event, LogItem, StreamBatch};
use crate::load::{Load, api};
use crate::site::{Request, Response, Site};

const RECONNECT_DELAY: Duration = Duration::from_millis(250);
/// A stream is reopened after this long.
const STREAM_TIMEOUT: Duration = Duration::from_secs(3600);
const EVENTS_PER_BATCH: usize = 100;

impl Follower {
    pub(super) async fn read_stream(self: Arc<Self>, load: Arc<Load>) {
        self.state.lock().recorded_position = load.preload_position;
        self.set_position(&load, Some(load.preload_position));
        let [collection, prefix] = [&*self.keys.collection, &self.keys.prefix].map(api::encode_component);
        loop {
            let after = self.get_position().unwrap_or_default();
            let path = format!("/v1/changes/stream?collection={collection}&prefix={prefix}&after={after}");
            let (request, read_body) = (Request::new_get(path, STREAM_TIMEOUT), |body| self.read_events(&load, body));
            let _ = load.site.send_streaming_request(&self.device.node, &request, read_body).await;
            tokio::time::sleep(RECONNECT_DELAY).await;
        }
    }

    /// Reads server-sent events, each of which has one line of data.
    async fn read_events(&self, load: &Load, mut response: reqwest::Response) -> reqwest::Result<()> {
        let (mut buffer, mut is_change) = (Vec::new(), false);
        while let Some(chunk) = response.chunk().await? {
            buffer.extend_from_slice(&chunk);
            let Some(end) = memchr::memrchr(b'\n', &buffer) else { continue };
            for line in buffer[..end].split(|byte| *byte == b'\n') {
                if let Some(name) = line.strip_prefix(b"event: ") {
                    is_change = name == b"change";
                } else if let Some(data) = line.strip_prefix(b"data: ").filter(|_| is_change) {
                    self.add_event(load, Response { status: response.status().as_u16(), body: data.to_vec().into() });
                }
            }
            buffer.drain(..=end);
        }
        Ok(())
    }

    fn add_event(&self, load: &Load, event: Response) {
        let Some(item) = load.site.parse_response(&self.device.node, &event, |_, data| LogItem::parse(data)) else {
            return;
        };
        self.set_position(load, self.get_position().max(Some(item.position)));
        let mut state = self.state.lock();
        state.unrecorded.push(item);
        if state.unrecorded.len() >= EVENTS_PER_BATCH {
            drop(state);
            self.record_events(&load.site);
        }
    }

    /// Records the events that the stream has delivered since the last call.
    pub fn record_events(&self, site: &Site) {
        let mut state = self.state.lock();
        let items = std::mem::take(&mut state.unrecorded);
        let Some(last_position) = items.iter().map(|item| item.position).max() else { return };
        let (node, after) = (self.device.node.name.clone(), state.recorded_position);
        state.recorded_position = after.max(last_position);
        site.recorder.record(Event::Stream(StreamBatch::new(node, self.keys.clone(), after, &Vec::from_iter(&items))));
    }
}
