//! Where an export reads: a running server, or a directory that no server is using.

use std::fs::File;
use std::path::Path;

use anyhow::Result;
use pallas_codec::entry::{LogEntry, WritePosition};
use pallas_net::Credential;
use pallas_server::admin::{AdminClient, AdminError, ExportSource};
use pallas_server::copy::backup::{EARLIER_STATES_WARNING, PARTIAL_TRANSFER_WARNING, lock_for_reading};
use pallas_server::copy::offsite::{BackupLocation, Bucket, download_backup};
use pallas_server::copy::{CopyGap, CopyReader, CopySnapshot};
use pallas_server::store::HistoryScan;
use pallas_wire::query::{ChangeFilter, Query, QueryAnswer};
use tempfile::TempDir;

/// Returns the next entries of a history, or none at its end.
type PageReader = Box<dyn FnMut(&mut Source) -> Result<Vec<LogEntry>>>;

pub enum Source {
    Server { client: AdminClient, source: ExportSource },
    Directory { reader: Box<CopyReader>, _lock: File, _download: Option<TempDir> },
}

impl Source {
    pub fn connect(data_directory: &Path) -> Result<Self> {
        let mut client = AdminClient::connect(data_directory).map_err(|error: AdminError| {
            anyhow::anyhow!("{error}; for a stopped server or a backup, pass --offline and --credential FILE")
        })?;
        Ok(Self::Server { source: client.begin_export()?, client })
    }

    pub fn open_copy(location: &BackupLocation, credential_path: &Path) -> Result<Self> {
        let (credential, mut _download) = (Credential::load_with_data_key(credential_path)?, None);
        let directory = match location {
            BackupLocation::Directory(directory) => directory,
            BackupLocation::Bucket(url) => {
                let directory = _download.insert(TempDir::with_prefix("pallas-download-")?).path();
                download_backup(&Bucket::open(url)?, &credential, directory, |_| false)?;
                directory
            }
        };
        let (keyring, _lock) = (credential.create_keyring()?, lock_for_reading(directory)?);
        let snapshot = CopySnapshot::read_directory(directory, Some(&keyring))?;
        if snapshot.is_partial_transfer {
            eprintln!("{PARTIAL_TRANSFER_WARNING}");
        }
        if snapshot.count_earlier_states() > 0 {
            eprintln!("{EARLIER_STATES_WARNING}");
        }
        let reader = CopyReader::open(&snapshot, directory, &keyring, &std::env::temp_dir())?;
        Ok(Self::Directory { reader: Box::new(reader), _lock, _download })
    }

    pub fn lacks_quorum(&self) -> bool {
        matches!(self, Self::Server { source: ExportSource::LocalCopy { .. }, .. })
    }

    pub fn list_gaps(&self) -> &[CopyGap] {
        match self {
            Self::Server { source: ExportSource::ServingServer, .. } => &[],
            Self::Server { source: ExportSource::LocalCopy { gaps }, .. } => gaps,
            Self::Directory { reader, .. } => &reader.gaps,
        }
    }

    pub fn scan_history(
        &mut self,
        filter: ChangeFilter,
        after: WritePosition,
        last_position: WritePosition,
    ) -> Result<PageReader> {
        if let Self::Server { client, .. } = self {
            client.scan_history(filter.clone(), after, last_position).map(drop)?;
        }
        let mut local_scan = HistoryScan::new(filter, after, last_position);
        Ok(Box::new(move |source| match source {
            Self::Server { client, .. } => Ok(client.read_history_page()?),
            Self::Directory { reader, .. } => Ok(local_scan.read_page(&reader.store)?),
        }))
    }

    pub fn run_query(&mut self, query: Query) -> Result<QueryAnswer> {
        match self {
            Self::Server { client, .. } => Ok(client.run_query(query)?),
            Self::Directory { reader, .. } => Ok(reader.store.run_query(&query, &[])?),
        }
    }
}
