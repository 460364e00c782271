//! `pallas serve`: running a site's server or spare.

use std::net::SocketAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use clap::Args;
use clap::builder::TypedValueParser;
use pallas_net::Credential;
use pallas_server::copy::offsite::{BackupLocation, BucketUrl, OffsiteOptions};
use pallas_server::runtime::{ServerOptions, run_server};
use pallas_server_core::archive::ArchiveConfig;
use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::identity::Role;

use super::network_options::ServerNetworkArguments;
use super::staff_card::CatalogueArguments;
use crate::configuration::ConfigurationArguments;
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
    /// Directory or URL of a backup, or a copy of a data directory. A rebuild or a forced recovery takes what it can from it
    #[arg(long, value_name = "DIR", value_parser = super::backup::create_location_parser())]
    seed_dir: Option<BackupLocation>,
    /// Keep a current backup in this directory, such as one on a USB disk. Its parent must exist
    #[arg(long, value_name = "DIR", value_parser = create_directory_parser())]
    backup_dir: Option<PathBuf>,
    /// Keep a current off-site backup at s3://BUCKET/PREFIX or file:///PATH. The AWS_* variables give the endpoint and keys
    #[arg(long, value_name = "URL")]
    backup_url: Option<BucketUrl>,
    /// Largest volume that --backup-url may transfer in one day of UTC [default: no limit]
    #[arg(long, value_name = "SIZE", requires = "backup_url")]
    backup_daily_budget: Option<ByteSize>,
    /// During a rebuild, serve records before attachments are copied or verified. Those may answer `restoring`
    #[arg(long)]
    defer_attachments: bool,
    /// TCP address of the status interface
    #[arg(long, value_name = "ADDR", default_value = DEFAULT_HTTP_ADDRESS)]
    http: SocketAddr,
    /// Show device names and presence to every HTTP client, and not only on this computer
    #[arg(long)]
    public_device_names: bool,
    #[command(flatten)]
    catalogues: CatalogueArguments,
    /// Send signed site reports to `pallas fleet collect` at this URL
    #[arg(long, value_name = "URL")]
    report_url: Option<reqwest::Url>,
    #[command(flatten)]
    configuration: ConfigurationArguments,
    #[command(flatten)]
    network: ServerNetworkArguments,
    /// Longest time from saving a write to sealing it [default: 1m]
    #[arg(long, value_name = "DURATION", help_heading = "Tuning")]
    seal_interval: Option<humantime::Duration>,
    /// Size of the unsealed writes that starts a seal early [default: 16MiB]
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    seal_size: Option<ByteSize>,
    /// Time between scheduled drills [default: 7days]
    #[arg(long, value_name = "DURATION", help_heading = "Tuning")]
    drill_interval: Option<humantime::Duration>,
    /// Largest number of voters [default: 51]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(7..=51), help_heading = "Tuning")]
    max_voters: Option<u8>,
    /// Largest number of devices that hold each new write [default: 12]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(7..=24), help_heading = "Tuning")]
    max_ensemble: Option<u8>,
    /// Resolution of the attendance statistics, which cover 168 slots [default: 1h]
    #[arg(long, value_name = "DURATION", help_heading = "Tuning")]
    presence_slot: Option<humantime::Duration>,
    /// Stored size above which a merge commits by key range, and the least size of each step [default: 64MiB]
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    merge_step_size: Option<bytesize::ByteSize>,
    /// Time that the restore policy on-demand must save, or a rebuild copies everything first [default: 5s]
    #[arg(long, value_name = "DURATION", help_heading = "Tuning")]
    min_on_demand_saving: Option<humantime::Duration>,
    /// Growth of the history between full merges, or time-ordered for none
    #[arg(long, value_name = "POLICY", default_value_t, help_heading = "Tuning")]
    merge_policy: MergePolicy,
}

impl ServeCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let mut archive = ArchiveConfig {
            merge_policy: self.merge_policy,
            defers_attachments: self.defer_attachments,
            ..ArchiveConfig::default()
        };
        if let Some(interval) = self.seal_interval {
            archive.seal_interval = interval.into();
        }
        archive.seal_raw_bytes = self.seal_size.map_or(archive.seal_raw_bytes, |size| size.0);
        archive.drill_interval = self.drill_interval.map(Into::into).or(archive.drill_interval);
        archive.max_voter_count = self.max_voters.map_or(archive.max_voter_count, usize::from);
        archive.max_ensemble_size = self.max_ensemble.map_or(archive.max_ensemble_size, usize::from);
        archive.presence_slot = self.presence_slot.map_or(archive.presence_slot, Into::into);
        archive.merge_step_bytes = self.merge_step_size.map_or(archive.merge_step_bytes, |size| size.0);
        archive.min_on_demand_saving = self.min_on_demand_saving.map_or(archive.min_on_demand_saving, Into::into);
        let options = ServerOptions {
            credential: Credential::load(&self.credential, Role::Server)?,
            data_directory: self.data_dir,
            seed: self.seed_dir,
            offsite: self
                .backup_url
                .map(|url| OffsiteOptions { url, daily_budget_bytes: self.backup_daily_budget.map(|size| size.0) }),
            backup_directory: self.backup_dir,
            network: self.network.into(),
            http_address: self.http,
            report_url: self.report_url,
            has_public_device_names: self.public_device_names,
            catalogues: self.catalogues.load_valid_messages(),
            archive,
        };
        tokio::runtime::Runtime::new()?.block_on(async { run_server(options, wait_for_shutdown_signal()?).await })
    }
}

fn create_directory_parser() -> impl TypedValueParser<Value = PathBuf> {
    super::backup::create_location_parser().try_map(|location| match location {
        BackupLocation::Directory(path) => Ok(path),
        BackupLocation::Bucket(_) => {
            Err("expected the path of a directory; an off-site backup belongs in --backup-url")
        }
    })
}
