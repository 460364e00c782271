//! Passes the library's log records and panic messages to the host app.

use std::sync::LazyLock;

use tokio::sync::broadcast::{self, error::RecvError};
use tracing::{Event, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::{DefaultFields, FormatFields, Writer};
use tracing_subscriber::layer::{Context, SubscriberExt};

use crate::feed::Feed;

const BUFFERED_RECORD_COUNT: usize = 256;

/// The shared library has its own subscriber and panic hook, so installing them does not affect the host's.
static SENDER: LazyLock<broadcast::Sender<LogRecord>> = LazyLock::new(|| {
    let sender = broadcast::Sender::new(BUFFERED_RECORD_COUNT);
    let layer = ForwardingLayer(sender.clone()).with_filter(LevelFilter::INFO);
    tracing::subscriber::set_global_default(tracing_subscriber::registry().with(layer))
        .expect("no other code of the library installs a subscriber");
    std::panic::set_hook(Box::new(|panic| tracing::error!("{panic}")));
    sender
});

#[derive(Clone, Copy, uniffi::Enum)]
pub enum LogLevel {
    Info,
    Warning,
    Error,
}

/// Never contains a record's id or value.
#[derive(Clone, uniffi::Record)]
pub struct LogRecord {
    level: LogLevel,
    /// The module that logged it.
    target: String,
    message: String,
}

struct ForwardingLayer(broadcast::Sender<LogRecord>);

impl<S: Subscriber> Layer<S> for ForwardingLayer {
    fn on_event(&self, event: &Event, _: Context<S>) {
        let level = match *event.metadata().level() {
            tracing::Level::ERROR => LogLevel::Error,
            tracing::Level::WARN => LogLevel::Warning,
            _ => LogLevel::Info,
        };
        let mut message = String::new();
        let _ = DefaultFields::new().format_fields(Writer::new(&mut message), event);
        let _ = self.0.send(LogRecord { level, target: event.metadata().target().to_owned(), message });
    }
}

#[derive(uniffi::Object)]
pub struct LogFeed(Feed<broadcast::Receiver<LogRecord>, LogRecord>);

/// Follows the log of all devices of this process, from now on. Call it before `open_device`.
#[uniffi::export]
pub fn follow_log() -> LogFeed {
    LogFeed(Feed::new(SENDER.subscribe()))
}

#[uniffi::export(async_runtime = "tokio")]
impl LogFeed {
    /// A slow reader never blocks the library. It gets one warning in place of the records that it missed.
    pub async fn wait_for_record(&self) {
        let Some(mut receiver) = self.0.lock_if_empty().await else { return };
        self.0.set_item(receiver.recv().await.unwrap_or_else(|error: RecvError| LogRecord {
            level: LogLevel::Warning,
            target: module_path!().to_owned(),
            message: format!("log records were dropped: {error}"),
        }));
    }

    pub fn take_record(&self) -> Option<LogRecord> {
        self.0.take_item()
    }
}
