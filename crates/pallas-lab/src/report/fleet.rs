//! Merges the reports of separately checked sites, the worst site first.

use std::fmt::{self, Display, Formatter};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::summary::{write_bottlenecks, write_rebuild_table};
use super::{FORMAT_VERSION, REPORT_FILE, RebuildReport};
use crate::files;
use crate::statistics::Percentiles;

#[derive(Serialize)]
pub struct FleetReport {
    version: u32,
    pub violations: Vec<SiteViolation>,
    rebuilds: Vec<RebuildReport>,
    /// Those of the site with the highest p99.
    time_to_saved_ms: Percentiles,
    read_ms: Percentiles,
    sites: Vec<SiteSummary>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct SiteViolation {
    #[serde(default)]
    site: String,
    /// `None` if the site has no report.
    promise: Option<serde_json::Value>,
    message: String,
}

/// The part of a site's report that the fleet's repeats.
#[derive(Default, Serialize, Deserialize)]
struct SiteSummary {
    site: String,
    violations: Vec<SiteViolation>,
    warnings: Vec<String>,
    rebuilds: Vec<RebuildReport>,
    time_to_saved_ms: Percentiles,
    read_ms: Percentiles,
    host: HostSummary,
}

#[derive(Default, Serialize, Deserialize)]
struct HostSummary {
    bottleneck_reasons: Vec<String>,
}

impl SiteSummary {
    /// A site whose report cannot be read was not checked, which counts as a violation.
    fn load(name: String, site_directory: &Path) -> Self {
        let mut summary =
            files::read_versioned_json(&site_directory.join(REPORT_FILE), FORMAT_VERSION).unwrap_or_else(|error| {
                let message = format!("the site was not checked: {error:#}");
                Self {
                    violations: vec![SiteViolation { site: String::new(), promise: None, message }],
                    ..Self::default()
                }
            });
        summary.violations.iter_mut().for_each(|violation| violation.site.clone_from(&name));
        Self { site: name, ..summary }
    }

    /// Returns the longest time to ready, or infinity if servers were started and none became ready.
    fn find_worst_ready_time(&self) -> f64 {
        let worst = self.rebuilds.iter().filter_map(|rebuild| rebuild.time_to_ready_s).reduce(f64::max);
        worst.unwrap_or(if self.rebuilds.is_empty() { 0.0 } else { f64::INFINITY })
    }
}

impl FleetReport {
    /// Reads the report of each site, given as its name and its output directory.
    pub fn merge_sites(sites: impl IntoIterator<Item = (String, PathBuf)>) -> Self {
        let mut sites: Vec<_> =
            sites.into_iter().map(|(name, directory)| SiteSummary::load(name, &directory)).collect();
        sites.sort_by(|left, right| {
            let by_violations = right.violations.len().cmp(&left.violations.len());
            by_violations.then(right.find_worst_ready_time().total_cmp(&left.find_worst_ready_time()))
        });
        Self {
            version: FORMAT_VERSION,
            violations: sites.iter().flat_map(|site| site.violations.clone()).collect(),
            rebuilds: sites.iter().flat_map(|site| site.rebuilds.clone()).collect(),
            time_to_saved_ms: find_worst_latency(sites.iter().map(|site| site.time_to_saved_ms)),
            read_ms: find_worst_latency(sites.iter().map(|site| site.read_ms)),
            sites,
        }
    }
}

fn find_worst_latency(latencies: impl Iterator<Item = Percentiles>) -> Percentiles {
    let get_p99 = |latency: &Percentiles| latency.p99.unwrap_or(f64::INFINITY);
    let sampled = latencies.filter(|latency| latency.count > 0);
    sampled.max_by(|left, right| get_p99(left).total_cmp(&get_p99(right))).unwrap_or_default()
}

impl Display for FleetReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_rebuild_table(formatter, &self.rebuilds)?;
        for SiteSummary { site, host, .. } in &self.sites {
            let reasons: Vec<_> = host.bottleneck_reasons.iter().map(|reason| format!("{site}: {reason}")).collect();
            write_bottlenecks(formatter, &reasons)?;
        }
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(formatter, "{}: {}", violation.site, violation.message))?;
        writeln!(formatter, "{} sites, {} violations", self.sites.len(), self.violations.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sites_are_ordered_worst_first_and_a_missing_report_is_a_violation() {
        let root = tempfile::tempdir().unwrap();
        for (name, time_to_ready_s) in [("fast", Some(1.0)), ("blocked", None), ("slow", Some(9.0))] {
            let rebuilds =
                vec![RebuildReport { time_to_ready_s, ..RebuildReport::default() }, RebuildReport::default()];
            let mut report = serde_json::to_value(SiteSummary { rebuilds, ..SiteSummary::default() }).unwrap();
            report["version"] = FORMAT_VERSION.into();
            files::create_directory(&root.path().join(name)).unwrap();
            files::write_json(&root.path().join(name).join(REPORT_FILE), &report).unwrap();
        }
        let sites = ["fast", "blocked", "slow", "missing"].map(|name| (name.to_owned(), root.path().join(name)));
        let report = FleetReport::merge_sites(sites);
        assert!(report.sites.iter().map(|summary| &summary.site).eq(["missing", "blocked", "slow", "fast"]));
        assert!(report.violations.iter().map(|violation| &violation.site).eq(["missing"]));
    }
}
