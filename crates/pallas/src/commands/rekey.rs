//! `pallas site rekey`: replacing a site's data key (rule K1).

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use clap::{ArgGroup, Args};
use itertools::Itertools;
use pallas_codec::rekey::RekeyOrder;
use pallas_net::document::Document;
use pallas_net::fleet::FleetDirectory;
use pallas_server::admin::{AdminClient, AdminError};
use pallas_server_core::AdministrationError;
use pallas_status::keys::describe_key_problems;

#[derive(Args, Debug)]
#[command(group(ArgGroup::new("destination").required(true).multiple(true)))]
pub struct RekeyArguments {
    /// Sign with the fleet key in this directory
    #[arg(long, value_name = "DIR", requires = "site", required_unless_present = "apply")]
    fleet_dir: Option<PathBuf>,
    /// Site to sign for
    #[arg(long, value_name = "NAME", requires = "fleet_dir")]
    site: Option<String>,
    /// Apply an order that was written with --output
    #[arg(long, value_name = "FILE", conflicts_with_all = ["output", "fleet_dir"])]
    apply: Option<PathBuf>,
    /// Data directory of the site's running server
    #[arg(long, value_name = "DIR", group = "destination")]
    data_dir: Option<PathBuf>,
    /// Write the order to a file, to be sent to the site. It contains no secret in the clear
    #[arg(long, value_name = "FILE", group = "destination")]
    output: Option<PathBuf>,
}

impl RekeyArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let mut server = self.data_dir.as_deref().map(AdminClient::connect).transpose()?;
        let order = match self.fleet_dir.zip(self.site) {
            Some((path, site_name)) => {
                let fleet = FleetDirectory::open(&path)?;
                fleet.sign_rekey_order(&fleet.get_site(&site_name)?, None)?
            }
            None => RekeyOrder::read_from(&self.apply.context("pass --fleet-dir and --site, or --apply")?)?,
        };
        if let Some(path) = &self.output {
            order.write_new(path)?;
            println!("Wrote the rekey order to {}.", path.display());
        }
        print_recipients(&order);
        match &mut server {
            Some(server) => apply_order(server, order),
            None => {
                println!("It takes effect when the site runs `pallas site rekey --apply FILE --data-dir DIR`.");
                Ok(())
            }
        }
    }
}

pub fn print_recipients(order: &RekeyOrder) {
    let names = order.iter_recipients().map(|(_, name)| name).sorted().join(", ");
    let names = if names.is_empty() { "no credential yet" } else { &names };
    println!("The data key {} is for: {names}. Credentials that are issued from now on have it too.", order.key_id());
}

/// Succeeds once the key of `order`, or a later one, encrypts the site's writes.
pub fn apply_order(server: &mut AdminClient, order: RekeyOrder) -> anyhow::Result<()> {
    let keys = match server.apply_rekey_order(order) {
        Err(AdminError::Refused(ref error @ AdministrationError::OmittedRekeyOrders(ref orders))) => {
            let files = orders.iter().map(|order| format!("\n{}.order\n{}", order.key_id(), order.to_text()));
            bail!("{error}:{}", files.format(""))
        }
        result => result?,
    };
    ensure!(
        keys.pending_key.is_none(),
        "the site has stored the rekey order, but keeps its data key until it has format level 5; run `pallas site \
         upgrade`"
    );
    let key = keys.current_key.as_deref().unwrap_or_default();
    println!("New writes are encrypted under key {key}. The server rewrites the older history in the background.");
    describe_key_problems(&keys).iter().for_each(|finding| eprintln!("{finding}"));
    Ok(())
}
