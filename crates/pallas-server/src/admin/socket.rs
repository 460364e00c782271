//! Binds and connects the admin socket of a data directory.

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use pallas_net::files::remove_file_if_present;

const SOCKET_NAME: &str = "admin.socket";

/// Replaces the socket of an earlier process. The caller must hold the directory's lock.
pub(super) fn bind_socket(directory: &Path) -> io::Result<UnixListener> {
    remove_file_if_present(&directory.join(SOCKET_NAME))?;
    with_socket_path(directory, UnixListener::bind)
}

pub(super) fn connect_socket(directory: &Path) -> io::Result<UnixStream> {
    with_socket_path(directory, UnixStream::connect)
}

/// A socket's path is limited to 107 bytes. On Linux, a path through the directory's descriptor is always shorter.
fn with_socket_path<T>(directory: &Path, operation: impl FnOnce(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let descriptor = std::fs::File::open(directory)?;
    let descriptor_path = PathBuf::from(format!("/proc/self/fd/{}", descriptor.as_raw_fd()));
    operation(if cfg!(target_os = "linux") { &descriptor_path } else { directory }.join(SOCKET_NAME))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn replaces_a_stale_socket_under_a_long_path() {
        let directory = tempfile::Builder::new().prefix(&"d".repeat(150)).tempdir().unwrap();
        drop(bind_socket(directory.path()).unwrap());
        let _listener = bind_socket(directory.path()).unwrap();
        assert!(connect_socket(directory.path()).is_ok());
    }
}
