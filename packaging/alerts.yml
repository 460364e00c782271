# Example Prometheus alerts. Give each scrape target a label `site`.
groups:
  - name: pallas
    rules:
      - alert: PallasSiteUnreachable
        expr: max by (site) (up{job="pallas"}) == 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "No server of {{ $labels.site }} answers. Its link or its server is down."}
      - alert: PallasNotSaving
        expr: max by (site) (pallas_state{state="serving"}) == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "No server of {{ $labels.site }} is saving work. Its status page names the cause."}
      - alert: PallasServerFault
        expr: pallas_fault == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is unfit to serve. Replace it."}
      - alert: PallasRestoreBlocked
        expr: pallas_restore_blocked_stripes > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The rebuild of {{ $labels.site }} waits for the devices named on its status page."}
      - alert: PallasCouldNotRebuild
        expr: pallas_rebuild_margin_devices < 0
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "A rebuild of {{ $labels.site }} would wait for absent devices. Run `pallas check`."}
      - alert: PallasLowMargin
        expr: pallas_rebuild_emptiest_hour_margin_devices < 2
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} needs more tablets on chargers."}
      - alert: PallasDeviceStorageLow
        expr: pallas_capacity_bytes < 3 * pallas_stored_bytes
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} needs more devices or higher storage caps."}
      - alert: PallasSealingStalled
        expr: pallas_saved_position offset 15m > pallas_sealed_position and ignoring (state) pallas_state{state="serving"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} has not sealed its writes for 15 minutes, so outboxes are growing."}
      - alert: PallasDrillFailed
        expr: pallas_drill_passed == 0
        labels: {severity: warning}
        annotations: {summary: "The last drill of {{ $labels.site }} did not pass. Run `pallas drill`."}
