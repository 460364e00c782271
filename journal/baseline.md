# The baseline

Commit `7f4893d4e0dbac1773c4529eb8fd940e27274470`, tagged `baseline`, is the first on which the reference scenario ran at full
size without a violation: 600 device processes, and 10,955,801 preloaded writes of 20 GB.

    pallas lab run scenarios/reference.toml --output out --seed 1

It ran once, on an 8-core AMD EPYC virtual machine that was not the bottleneck. The preload took 288 s and the whole run
15 minutes, with peaks of 7.2 GB of memory and 23.3 GB of disk. **Time to ready was 331.3 s.**

The expectation was about 12 minutes, for zstd in log order. This commit already sorts each segment by record before it
applies zstd -3, because the record store needs that order, so it stores 1.9 GB instead of about 4 GB. Comparisons with
the baseline therefore understate the gain over a plain log by a factor of two.

The same commit returned 86,521 synthetic FHIR records equal after a rebuild.

## Report

Without the per-second and per-phase tables:

```json
{
 "violations": [],
 "warnings": [],
 "rebuilds": [{"site": "site", "server": "spare", "start_s": 120.001797365, "time_to_elected_s": 0.549460353, "time_to_serving_s": 328.402952003, "time_to_devices_saved_s": 329.758652583, "time_to_keys_read_s": 331.29632301, "time_to_ready_s": 331.296324232, "time_to_drain_s": 49.458881347, "stored_bytes": 1888548519, "link_bytes": 2062583895, "server_peak_rss_bytes": 1571774464}, {"site": "site", "server": "primary", "start_s": 480.001223989, "time_to_elected_s": null, "time_to_serving_s": null, "time_to_devices_saved_s": null, "time_to_keys_read_s": null, "time_to_ready_s": null, "time_to_drain_s": null, "stored_bytes": 1888548519, "link_bytes": null, "server_peak_rss_bytes": 49631232}],
 "time_to_saved_ms": {"p50": 75.775, "p99": 235.903, "max": 390070.271, "count": 14330, "unfinished": 0},
 "read_ms": {"p50": 75.199, "p99": 243.455, "max": null, "count": 17992, "unfinished": 21},
 "max_device_storage_bytes": 54238304,
 "max_device_upload_bytes": 10097461,
 "link": {"uplink_bytes": 2142765157, "downlink_bytes": 478367654, "packets": 2662712, "lost_packets": 53584, "overflow_packets": 2940, "airtime_s": 419.38124976462416}
}
```
