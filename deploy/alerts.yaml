# Example Prometheus alert rules. They expect the scrape job to be named "gonogo".
groups:
  - name: gonogo
    rules:
      - alert: GonogoSplit
        expr: increase(gonogo_splits_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A group split. Compare the equipment with "gonogo inspect ID"; the log has the ID.
      - alert: GonogoMissedExecution
        expr: increase(gonogo_missed_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A member saved GO and did not execute. The log names the decision and the member.
      - alert: GonogoOutcomeUnsaved
        expr: increase(gonogo_unsaved_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: A deadline passed with the outcome not on disk, so this station did not execute.
      - alert: GonogoUncertain
        expr: increase(gonogo_uncertain_total[15m]) > 0 and gonogo_unresolved_decisions > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A decision may have split, and the members have not yet compared outcomes.
      - alert: GonogoDown
        expr: up{job="gonogo"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The station does not answer scrapes.
      - alert: GonogoNotReady
        expr: gonogo_ready == 0 and gonogo_draining == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The station refuses decisions. "gonogo status" gives the reason.
      - alert: GonogoBusy
        expr: rate(gonogo_busy_total[5m]) > 0.01 * (rate(gonogo_opened_total[5m]) + rate(gonogo_busy_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: More than 1% of requests are refused for lack of link capacity.
      - alert: GonogoClockOffset
        expr: abs(gonogo_clock_offset_seconds) > 0.2
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The clock is off by more than half of the default max_clock_error.
      - alert: GonogoKernelDrops
        expr: increase(gonogo_udp_kernel_drops_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The kernel dropped datagrams at the socket. Check CPU load and net.core.rmem_max.
      - alert: GonogoSlowSync
        expr: histogram_quantile(0.99, rate(gonogo_sync_duration_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Syncs take more than 50 ms at p99, and every level of a group waits for them.
      - alert: GonogoDiskFaulty
        expr: gonogo_disk_faulty == 1 or gonogo_sync_in_progress_seconds > 2
        labels: {severity: critical}
        annotations:
          summary: Disk writes fail or are stalled. Decisions with this station end in NO-GO.
      - alert: GonogoReloadFailed
        expr: gonogo_last_reload_successful == 0
        labels: {severity: warning}
        annotations:
          summary: The last reload refused a file. Run "gonogo node check".
      - alert: GonogoPeerMismatch
        expr: increase(gonogo_specs_rejected_total[15m]) > 0 or increase(gonogo_datagrams_unknown_version_total[15m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A peer has another fleet file or wire version.
