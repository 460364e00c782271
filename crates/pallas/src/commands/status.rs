//! `pallas status`: the status of a running server or device.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use pallas_net::{DataDirectory, files};
use pallas_status::finding::{Finding, Label};
use pallas_status::language::Language;
use pallas_status::server::ServerOverview;
use reqwest::{Client, StatusCode};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::serve::DEFAULT_HTTP_ADDRESS;
use super::staff_card::LanguageArguments;
use crate::device_api::TOKEN_FILE;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Args, Debug)]
pub struct StatusArguments {
    /// Data directory of a server or device that runs on this computer
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Host and port of a server's status interface [default: 127.0.0.1:7480]
    #[arg(long, value_name = "ADDR")]
    http: Option<String>,
    /// Also write the server's signed report, for `pallas fleet status`
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    language: LanguageArguments,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum NodeStatus {
    Server(Box<ServerOverview>),
    Device {
        #[serde(flatten)]
        status: Box<pallas_device::Status>,
        findings: Vec<Finding>,
    },
}

impl StatusArguments {
    #[tokio::main(flavor = "current_thread")]
    pub async fn run(self) -> anyhow::Result<()> {
        let language = &self.language.load_language()?;
        let body = self.fetch_body("/v1/status").await?;
        if let Some(path) = &self.report {
            let report = self.fetch_body("/v1/report").await.context("only a server writes a --report")?;
            files::replace_file(path, report.as_bytes())?;
        }
        let mut document: Map<String, Value> = serde_json::from_str(&body)?;
        if document.contains_key("device") {
            document.insert("findings".to_owned(), self.fetch_body("/v1/status/findings").await?.parse()?);
        }
        if self.json {
            println!("{:#}", Value::Object(document));
            return Ok(());
        }
        match serde_json::from_value(document.into())
            .ok()
            .context("the status is from another version of pallas; use --json")?
        {
            NodeStatus::Server(overview) => {
                let (findings, figures) = (overview.list_coded_findings(), overview.list_figures(language));
                print_status(
                    language,
                    Label::ServerTitle { site: overview.site, name: overview.name },
                    findings,
                    figures,
                );
            }
            NodeStatus::Device { status, findings } => {
                let figures = pallas_device::list_figures(&status, language);
                print_status(
                    language,
                    Label::DeviceTitle { site: status.site.to_string(), name: status.device.to_string() },
                    findings,
                    figures,
                );
            }
        }
        Ok(())
    }

    fn resolve_address(&self) -> anyhow::Result<String> {
        Ok(match (&self.http, &self.data_dir) {
            (Some(address), _) => address.trim_start_matches("http://").trim_end_matches('/').to_owned(),
            (None, Some(directory)) => DataDirectory::read_http_address(directory)
                .context("check --data-dir, and run this command as the user of `pallas serve` or `pallas device`")?,
            (None, None) => DEFAULT_HTTP_ADDRESS.to_owned(),
        })
    }

    async fn fetch_body(&self, path: &str) -> anyhow::Result<String> {
        let address = self.resolve_address()?;
        let mut request =
            Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?.get(format!("http://{address}{path}"));
        if let Some(Ok(token)) = self.data_dir.as_ref().map(|directory| fs::read_to_string(directory.join(TOKEN_FILE)))
        {
            request = request.bearer_auth(token.trim());
        }
        let response = request.send().await.ok().with_context(|| {
            format!("no server or device answers at {address}; start it, or pass its --data-dir or --http address")
        })?;
        ensure!(response.status() != StatusCode::UNAUTHORIZED, "{address} is a device; pass its --data-dir");
        ensure!(response.status() != StatusCode::SERVICE_UNAVAILABLE, "{address} answers:\n{}", response.text().await?);
        Ok(response.error_for_status()?.text().await?)
    }
}

fn print_status(language: &Language, title: Label, findings: Vec<Finding>, figures: Vec<(Label, String)>) {
    println!("{}", language.format_text(title));
    findings.into_iter().for_each(|finding| println!("\n{}", finding.translate(language)));
    println!();
    figures.iter().for_each(|(label, value)| println!("{:18} {value}", language.format_text(label)));
}
