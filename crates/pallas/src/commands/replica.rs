//! `pallas replica`: keeping a SQL database current with the off-site backups of sites.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use pallas_codec::hash::Hash;
use pallas_net::Credential;
use pallas_replica::{DatabaseUrl, Follower, SiteSource};
use pallas_server::copy::offsite::BackupLocation;

const SITE_PLACEHOLDER: &str = "{site}";

#[derive(Subcommand)]
pub enum ReplicaCommand {
    /// Keep the records and the change history of sites in SQLite or PostgreSQL
    Follow(FollowArguments),
}

#[derive(Args)]
pub struct FollowArguments {
    /// The `backup_url` of a site. Give one for each credential, or a single one in which {site} stands for the site's name
    #[arg(long = "from", value_name = "URL", required = true)]
    urls: Vec<String>,
    /// Replica credential from `pallas credential issue`. Give one for each site
    #[arg(long = "credential", value_name = "FILE", required = true, num_args = 1..)]
    credentials: Vec<PathBuf>,
    /// sqlite://PATH, or postgres://USER@HOST/NAME with the password in PGPASSWORD
    #[arg(long, value_name = "URL")]
    database: String,
    /// Directory for encrypted working copies, each as large as a server's `records/` [default: in ~/.cache/pallas]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    /// Exit once the database has what the buckets have now
    #[arg(long)]
    once: bool,
}

impl ReplicaCommand {
    pub fn run(self) -> Result<()> {
        let Self::Follow(arguments) = self;
        let database: DatabaseUrl = arguments.database.parse()?;
        let cache_directory = match &arguments.cache_dir {
            Some(directory) => directory.clone(),
            None => get_default_cache_directory(&database)?,
        };
        let mut follower = Follower::open(arguments.list_sources()?, database, &cache_directory)?;
        if arguments.once { follower.update_once() } else { match follower.follow()? {} }
    }
}

impl FollowArguments {
    fn list_sources(&self) -> Result<Vec<SiteSource>> {
        ensure!(
            self.urls.len() == self.credentials.len()
                || matches!(&self.urls[..], [url] if url.contains(SITE_PLACEHOLDER)),
            "expected one --from for each --credential, or a single one with {SITE_PLACEHOLDER}"
        );
        let create_source = |(path, text): (&PathBuf, &String)| {
            let credential = Credential::load_with_data_key(path)?;
            let text = text.replace(SITE_PLACEHOLDER, &credential.site().name);
            match BackupLocation::try_from(PathBuf::from(text)) {
                Ok(BackupLocation::Bucket(url)) => Ok(SiteSource { url, credential }),
                Ok(BackupLocation::Directory(path)) => {
                    bail!("{} is no off-site backup; --from takes the URL that `backup_url` names", path.display())
                }
                Err(message) => bail!("--from is invalid: {message}"),
            }
        };
        self.credentials.iter().zip(self.urls.iter().cycle()).map(create_source).collect()
    }
}

/// The followers of different databases get different directories.
fn get_default_cache_directory(database: &DatabaseUrl) -> Result<PathBuf> {
    let root =
        std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(".cache")));
    // This form has no password.
    let id = Hash::compute(format!("{database:?}").as_bytes());
    Ok(root.context("there is no home directory; pass --cache-dir")?.join("pallas").join(format!("replica-{id:?}")))
}
