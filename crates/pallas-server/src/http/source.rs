//! Collects the server's status for its pages, for its reports and for devices.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use pallas_net::{Credential, Endpoint};
use pallas_status::privacy::redact_status;
use pallas_status::report::{ReportContext, ReportId, SignedReport, SiteReport};
use pallas_status::server::{DEFAULT_DEVICE_ROWS, ServerOverview, ServerSnapshot};

use crate::copy::backup::schedule::BackupSchedule;
use crate::handle::{ServerHandle, ServerStopped};

/// However many devices ask, the event loop builds one snapshot for them in this time.
const SNAPSHOT_CACHE_DURATION: Duration = Duration::from_millis(500);

static PROCESS_ID: LazyLock<u64> = LazyLock::new(rand::random);
static REPORT_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone)]
pub(crate) struct StatusSource {
    pub handle: ServerHandle,
    pub endpoint: Endpoint,
    pub credential: Arc<Credential>,
    pub backup: BackupSchedule,
    /// Whether device names and presence are left out.
    pub is_redacted: bool,
}

impl StatusSource {
    pub async fn get_overview(&self) -> Result<ServerOverview, ServerStopped> {
        let (mut status, refusal) = (self.handle.get_status().await?, self.endpoint.get_statistics().last_refusal);
        if self.is_redacted {
            redact_status(&mut status);
        }
        Ok(ServerOverview::new(&self.credential.site().name, self.credential.name(), status, refusal)
            .with_backup(self.backup.get_status().await?))
    }

    pub async fn get_snapshot(&self, max_device_rows: usize) -> Result<ServerSnapshot, ServerStopped> {
        let lists = self.handle.call(|server, _| (server.list_holders(), server.list_stripe_margins()));
        let (devices, stripe_margins) = lists.await?;
        Ok(ServerSnapshot::new(
            self.get_overview().await?,
            devices,
            &stripe_margins,
            if self.is_redacted { 0 } else { max_device_rows },
        ))
    }

    pub async fn create_report(&self) -> Result<SignedReport, ServerStopped> {
        let id = ReportId { process_id: *PROCESS_ID, sequence: REPORT_COUNT.fetch_add(1, Ordering::Relaxed) };
        let overview = self.get_overview().await?;
        Ok(SignedReport::sign(
            SiteReport::new(&overview, SystemTime::now()),
            overview.backup.age_seconds,
            ReportContext::new(id, &overview.status, self.credential.peer().key),
            &self.credential,
        ))
    }

    /// Answers the queries of the devices' status pages until the server stops.
    pub async fn answer_device_queries(self) -> Result<(), ServerStopped> {
        let mut queries = self.endpoint.receive_status_queries();
        let (mut answer, mut expiry_time) = (Bytes::new(), Instant::now());
        while let Some(query) = queries.recv().await {
            if Instant::now() >= expiry_time {
                let snapshot = self.get_snapshot(DEFAULT_DEVICE_ROWS).await?;
                answer = serde_json::to_vec(&snapshot).expect("a snapshot has only string keys").into();
                expiry_time = Instant::now() + SNAPSHOT_CACHE_DURATION;
            }
            // The connection may have ended meanwhile.
            let _ = query.send(answer.clone());
        }
        Ok(())
    }
}
