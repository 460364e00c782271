//! Lets a device ask a server for its status, for the device's status page.
//!
//! A query is one bidirectional stream with an empty request. It bypasses the protocol's state machines, so it also
//! works while a candidate waits for voters, which is when staff most need to know which devices to bring.

use std::time::Duration;

use bytes::Bytes;
use quinn::Connection;
use tokio::sync::{mpsc, oneshot};

use super::connection::ConnectionFailure;

pub const MAX_CONCURRENT_QUERIES: u32 = 4;

const MAX_STATUS_BYTES: usize = 1 << 20;
/// A query ends once the server has sent nothing for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// On a link that an import or a rebuild fills, the answer of a live server queues behind its other packets.
const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// Limits the rate of one connection's answers.
const MIN_ANSWER_INTERVAL: Duration = Duration::from_millis(100);

/// A device's query. Dropping it sends an empty answer.
pub type StatusQuery = oneshot::Sender<Bytes>;

pub async fn query_status(connection: Connection) -> Option<Vec<u8>> {
    let exchange = async {
        let (mut request, mut answer) = connection.open_bi().await.ok()?;
        request.finish().ok()?;
        answer.read_to_end(MAX_STATUS_BYTES).await.ok()
    };
    tokio::select! {
        answer = tokio::time::timeout(QUERY_TIMEOUT, exchange) => answer.ok()?,
        () = wait_for_silence(&connection) => None,
    }
}

async fn wait_for_silence(connection: &Connection) {
    loop {
        let datagram_count = connection.stats().udp_rx.datagrams;
        tokio::time::sleep(SILENCE_TIMEOUT).await;
        if connection.stats().udp_rx.datagrams == datagram_count {
            return;
        }
    }
}

/// Answers the queries of `connection` until it ends. `get_handler` returns the channel of the runtime that answers.
pub async fn answer_queries(
    connection: &Connection,
    get_handler: impl Fn() -> Option<mpsc::Sender<StatusQuery>>,
) -> Result<(), ConnectionFailure> {
    loop {
        let (mut stream, _request) = connection.accept_bi().await?;
        let (query, answer) = oneshot::channel();
        if let Some(handler) = get_handler()
            && handler.send(query).await.is_ok()
            && let Ok(status) = answer.await
        {
            // An error means that the device has stopped waiting.
            let _ = stream.write_chunk(status).await;
        }
        drop(stream);
        tokio::time::sleep(MIN_ANSWER_INTERVAL).await;
    }
}
