//! Site reports at headquarters: receiving them over HTTP, and reading them from files.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use pallas_codec::signing::PublicKey;
use pallas_net::document::Document;
use pallas_net::files;
use pallas_net::fleet::FleetDirectory;
use pallas_status::report::{SignedReport, VerifiedReport};
use pallas_status::selection::find_revoked_reports;

use crate::shutdown::wait_for_shutdown_signal;

/// A report has about 500 bytes, and 11 for each revoked key.
const MAX_REPORT_BYTES: usize = 256 << 10;
/// The collector recognizes a replay for this many of a server's processes.
const MAX_FILES_PER_SERVER: usize = 8;

/// Reads the reports in `paths`. A file that is no valid report of this fleet is skipped with a warning.
pub fn read_reports(fleet: &FleetDirectory, paths: &[PathBuf]) -> anyhow::Result<Vec<VerifiedReport>> {
    let read_valid_report = |path: &Path| {
        let verified = read_report(path, fleet.signing_key().public_key())?;
        ensure!(!fleet.is_revoked(verified.server.key), "server {:?} is revoked", verified.server.name);
        Ok(verified)
    };
    let (mut reports, mut report_paths) = (Vec::new(), Vec::new());
    for path in paths {
        for file in if path.is_file() { vec![path.clone()] } else { files::list_directory(path)? } {
            match read_valid_report(&file) {
                Ok(verified) => {
                    reports.push(verified);
                    report_paths.push(file);
                }
                Err(error) => eprintln!("warning: skipped {}: {error}", file.display()),
            }
        }
    }
    let mut verdicts = find_revoked_reports(&reports).into_iter().zip(report_paths);
    reports.retain(|VerifiedReport { server, .. }| {
        let (is_revoked, path) = verdicts.next().expect("each report has a verdict");
        if is_revoked {
            eprintln!("warning: skipped {}: server {:?} is revoked at its site", path.display(), server.name);
        }
        !is_revoked
    });
    Ok(reports)
}

fn read_report(path: &Path, fleet_key: PublicKey) -> anyhow::Result<VerifiedReport> {
    let signed = SignedReport::read_from(path)?;
    Ok(signed.verify(fleet_key, path.metadata()?.modified()?.min(SystemTime::now()))?)
}

/// Stores the newest report of each server process in `directory`, until a shutdown signal. The single thread serializes the updates.
#[tokio::main(flavor = "current_thread")]
pub async fn run_collector(fleet_key: PublicKey, directory: PathBuf, address: SocketAddr) -> anyhow::Result<()> {
    files::create_private_directory(&directory)?;
    let listener = tokio::net::TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on TCP address {address}; choose another with --listen"))?;
    tracing::info!(%address, "collecting site reports");
    let receive_report = move |text: String| std::future::ready(store_report(fleet_key, &directory, &text));
    let router =
        Router::new().route("/", axum::routing::post(receive_report)).layer(DefaultBodyLimit::max(MAX_REPORT_BYTES));
    Ok(axum::serve(listener, router).with_graceful_shutdown(wait_for_shutdown_signal()?).await?)
}

fn store_report(fleet_key: PublicKey, directory: &Path, text: &str) -> Result<StatusCode, (StatusCode, String)> {
    let mut signed = SignedReport::from_text(text).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let now = SystemTime::now();
    signed.collection_time = Some(now);
    let verified = signed.clone().verify(fleet_key, now).map_err(|error| (StatusCode::FORBIDDEN, error.to_string()))?;
    // A server and its spare may have one credential.
    let key = verified.server.key;
    let path = directory.join(match verified.get_process_id() {
        Some(process_id) => format!("{key}-{process_id:016x}.report"),
        None if verified.is_from_leader() => format!("{key}.report"),
        None => format!("{key}-spare.report"),
    });
    let stored = read_report(&path, fleet_key).ok();
    // A replayed report must not replace a newer one.
    if stored.as_ref().is_none_or(|stored| verified.replaces(stored)) {
        signed.write_to(&path).map_err(|error| {
            tracing::error!(%error, "cannot store a report");
            (StatusCode::INTERNAL_SERVER_ERROR, "the collector cannot write to its disk".to_owned())
        })?;
    }
    if stored.is_none()
        && let Err(error) = remove_oldest_reports(fleet_key, directory, key)
    {
        tracing::warn!(%error, "cannot delete the reports of earlier processes");
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Keeps the newest reports of the server with `key`, and that of its last epoch.
fn remove_oldest_reports(fleet_key: PublicKey, directory: &Path, key: PublicKey) -> anyhow::Result<()> {
    let prefix = key.to_string();
    let mut paths = files::list_directory(directory)?;
    paths.retain(|path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(&prefix)));
    let mut stored = Vec::from_iter(paths.iter().filter_map(|path| Some((read_report(path, fleet_key).ok()?, path))));
    let leaders = stored.iter().filter(|(verified, _)| verified.is_from_leader());
    let last_leader_path = leaders.max_by_key(|(verified, _)| verified.report.epoch).map(|&(_, path)| path);
    stored.sort_by_key(|(verified, path)| Reverse((Some(*path) == last_leader_path, verified.arrival_time)));
    Ok(stored.iter().skip(MAX_FILES_PER_SERVER).try_for_each(|(_, path)| files::remove_file_if_present(path))?)
}

#[cfg(test)]
mod tests {
    use pallas_status::report::{ReportContext, ReportId, SiteReport};
    use pallas_status::server::ServerOverview;
    use pallas_wire::identity::{Access, Role};
    use pallas_wire::status::{ServerState, ServerStatus};

    use super::*;

    #[test]
    fn the_collector_ignores_replays_and_keeps_the_server_beside_a_restarting_spare_with_its_credential() {
        let [fleet_directory, directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let fleet = FleetDirectory::create(fleet_directory.path()).unwrap();
        let fleet_key = fleet.create_site("north").unwrap().fleet_key;
        let credential = fleet.issue_credential("north", Role::Server, "server", Access::default()).unwrap();
        let send_report = |state, process_id, sequence| {
            let status = ServerStatus { state, ..ServerStatus::default() };
            let context = ReportContext::new(ReportId { process_id, sequence }, &status, credential.peer().key);
            let report = SiteReport::new(&ServerOverview::new("", "", status, None), SystemTime::now());
            let text = SignedReport::sign(report, None, context, &credential).to_text();
            store_report(fleet_key, directory.path(), &text).unwrap();
            read_reports(&fleet, &[directory.path().to_owned()]).unwrap()
        };
        let arrival_time = send_report(ServerState::Serving, 0, 5)[0].arrival_time;

        (1..20).for_each(|process_id| _ = send_report(ServerState::Standby, process_id, 0));
        send_report(ServerState::Electing, 0, 4);
        let reports = send_report(ServerState::Serving, 0, 5);

        assert_eq!((reports[0].report.state, reports[0].arrival_time), (ServerState::Serving, arrival_time));
        assert_eq!(reports.len(), MAX_FILES_PER_SERVER);
    }
}
