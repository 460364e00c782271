//! `pallas serve`: running a site's server or spare.

use std::net::SocketAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use clap::Args;
use pallas_net::Credential;
use pallas_protocol::archive::ArchiveConfig;
use pallas_protocol::identity::Role;
use pallas_server::runtime::{ServerOptions, run_server};

use super::network_options::ServerNetworkArguments;
use crate::shutdown::wait_for_shutdown_signal;

pub const DEFAULT_HTTP_ADDRESS: &str = "127.0.0.1:7480";

#[derive(Args, Debug)]
pub struct ServeCommand {
    /// Server credential from `pallas credential issue`
    #[arg(long, value_name = "FILE")]
    credential: PathBuf,
    /// Directory for the server's data. The server fetches whatever it lacks from the devices
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// TCP address of the status interface
    #[arg(long, value_name = "ADDR", default_value = DEFAULT_HTTP_ADDRESS)]
    http: SocketAddr,
    #[command(flatten)]
    network: ServerNetworkArguments,
    /// Longest time from saving a write to sealing it [default: 1m]
    #[arg(long, value_name = "DURATION", help_heading = "Tuning")]
    seal_interval: Option<humantime::Duration>,
    /// A history size at which a full merge is due. It sets only the phase of the merge cycle
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    full_merge_at: Option<ByteSize>,
}

impl ServeCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let mut archive = ArchiveConfig::default();
        if let Some(interval) = self.seal_interval {
            archive.seal_interval = interval.into();
        }
        if let Some(size) = self.full_merge_at {
            archive.merge_policy.full_merge_at_bytes = size.as_u64();
        }
        let options = ServerOptions {
            credential: Credential::load(&self.credential, Role::Server)?,
            data_directory: self.data_dir,
            network: self.network.into(),
            http_address: self.http,
            archive,
        };
        tokio::runtime::Runtime::new()?.block_on(async { run_server(options, wait_for_shutdown_signal()?).await })
    }
}
