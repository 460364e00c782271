//! Messages over one connection: each is one unidirectional stream, so a lost packet delays no other message.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{TryStreamExt, future, stream};
use pallas_wire::airtime::CostSample;
use pallas_wire::transport::{MAX_MESSAGE_BYTES, Priority};
use parking_lot::Mutex;
use quinn::{Connection, RecvStream, SendStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::Instant;

use super::congestion::BurstAllowance;
use super::dispersion::BurstMeter;
use super::exchange::ExchangeFailure;

/// The limit, for each direction of a connection, on the bytes of messages that are not yet delivered.
pub const MAX_QUEUED_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Exceeds the streams of all priorities together, so that bulk messages never use up the peer's stream limit.
pub const MAX_STREAMS: u32 = (PRIORITIES.len() as u32 + 1) * MAX_STREAMS_PER_PRIORITY as u32;

const PRIORITIES: [Priority; 5] =
    [Priority::Control, Priority::Write, Priority::Granted, Priority::Cancellable, Priority::Bulk];
const MAX_STREAMS_PER_PRIORITY: usize = 128;
/// Charged to the send queue for each message, which bounds the number of small messages too.
const MESSAGE_OVERHEAD_BYTES: usize = 1024;

/// Ends each stream. A receiver ignores its value, but one of release 0.4 needs the zeros.
const TRAILER: [u8; 2] = [0; 2];

/// Why this side ends a connection.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionFailure {
    #[error("a message exceeds {MAX_MESSAGE_BYTES} bytes")]
    MessageTooLarge,
    #[error("undelivered messages exceed {MAX_QUEUED_BYTES} bytes")]
    QueueFull,
    #[error("a stream ends without a valid trailer")]
    InvalidTrailer,
    #[error("the peer stopped answering")]
    Unresponsive,
    #[error(transparent)]
    Connection(#[from] quinn::ConnectionError),
    #[error(transparent)]
    Exchange(#[from] ExchangeFailure),
    #[error(transparent)]
    Stream(#[from] std::io::Error),
}

struct QueuedMessage {
    bytes: Bytes,
    /// Changes when the cancellable messages of the connection are cancelled.
    cancellation: watch::Receiver<()>,
    _permit: OwnedSemaphorePermit,
}

/// The producer side of a connection's send queues. `budget` bounds the channels.
pub struct SendQueue {
    senders: Vec<mpsc::UnboundedSender<QueuedMessage>>,
    budget: Arc<Semaphore>,
    cancellation: watch::Sender<()>,
}

/// The consumer side of a connection's send queues, indexed by [`Priority`].
pub struct Transmitter(Vec<mpsc::UnboundedReceiver<QueuedMessage>>);

pub fn create_send_queue() -> (SendQueue, Transmitter) {
    let (senders, receivers) = PRIORITIES.iter().map(|_| mpsc::unbounded_channel()).unzip();
    let budget = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
    (SendQueue { senders, budget, cancellation: watch::Sender::default() }, Transmitter(receivers))
}

impl SendQueue {
    /// Returns the size of the messages that the peer has not acknowledged.
    pub fn get_queued_bytes(&self) -> usize {
        MAX_QUEUED_BYTES - self.budget.available_permits()
    }

    pub fn cancel_messages(&self) {
        self.cancellation.send_replace(());
    }

    pub fn push(&self, priority: Priority, bytes: Bytes) -> Result<(), ConnectionFailure> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(ConnectionFailure::MessageTooLarge);
        }
        let permit = self.budget.clone().try_acquire_many_owned((bytes.len() + MESSAGE_OVERHEAD_BYTES) as u32);
        let message = QueuedMessage {
            bytes,
            cancellation: self.cancellation.subscribe(),
            _permit: permit.map_err(|_| ConnectionFailure::QueueFull)?,
        };
        // The receiver is gone only if the connection has ended.
        let _ = self.senders[priority as usize].send(message);
        Ok(())
    }
}

impl Transmitter {
    /// Transmits until the [`SendQueue`] is dropped and the peer has acknowledged every queued message.
    pub async fn transmit_messages(self, connection: &Connection) -> Result<(), ConnectionFailure> {
        let queues = PRIORITIES.into_iter().zip(self.0);
        future::try_join_all(queues.map(|(priority, queue)| transmit_queue(connection, priority, queue))).await?;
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

async fn transmit_message(
    connection: &Connection,
    priority: Priority,
    mut message: QueuedMessage,
) -> std::io::Result<()> {
    let _allowance = priority.is_burst().then(|| BurstAllowance::add(connection, message.bytes.len() as u64));
    let mut stream = write_stream(connection, priority, &message.bytes).await?;
    let acknowledgement = stream.stopped();
    if priority == Priority::Cancellable {
        tokio::select! {
            result = acknowledgement => drop(result?),
            // The reset fails only if the message is already delivered.
            Ok(()) = message.cancellation.changed() => drop(stream.reset(0_u8.into())),
        }
        return Ok(());
    }
    Ok(acknowledgement.await.map(drop)?)
}

async fn write_stream(connection: &Connection, priority: Priority, bytes: &Bytes) -> std::io::Result<SendStream> {
    let mut stream = connection.open_uni().await?;
    stream.set_priority(-(priority as i32))?;
    stream.write_all_chunks(&mut [bytes.clone(), Bytes::from_static(&TRAILER)]).await?;
    stream.finish()?;
    Ok(stream)
}

/// Returns the messages of `connection` in order of completion. `budget` limits the bytes of incomplete messages.
pub fn receive_messages(
    connection: &Connection,
    budget: &Semaphore,
) -> impl stream::Stream<Item = Result<(Bytes, Option<CostSample>), ConnectionFailure>> {
    let meter = Arc::new(Mutex::new(BurstMeter::for_streams()));
    stream::try_unfold(meter, move |meter| async move {
        Ok(Some((read_message(connection, connection.accept_uni().await?, budget, meter.clone()), meter)))
    })
    .try_buffer_unordered(MAX_STREAMS as usize)
    .try_filter_map(future::ok)
}

/// Returns `None` if the sender has cancelled the message.
async fn read_message(
    connection: &Connection,
    mut stream: RecvStream,
    budget: &Semaphore,
    meter: Arc<Mutex<BurstMeter>>,
) -> Result<Option<(Bytes, Option<CostSample>)>, ConnectionFailure> {
    let (mut message, min_round_trip) = (Vec::new(), connection.min_rtt());
    loop {
        // Unordered reads return each packet when it arrives, even behind a lost one.
        let chunk = match stream.read_chunk(MAX_MESSAGE_BYTES, false).await {
            Ok(Some(chunk)) => chunk,
            Ok(None) => break,
            Err(quinn::ReadError::Reset(_)) => {
                budget.add_permits(message.len());
                return Ok(None);
            }
            Err(error) => return Err(ConnectionFailure::Stream(error.into())),
        };
        let end_offset = chunk.offset + chunk.bytes.len() as u64;
        if end_offset > (MAX_MESSAGE_BYTES + TRAILER.len()) as u64 {
            return Err(ConnectionFailure::MessageTooLarge);
        }
        let added_bytes = (end_offset as usize).saturating_sub(message.len());
        meter.lock().record_chunk(Instant::now(), min_round_trip, message.is_empty(), added_bytes as u64);
        budget.try_acquire_many(added_bytes as u32).map_err(|_| ConnectionFailure::QueueFull)?.forget();
        message.resize(message.len() + added_bytes, 0);
        message[chunk.offset as usize..end_offset as usize].copy_from_slice(&chunk.bytes);
    }
    budget.add_permits(message.len());
    message.truncate(message.len().checked_sub(TRAILER.len()).ok_or(ConnectionFailure::InvalidTrailer)?);
    let cost_sample = meter.lock().finish_message(message.len() as u64);
    Ok(Some((message.into(), cost_sample)))
}
