# Prometheus alert rules; docs/operating/alarms.md says what to do for each. The scrape job must be named "gonogo".
# Test them with: promtool test rules alerts_test.yaml
groups:
  - name: gonogo
    rules:
      # last_over_time keeps an alarm on while the station that reported it is down.
      - alert: GonogoSwitchingFailed
        expr: last_over_time(gonogo_open_alarms{alarm="failed"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A member reported that it did not switch, and others may have.
      - alert: GonogoUnconfirmed
        expr: last_over_time(gonogo_open_alarms{alarm="unconfirmed"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A member has not reported whether it switched.
      - alert: GonogoMissedExecution
        expr: last_over_time(gonogo_open_alarms{alarm="missed"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A member saved GO, and no controller took its execute in time.
      - alert: GonogoTimeUnverified
        expr: last_over_time(gonogo_open_alarms{alarm="time_unverified"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A member has executed, and cannot show that it did so inside the window.
      - alert: GonogoSplit
        expr: last_over_time(gonogo_open_alarms{alarm="split"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: Some members of a group saved GO and others did not.
      - alert: GonogoOutcomeUnsaved
        expr: last_over_time(gonogo_open_alarms{alarm="unsaved"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A deadline passed with the outcome not on disk, so this station did not execute.
      - alert: GonogoConflictingResult
        expr: increase(gonogo_unrecorded_conflicting_results_total[1d]) > 0 or last_over_time(gonogo_open_alarms{alarm="conflicting_result"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A controller's result contradicts the saved result or outcome. The station's log names the decision.
      - alert: GonogoUncertain
        expr: last_over_time(gonogo_open_alarms{alarm="uncertain"}[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: A decision may have split, and the members have not yet compared outcomes.
      - alert: GonogoNoController
        expr: gonogo_controllers == 0 and gonogo_member == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller is connected, so every decision with this station ends in NO-GO.
      - alert: GonogoClonedStation
        expr: gonogo_cloned_stations > 0
        labels: {severity: critical}
        annotations:
          summary: Two running processes hold one station's key. "gonogo status" names the station.
      - alert: GonogoLevelRefused
        expr: increase(gonogo_levels_refused_total[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: The station received an impossible level, from a defective relay or after its disk lost writes.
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
          summary: The station refuses decisions, or the centre is short of disk space. "gonogo status" gives the reason.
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
      - alert: GonogoCertificateExpiry
        expr: gonogo_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: The API certificate expires within 14 days. No controller can connect after that.
      - alert: GonogoPeerMismatch
        expr: increase(gonogo_specs_rejected_total[15m]) > 0 or increase(gonogo_datagrams_unknown_version_total[15m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A peer has another fleet file or wire version.
  # Scraping one control centre gives the rules above the decision alarms of the whole fleet. These cover its stations.
  - name: gonogo-centre
    rules:
      - alert: GonogoConflictingPosition
        expr: last_over_time(gonogo_open_alarms{alarm="conflicting_resolution"}[1d]) > 0
        labels: {severity: critical}
        annotations:
          summary: A resolution and another one, or a later report, disagree on the position of a member's equipment. "gonogo alarms" names it.
      - alert: GonogoTowerSilent
        expr: gonogo_centre_tower_alarm{alarm="tower_silent"} == 1
        labels: {severity: critical}
        annotations:
          summary: "No station of the tower {{ $labels.tower }} reports."
      - alert: GonogoStationSilent
        expr: gonogo_centre_station_alarm{alarm="silent"} == 1
        labels: {severity: critical}
        annotations:
          summary: "The centre has not heard from {{ $labels.station }} for 30 s."
      - alert: GonogoStationNotReady
        expr: gonogo_centre_station_alarm{alarm="not_ready"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.station }} refuses decisions. "gonogo alarms" gives the reason.'
      - alert: GonogoStationNoController
        expr: gonogo_centre_station_alarm{alarm="no_controller"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is connected to {{ $labels.station }}, so every decision with it ends in NO-GO."
      - alert: GonogoDeviceUnreadable
        expr: gonogo_centre_station_alarm{alarm="device_unreadable"} == 1
        labels: {severity: warning}
        annotations:
          summary: 'The controller of {{ $labels.station }} cannot read a device. "gonogo alarms" names it.'
      - alert: GonogoLinkDown
        expr: gonogo_centre_station_alarm{alarm="link_down"} == 1 or gonogo_link_down == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: 'Only one of the two links of {{ or $labels.station $labels.instance }} works. "gonogo status" names it.'
      - alert: GonogoFleetMismatch
        expr: gonogo_centre_stations_with_alarm{alarm="fleet_mismatch"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stations have another fleet file than the centre."
