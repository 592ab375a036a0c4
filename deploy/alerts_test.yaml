# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: each decision alarm lasts while it is open, also while its station is down
    interval: 1m
    input_series:
      - {series: 'gonogo_open_alarms{alarm="failed"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="unconfirmed"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="missed"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="time_unverified"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="split"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="unsaved"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="conflicting_result"}', values: 0 1x180 stale _x30 0x10}
      - {series: 'gonogo_open_alarms{alarm="conflicting_resolution"}', values: 0 1x180 stale _x30 0x10}
    promql_expr_test:
      - {eval_time: 0m, expr: ALERTS, exp_samples: []}
      - eval_time: 1m
        expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: &decisionAlarms
          - {labels: '{alertname="GonogoSwitchingFailed"}', value: 1}
          - {labels: '{alertname="GonogoUnconfirmed"}', value: 1}
          - {labels: '{alertname="GonogoMissedExecution"}', value: 1}
          - {labels: '{alertname="GonogoTimeUnverified"}', value: 1}
          - {labels: '{alertname="GonogoSplit"}', value: 1}
          - {labels: '{alertname="GonogoOutcomeUnsaved"}', value: 1}
          - {labels: '{alertname="GonogoConflictingResult"}', value: 1}
          - {labels: '{alertname="GonogoConflictingPosition"}', value: 1}
      - {eval_time: 180m, expr: *firing, exp_samples: *decisionAlarms}
      - {eval_time: 205m, expr: *firing, exp_samples: *decisionAlarms}
      - {eval_time: 215m, expr: ALERTS, exp_samples: []}

  - name: only a member that stays without a controller is reported
    interval: 1m
    input_series:
      - {series: 'gonogo_member{instance="absent"}', values: 1x190}
      - {series: 'gonogo_controllers{instance="absent"}', values: 0x180 1x9}
      - {series: 'gonogo_member{instance="restarting"}', values: 1x190}
      - {series: 'gonogo_controllers{instance="restarting"}', values: 1x179 0 1x9}
      - {series: 'gonogo_member{instance="relay"}', values: 0x190}
      - {series: 'gonogo_controllers{instance="relay"}', values: 0x190}
    promql_expr_test:
      - eval_time: 180m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="GonogoNoController", instance="absent"}', value: 1}]
      - {eval_time: 182m, expr: ALERTS, exp_samples: []}

  - name: each fault of a station lasts for three hours and then clears
    interval: 1m
    input_series:
      - {series: 'up{job="gonogo"}', values: 0x180 1x30}
      - {series: gonogo_ready, values: 0x180 1x30}
      - {series: gonogo_draining, values: 0x211}
      - {series: 'gonogo_open_alarms{alarm="uncertain"}', values: 1x180 0x30}
      - {series: gonogo_cloned_stations, values: 1x180 0x30}
      - {series: gonogo_clock_offset_seconds, values: -0.3x180 0x30}
      - {series: gonogo_disk_faulty, values: 1x180 0x30}
      - {series: gonogo_last_reload_successful, values: 0x180 1x30}
      - {series: gonogo_opened_total, values: 0+10x211}
      - {series: gonogo_busy_total, values: 0+1x180 180x30}
      - {series: gonogo_udp_kernel_drops_total, values: 0+1x180 180x30}
      - {series: gonogo_specs_rejected_total, values: 0+1x180 180x30}
      - {series: 'gonogo_sync_duration_seconds_bucket{le="0.032"}', values: 0x180 0+10x30}
      - {series: 'gonogo_sync_duration_seconds_bucket{le="0.128"}', values: 0+10x180 1800+10x30}
      - {series: 'gonogo_sync_duration_seconds_bucket{le="+Inf"}', values: 0+10x180 1800+10x30}
    promql_expr_test:
      - eval_time: 180m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="GonogoDown"}', value: 1}
          - {labels: '{alertname="GonogoNotReady"}', value: 1}
          - {labels: '{alertname="GonogoUncertain"}', value: 1}
          - {labels: '{alertname="GonogoClonedStation"}', value: 1}
          - {labels: '{alertname="GonogoClockOffset"}', value: 1}
          - {labels: '{alertname="GonogoDiskFaulty"}', value: 1}
          - {labels: '{alertname="GonogoReloadFailed"}', value: 1}
          - {labels: '{alertname="GonogoBusy"}', value: 1}
          - {labels: '{alertname="GonogoKernelDrops"}', value: 1}
          - {labels: '{alertname="GonogoPeerMismatch"}', value: 1}
          - {labels: '{alertname="GonogoSlowSync"}', value: 1}
      - {eval_time: 210m, expr: ALERTS, exp_samples: []}

  - name: a certificate is reported 14 days before it expires
    interval: 1m
    input_series:
      - {series: 'gonogo_api_certificate_expiry_timestamp_seconds{instance="tls"}', values: 1210200x20}
      - {series: 'gonogo_api_certificate_expiry_timestamp_seconds{instance="plain"}', values: Inf _x9 Inf}
    promql_expr_test:
      - {eval_time: 10m, expr: ALERTS, exp_samples: []}
      - {eval_time: 11m, expr: *firing, exp_samples: [{labels: '{alertname="GonogoCertificateExpiry"}', value: 1}]}

  - name: one refused level is reported for a day
    interval: 1m
    input_series: [{series: gonogo_levels_refused_total, values: 0 1x600}]
    promql_expr_test:
      - {eval_time: 600m, expr: *firing, exp_samples: [{labels: '{alertname="GonogoLevelRefused"}', value: 1}]}

  - name: a conflicting result that no record can hold is reported
    interval: 1m
    input_series: [{series: gonogo_unrecorded_conflicting_results_total, values: 0 1x600}]
    promql_expr_test:
      - {eval_time: 600m, expr: *firing, exp_samples: [{labels: '{alertname="GonogoConflictingResult"}', value: 1}]}

  - name: a centre reports each station by name, and ignores a brief restart
    interval: 1m
    input_series:
      - {series: 'gonogo_centre_station_alarm{alarm="silent", station="a"}', values: 1x30 stale}
      - {series: 'gonogo_centre_station_alarm{alarm="not_ready", station="b"}', values: 1x30 stale}
      - {series: 'gonogo_centre_station_alarm{alarm="no_controller", station="c"}', values: 1x30 stale}
      - {series: 'gonogo_centre_station_alarm{alarm="no_controller", station="restarting"}', values: _x30 1 stale}
      - {series: 'gonogo_centre_station_alarm{alarm="device_unreadable", station="d"}', values: 1x30 stale}
      - {series: 'gonogo_centre_tower_alarm{alarm="tower_silent", tower="t"}', values: 1x30 stale}
      - {series: 'gonogo_centre_station_alarm{alarm="link_down", station="e"}', values: 1x30 stale}
      - {series: 'gonogo_link_down{link="backup", station="f"}', values: 1x30 0}
      - {series: 'gonogo_centre_stations_with_alarm{alarm="fleet_mismatch"}', values: 3x30 0x5}
    promql_expr_test:
      - eval_time: 30m
        expr: count by (alertname, station) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="GonogoStationSilent", station="a"}', value: 1}
          - {labels: '{alertname="GonogoStationNotReady", station="b"}', value: 1}
          - {labels: '{alertname="GonogoStationNoController", station="c"}', value: 1}
          - {labels: '{alertname="GonogoDeviceUnreadable", station="d"}', value: 1}
          - {labels: '{alertname="GonogoTowerSilent"}', value: 1}
          - {labels: '{alertname="GonogoLinkDown", station="e"}', value: 1}
          - {labels: '{alertname="GonogoLinkDown", station="f"}', value: 1}
          - {labels: '{alertname="GonogoFleetMismatch"}', value: 1}
      - {eval_time: 32m, expr: ALERTS, exp_samples: []}
