//! Site reports at headquarters: receiving them over HTTP, and reading them from files.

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

use crate::shutdown::wait_for_shutdown_signal;

/// A report has about 500 bytes.
const MAX_REPORT_BYTES: usize = 16 << 10;

/// Reads the reports in `paths`. A file that is no valid report of this fleet is skipped with a warning.
pub fn read_reports(fleet: &FleetDirectory, paths: &[PathBuf]) -> anyhow::Result<Vec<VerifiedReport>> {
    let read_valid_report = |path: &Path| {
        let verified = read_report(path, fleet.signing_key().public_key())?;
        ensure!(!fleet.is_revoked(verified.server.key), "server {:?} is revoked", verified.server.name);
        Ok(verified)
    };
    let mut reports = Vec::new();
    for path in paths {
        for file in if path.is_file() { vec![path.clone()] } else { files::list_directory(path)? } {
            match read_valid_report(&file) {
                Ok(verified) => reports.push(verified),
                Err(error) => eprintln!("warning: skipped {}: {error}", file.display()),
            }
        }
    }
    Ok(reports)
}

fn read_report(path: &Path, fleet_key: PublicKey) -> anyhow::Result<VerifiedReport> {
    let verified = SignedReport::read_from(path)?.verify(fleet_key)?;
    Ok(verified.with_arrival_time(path.metadata()?.modified()?, SystemTime::now()))
}

/// Stores each server's newest report in `directory`, until a shutdown signal. The single thread serializes the updates.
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
    let signed = SignedReport::from_text(text).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    let verified = signed.clone().verify(fleet_key).map_err(|error| (StatusCode::FORBIDDEN, error.to_string()))?;
    let verified = verified.with_arrival_time(SystemTime::now(), SystemTime::now());
    let path = directory.join(format!("{}.report", verified.server.key));
    // A replayed report must not replace a newer one.
    if !read_report(&path, fleet_key).is_ok_and(|stored| !verified.replaces(&stored)) {
        signed.write_to(&path).map_err(|error| {
            tracing::error!(%error, "cannot store a report");
            (StatusCode::INTERNAL_SERVER_ERROR, "the collector cannot write to its disk".to_owned())
        })?;
    }
    Ok(StatusCode::NO_CONTENT)
}
