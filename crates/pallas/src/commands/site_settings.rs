//! `pallas site set`: the settings that a site stores on its devices.

use std::path::PathBuf;

use clap::Subcommand;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use pallas_server::admin::AdminClient;
use pallas_wire::status::archive::RestorePolicy;

#[derive(Subcommand, Debug)]
pub enum SiteSetting {
    /// Choose what a spare copies before it serves. `pallas check` predicts the time of each policy
    RestorePolicy {
        /// `full`, the default, copies everything first. `records` has the devices verify the attachments, and copies
        /// them while the site works; one whose holders leave before then answers `restoring` until they return.
        /// `on-demand` does the same with the records, and so serves within seconds, for about 9% more storage. The spare
        /// has then verified the history but not copied it: if most holders leave in the next minutes, reads and writes
        /// of the records that it lacks wait for them
        #[arg(value_parser = create_policy_parser(), ignore_case = true)]
        policy: RestorePolicy,
        /// Data directory of the serving server, which runs on this computer
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
    },
}

fn create_policy_parser() -> impl TypedValueParser<Value = RestorePolicy> {
    PossibleValuesParser::new(["full", "records", "on-demand"])
        .try_map(|name| name.to_lowercase().parse::<RestorePolicy>())
}

impl SiteSetting {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::RestorePolicy { policy, data_dir } = self;
        let mut server = AdminClient::connect(&data_dir)?;
        server.set_restore_policy(policy)?;
        println!("The site's restore policy is now `{policy}`.");
        let undigested_bytes = server.get_status()?.archive.undigested_bytes;
        if policy == RestorePolicy::OnDemand {
            println!(
                "The server rewrites the history for it in the background. `pallas check` says when it is in effect."
            );
        } else if policy == RestorePolicy::Records && undigested_bytes > 0 {
            println!(
                "A spare still copies {} of attachments first, until the server has computed their digests.",
                bytesize::ByteSize(undigested_bytes).display().si()
            );
        }
        Ok(())
    }
}
