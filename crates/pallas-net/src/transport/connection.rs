//! Messages over one connection: each is one unidirectional stream, so a lost packet delays no other message.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use pallas_protocol::transport::{MAX_MESSAGE_BYTES, Priority};
use quinn::{Connection, RecvStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// The limit, for each direction of a connection, on the bytes of messages that are not yet delivered.
pub const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Exceeds the streams of all priorities together, so that bulk messages never use up the peer's stream limit.
pub const MAX_STREAMS: u32 = 4 * MAX_STREAMS_PER_PRIORITY as u32;

const MAX_STREAMS_PER_PRIORITY: usize = 128;
/// Charged to the send queue for each message, which bounds the number of small messages too.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

/// Why this side ends a connection.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionFailure {
    #[error("a message exceeds {MAX_MESSAGE_BYTES} bytes")]
    MessageTooLarge,
    #[error("undelivered messages exceed {MAX_QUEUED_BYTES} bytes")]
    QueueFull,
    #[error("the peer stopped answering")]
    Unresponsive,
    #[error(transparent)]
    Connection(#[from] quinn::ConnectionError),
    #[error(transparent)]
    Stream(#[from] std::io::Error),
}

struct QueuedMessage {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

/// The producer side of a connection's send queues. `budget` bounds the channels.
pub struct SendQueue {
    senders: [mpsc::UnboundedSender<QueuedMessage>; 3],
    budget: Arc<Semaphore>,
}

/// The consumer side of a connection's send queues, indexed by [`Priority`].
pub struct Transmitter([mpsc::UnboundedReceiver<QueuedMessage>; 3]);

pub fn create_send_queue() -> (SendQueue, Transmitter) {
    let [control, write, bulk] = std::array::from_fn(|_| mpsc::unbounded_channel());
    let budget = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
    (SendQueue { senders: [control.0, write.0, bulk.0], budget }, Transmitter([control.1, write.1, bulk.1]))
}

impl SendQueue {
    pub fn push(&self, priority: Priority, bytes: Bytes) -> Result<(), ConnectionFailure> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(ConnectionFailure::MessageTooLarge);
        }
        let permit = self.budget.clone().try_acquire_many_owned((bytes.len() + MESSAGE_OVERHEAD_BYTES) as u32);
        let message = QueuedMessage { bytes, _permit: permit.map_err(|_| ConnectionFailure::QueueFull)? };
        // The receiver is gone only if the connection has ended.
        let _ = self.senders[priority as usize].send(message);
        Ok(())
    }
}

impl Transmitter {
    /// Transmits until the [`SendQueue`] is dropped and the peer has acknowledged every queued message.
    pub async fn transmit_messages(self, connection: &Connection) -> Result<(), ConnectionFailure> {
        let [control, write, bulk] = self.0;
        tokio::try_join!(
            transmit_queue(connection, Priority::Control, control),
            transmit_queue(connection, Priority::Write, write),
            transmit_queue(connection, Priority::Bulk, bulk),
        )?;
        Ok(())
    }
}

async fn transmit_queue(
    connection: &Connection,
    priority: Priority,
    mut queue: mpsc::UnboundedReceiver<QueuedMessage>,
) -> std::io::Result<()> {
    stream::poll_fn(|context| queue.poll_recv(context).map(|message| message.map(Ok)))
        .try_for_each_concurrent(MAX_STREAMS_PER_PRIORITY, |message| transmit_message(connection, priority, message))
        .await
}

async fn transmit_message(connection: &Connection, priority: Priority, message: QueuedMessage) -> std::io::Result<()> {
    let mut stream = connection.open_uni().await?;
    stream.set_priority(-(priority as i32))?;
    stream.write_chunk(message.bytes).await?;
    stream.finish()?;
    stream.stopped().await?;
    Ok(())
}

/// Returns the messages of `connection` in order of completion. `budget` limits the bytes of incomplete messages.
pub fn receive_messages(
    connection: &Connection,
    budget: &Semaphore,
) -> impl stream::Stream<Item = Result<Bytes, ConnectionFailure>> {
    stream::try_unfold(
        (),
        move |()| async move { Ok(Some((read_message(connection.accept_uni().await?, budget), ()))) },
    )
    .try_buffer_unordered(MAX_STREAMS as usize)
}

async fn read_message(mut stream: RecvStream, budget: &Semaphore) -> Result<Bytes, ConnectionFailure> {
    let mut message = Vec::new();
    while let Some(chunk) = stream.read_chunk(MAX_MESSAGE_BYTES, true).await.map_err(std::io::Error::from)? {
        if message.len() + chunk.bytes.len() > MAX_MESSAGE_BYTES {
            return Err(ConnectionFailure::MessageTooLarge);
        }
        budget.try_acquire_many(chunk.bytes.len() as u32).map_err(|_| ConnectionFailure::QueueFull)?.forget();
        message.extend_from_slice(&chunk.bytes);
    }
    budget.add_permits(message.len());
    Ok(message.into())
}
