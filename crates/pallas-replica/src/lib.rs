//! Keeps a SQL database current with the off-site backups of any number of sites. docs/headquarters.md has the tables.
//!
//! Each site has a thread, which restores its bucket into a record store and copies that store's changes into SQL.

mod database;
mod site_log;
mod transfer;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use pallas_net::Credential;
use pallas_server::copy::offsite::{BucketUrl, OffsiteError};

use self::database::ConnectionPool;
pub use self::database::DatabaseUrl;
use self::site_log::SiteLog;
use self::transfer::SiteTables;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(20);

pub struct SiteSource {
    pub url: BucketUrl,
    pub credential: Credential,
}

pub struct Follower {
    pool: ConnectionPool,
    sites: Vec<(String, SiteLog)>,
}

impl Follower {
    /// Creates the tables. The record stores in `cache_directory` are encrypted, and deleting them costs only time.
    pub fn open(sources: Vec<SiteSource>, database: DatabaseUrl, cache_directory: &Path) -> Result<Self> {
        let duplicate = sources.iter().map(|source| &source.credential.site().name).duplicates().next();
        ensure!(
            duplicate.is_none(),
            "several credentials are for a site named {:?}",
            duplicate.unwrap_or(&String::new())
        );
        let caches = Arc::default();
        let open_site = |SiteSource { url, credential }| {
            let site = credential.site();
            let directory: PathBuf = cache_directory.join(site.id.to_string());
            Ok((site.name.clone(), SiteLog::open(&url, &credential, &directory, Arc::clone(&caches))?))
        };
        let sites = sources.into_iter().map(open_site).collect::<Result<_>>()?;
        Ok(Self { pool: ConnectionPool::open(database)?, sites })
    }

    /// Brings every site up to what its bucket has now. Fails if one is left behind, after the others have finished.
    pub fn update_once(&mut self) -> Result<()> {
        let errors = Vec::from_iter(
            self.map_sites(|pool, name, log| update_site(pool, name, log, true).err()).into_iter().flatten(),
        );
        ensure!(errors.is_empty(), "{}", errors.iter().map(|error| format!("{error:#}")).join("\n"));
        Ok(())
    }

    /// Repeats every failed step, and returns only if no site's bucket accepts the first request.
    pub fn follow(&mut self) -> Result<std::convert::Infallible> {
        let mut refusals = self.map_sites(|_, name, log| {
            // An I/O error of a directory is how the outage of a network file system shows.
            let is_lasting = |error: &OffsiteError| {
                !matches!(
                    error,
                    OffsiteError::Unreachable { .. } | OffsiteError::Refused { url: BucketUrl::File(_), .. }
                )
            };
            log.refresh_catalog()
                .err()
                .filter(is_lasting)
                .map(|error| anyhow::Error::new(error).context(format!("site {name}")))
        });
        if refusals.iter().all(Option::is_some) {
            return Err(refusals.pop().flatten().context("no site is given")?);
        }
        self.map_sites(follow_site).pop().context("no site is given")
    }

    fn map_sites<T: Send>(&mut self, work: impl Fn(&ConnectionPool, &str, &mut SiteLog) -> T + Sync) -> Vec<T> {
        let (pool, work) = (&self.pool, &work);
        std::thread::scope(|scope| {
            let threads =
                Vec::from_iter(self.sites.iter_mut().map(|(name, log)| scope.spawn(move || work(pool, name, log))));
            threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect()
        })
    }
}

fn follow_site(pool: &ConnectionPool, name: &str, log: &mut SiteLog) -> std::convert::Infallible {
    let mut delay = POLL_INTERVAL;
    loop {
        let result = update_site(pool, name, log, false);
        if let (Err(error), POLL_INTERVAL) = (&result, delay) {
            tracing::warn!("{error:#}; retrying");
        }
        std::thread::sleep(if result.is_ok() { POLL_INTERVAL } else { delay });
        delay = if result.is_ok() { POLL_INTERVAL } else { (2 * delay).min(MAX_RETRY_DELAY) };
    }
}

/// With `requires_end`, it fails if the bucket knows of saved writes that it does not have yet.
fn update_site(pool: &ConnectionPool, name: &str, log: &mut SiteLog, requires_end: bool) -> Result<()> {
    let mut run_update = || {
        let tables = SiteTables::open(pool, name)?;
        let mut copy_steps = || loop {
            let has_more = log.advance()?;
            tables.copy_log(log)?;
            if !has_more {
                return if requires_end { log.require_saved_writes() } else { Ok(()) };
            }
        };
        let result = copy_steps();
        let recorded = tables.record_result(log, result.as_ref().err());
        result.and(recorded)
    };
    run_update().with_context(|| format!("site {name}"))
}
