//! The server's end of an admin connection, which a stalled client cannot use to block live writes.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use crate::handle::ServerHandle;

/// How long a client with an open bulk load may neither send nor receive before the server checks for waiting writes.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct ClientConnection<'a> {
    pub stream: &'a UnixStream,
    pub server: ServerHandle,
    pub runtime: tokio::runtime::Handle,
}

impl ClientConnection<'_> {
    pub fn set_timeouts(&self, has_bulk_load: bool) -> io::Result<()> {
        self.stream.set_read_timeout(has_bulk_load.then_some(STALL_TIMEOUT))?;
        self.stream.set_write_timeout(has_bulk_load.then_some(STALL_TIMEOUT))
    }

    /// Repeats `operation` after each timeout, unless a device's write is waiting.
    fn retry_operation(&self, mut operation: impl FnMut(&UnixStream) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match operation(self.stream) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let status = self.runtime.block_on(self.server.get_status()).map_err(io::Error::other)?;
                    if status.write_stall_seconds.is_some() {
                        tracing::warn!("ending an import that was silent for {STALL_TIMEOUT:?} while writes wait");
                        return Err(error);
                    }
                }
                result => return result,
            }
        }
    }
}

impl Read for &ClientConnection<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.retry_operation(|mut stream| stream.read(buffer))
    }
}

impl Write for &ClientConnection<'_> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.retry_operation(|mut stream| stream.write(buffer))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
