//! `pallas device`: running a device and its HTTP API.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytesize::ByteSize;
use clap::Args;
use pallas_codec::hash::Hash;
use pallas_device::{Credential, DataKey, Device, DeviceOptions};
use tokio::net::TcpListener;

use super::network_options::DeviceNetworkArguments;
use super::staff_card::CatalogueArguments;
use crate::device_api::{self, AccessArguments};
use crate::shutdown::wait_for_shutdown_signal;

const MIN_KEY_FILE_BYTES: usize = 32;

#[derive(Args, Debug)]
pub struct DeviceArguments {
    /// Device credential from `pallas credential issue`, or invitation from `pallas invite`
    #[arg(long, value_name = "FILE")]
    credential: PathBuf,
    /// Directory for the device's outbox, cache and fragments
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Limit on the size of the data directory
    #[arg(long, value_name = "SIZE", default_value = "128MB")]
    storage_cap: ByteSize,
    /// TCP address of the HTTP API
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7481")]
    http: SocketAddr,
    /// File or pipe with a secret of at least 32 bytes, without which the outbox and cache cannot be read
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    network: DeviceNetworkArguments,
    #[command(flatten)]
    access: AccessArguments,
    #[command(flatten)]
    catalogues: CatalogueArguments,
}

impl DeviceArguments {
    pub fn run(self) -> anyhow::Result<()> {
        limit_allocator_retention();
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(self.run_device())
    }

    async fn run_device(self) -> anyhow::Result<()> {
        let shutdown_signal = wait_for_shutdown_signal()?;
        let options = DeviceOptions {
            credential: Credential::load_any_role(&self.credential)?,
            data_directory: self.data_dir.clone(),
            storage_cap_bytes: self.storage_cap.as_u64(),
            encryption_key: self.key_file.as_deref().map(read_key_file).transpose()?,
            network: self.network.into(),
        };
        let device = Device::open(options).await?;
        let router = device_api::create_router(device.clone(), &self.data_dir, self.access)?;
        let router = router.layer(axum::Extension(self.catalogues.load_valid_messages()));
        let listener = TcpListener::bind(self.http)
            .await
            .with_context(|| format!("cannot listen on TCP address {}; choose another with --http", self.http))?;
        pallas_net::DataDirectory::record_http_address(&self.data_dir, listener.local_addr()?);
        tracing::info!(address = %listener.local_addr()?, "the HTTP API is listening");
        tokio::select! {
            result = device_api::serve_requests(listener, router) => result?,
            () = shutdown_signal => {}
        }
        device.close().await;
        Ok(())
    }
}

/// After one large write, glibc raises its thresholds and keeps tens of megabytes of freed memory. Setting them stops that.
#[allow(unsafe_code)]
fn limit_allocator_retention() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for parameter in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        // SAFETY: `mallopt` takes only integers, and no other thread exists yet.
        unsafe { libc::mallopt(parameter, 128 << 10) };
    }
}

fn read_key_file(path: &Path) -> anyhow::Result<DataKey> {
    let secret = std::fs::read(path).with_context(|| format!("cannot read the key file {}", path.display()))?;
    anyhow::ensure!(
        secret.len() >= MIN_KEY_FILE_BYTES,
        "the key file {} has {} bytes; supply at least {MIN_KEY_FILE_BYTES} random bytes",
        path.display(),
        secret.len()
    );
    Ok(DataKey(Hash::compute(secret.trim_ascii_end()).0))
}
