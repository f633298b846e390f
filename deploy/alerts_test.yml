# promtool test rules alerts_test.yml
# Each alert is quiet at one time, and rings at a later one. Values are a minute apart.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="capline-ledger",instance="l1"}', values: 1x9 0x20}
      - {series: 'up{job="node",instance="n1"}', values: 0x30}
    promql_expr_test:
      - {eval_time: 9m, expr: &CaplineServerDown 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineServerDown",alertstate="firing"})'}
      - {eval_time: 13m, expr: *CaplineServerDown, exp_samples: [{labels: '{job="capline-ledger",instance="l1",severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_replica_leading{group="2",instance="l1"}', values: 1x4 0x20}
      - {series: 'capline_ledger_replica_leading{group="2",instance="l2"}', values: 0x4 1x4 0x20}
    promql_expr_test:
      - {eval_time: 9m, expr: &CaplineGroupHasNoLeader 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineGroupHasNoLeader",alertstate="firing"})'}
      - {eval_time: 12m, expr: *CaplineGroupHasNoLeader, exp_samples: [{labels: '{group="2",severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_awaits_vouch{instance="l1"}', values: 0x4 1x4}
    promql_expr_test:
      - {eval_time: 4m, expr: &CaplineAwaitsVouch 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineAwaitsVouch",alertstate="firing"})'}
      - {eval_time: 6m, expr: *CaplineAwaitsVouch, exp_samples: [{labels: '{severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_replica_unstored{instance="l1",group="1"}', values: 0x4 1x9}
    promql_expr_test:
      - {eval_time: 8m, expr: &CaplineLogNotStored 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineLogNotStored",alertstate="firing"})'}
      - {eval_time: 12m, expr: *CaplineLogNotStored, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_blob_store_up{instance="l1"}', values: 1x20}
      - {series: 'capline_ledger_blob_store_up{instance="spare"}', values: 1x20}
      - {series: 'capline_ledger_replica_leading{group="0",instance="l1"}', values: 1x9 stale}
    promql_expr_test:
      - {eval_time: 9m, expr: &CaplineNoLedgerServes 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineNoLedgerServes",alertstate="firing"})'}
      - {eval_time: 12m, expr: *CaplineNoLedgerServes, exp_samples: [{labels: '{severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_replica_cleared{group="1",instance="l1"}', values: 1x20}
      - {series: 'capline_ledger_replica_cleared{group="2",instance="l1"}', values: 0x20}
    promql_expr_test:
      - {eval_time: 5m, expr: &CaplineLedgerNotRecovered 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineLedgerNotRecovered",alertstate="firing"})'}
      - {eval_time: 11m, expr: *CaplineLedgerNotRecovered, exp_samples: [{labels: '{instance="l1",severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_rolled_back{instance="l1"}', values: 0x4 1x4}
    promql_expr_test:
      - {eval_time: 4m, expr: &CaplineRolledBack 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineRolledBack",alertstate="firing"})'}
      - {eval_time: 6m, expr: *CaplineRolledBack, exp_samples: [{labels: '{severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_blob_store_up{instance="l1"}', values: 1x4 0x9}
    promql_expr_test:
      - {eval_time: 4m, expr: &CaplineBlobStoreDown 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineBlobStoreDown",alertstate="firing"})'}
      - {eval_time: 7m, expr: *CaplineBlobStoreDown, exp_samples: [{labels: '{instance="l1",severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_slow{instance="l1"}', values: 0x9 1 1 0x9 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: &CaplineLedgerSlow 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineLedgerSlow",alertstate="firing"})'}
      - {eval_time: 40m, expr: *CaplineLedgerSlow, exp_samples: [{labels: '{instance="l1",severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_placer_ready{instance="p1"}', values: 1x9 0x9}
      - {series: 'capline_placer_ready{instance="p2"}', values: 1x19}
    promql_expr_test:
      - {eval_time: 10m, expr: &CaplinePlacerReachesNoLedger 'sum without (alertname, alertstate) (ALERTS{alertname="CaplinePlacerReachesNoLedger",alertstate="firing"})'}
      - {eval_time: 11m, expr: *CaplinePlacerReachesNoLedger, exp_samples: [{labels: '{instance="p1",severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_placer_crowded{instance="p1"}', values: 1x40}
      - {series: 'capline_placer_crowded{instance="p2"}', values: 0x19 1x20}
    promql_expr_test:
      - {eval_time: 19m, expr: &CaplinePlacersCrowded 'sum without (alertname, alertstate) (ALERTS{alertname="CaplinePlacersCrowded",alertstate="firing"})'}
      - {eval_time: 35m, expr: *CaplinePlacersCrowded, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_placer_machines{instance="p1"}', values: 800x19 950x20}
      - {series: 'capline_placer_machines_limit{instance="p1"}', values: 1000x40}
    promql_expr_test:
      - {eval_time: 19m, expr: &CaplinePlacerNearlyFull 'sum without (alertname, alertstate) (ALERTS{alertname="CaplinePlacerNearlyFull",alertstate="firing"})'}
      - {eval_time: 35m, expr: *CaplinePlacerNearlyFull, exp_samples: [{labels: '{instance="p1",severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_placer_certificate_expiry_timestamp_seconds{instance="p1"}', values: 86400x300}
      - {series: 'capline_ledger_certificate_expiry_timestamp_seconds{instance="l1"}', values: 86400+60x300}
    promql_expr_test:
      - {eval_time: 3h, expr: &CaplineCertificateNotRenewed 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineCertificateNotRenewed",alertstate="firing"})'}
      - {eval_time: 4h10m, expr: *CaplineCertificateNotRenewed, exp_samples: [{labels: '{instance="p1",severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_withheld_replies_total{instance="l1"}', values: 0x4 1x4}
    promql_expr_test:
      - {eval_time: 4m, expr: &CaplineReplyWithheld 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineReplyWithheld",alertstate="firing"})'}
      - {eval_time: 5m, expr: *CaplineReplyWithheld, exp_samples: [{labels: '{instance="l1",severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_last_backup_timestamp_seconds{instance="l1"}', values: 0x1700}
      - {series: 'capline_ledger_last_backup_timestamp_seconds{instance="l2"}', values: 3600x1700}
    promql_expr_test:
      - {eval_time: 26h30m, expr: &CaplineBackupOld 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineBackupOld",alertstate="firing"})'}
      - {eval_time: 27h30m, expr: *CaplineBackupOld, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_jobs{condition="held",instance="l1"}', values: 1x9 stale}
      - {series: 'capline_ledger_jobs{condition="held",instance="l2"}', values: _x10 1x9}
    promql_expr_test:
      - {eval_time: 14m, expr: &CaplineJobHeld 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineJobHeld",alertstate="firing"})'}
      - {eval_time: 16m, expr: *CaplineJobHeld, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_jobs{condition="stalled",instance="l1"}', values: 1x9 0 1x20}
    promql_expr_test:
      - {eval_time: 20m, expr: &CaplineJobNotMoving 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineJobNotMoving",alertstate="firing"})'}
      - {eval_time: 27m, expr: *CaplineJobNotMoving, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_job_groups_over_cap{id="a",instance="l1"}', values: 1x300 _ 1x60 2x9}
    promql_expr_test:
      - {eval_time: 5h30m, expr: &CaplineOwnerOverTheCap 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineOwnerOverTheCap",alertstate="firing"})'}
      - {eval_time: 6h5m, expr: *CaplineOwnerOverTheCap, exp_samples: [{labels: '{severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_job_groups_over_cap{id="deleted",instance="l1"}', values: 9x300}
      - {series: 'capline_ledger_job_groups_over_cap{id="new",instance="l1"}', values: _x360 1x9}
    promql_expr_test:
      - {eval_time: 6h5m, expr: *CaplineOwnerOverTheCap, exp_samples: [{labels: '{severity="critical"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_jobs{condition="unread",instance="l1"}', values: 3x40}
    promql_expr_test:
      - {eval_time: 20m, expr: &CaplineJobUnreadable 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineJobUnreadable",alertstate="firing"})'}
      - {eval_time: 31m, expr: *CaplineJobUnreadable, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_quota_used_ratio{customer="acme",quota="stored",instance="l1"}', values: 0.8x19 0.95x20}
    promql_expr_test:
      - {eval_time: 19m, expr: &CaplineQuotaNearlyUsed 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineQuotaNearlyUsed",alertstate="firing"})'}
      - {eval_time: 36m, expr: *CaplineQuotaNearlyUsed, exp_samples: [{labels: '{customer="acme",quota="stored",severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_machines_outdated{instance="l1"}', values: 12x70}
    promql_expr_test:
      - {eval_time: 30m, expr: &CaplineWorkersOutdated 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineWorkersOutdated",alertstate="firing"})'}
      - {eval_time: 61m, expr: *CaplineWorkersOutdated, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'capline_log_lines_lost_total{instance="l1"}', values: 0x9 5x30}
    promql_expr_test:
      - {eval_time: 9m, expr: &CaplineLogLinesLost 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineLogLinesLost",alertstate="firing"})'}
      - {eval_time: 11m, expr: *CaplineLogLinesLost, exp_samples: [{labels: '{instance="l1",severity="warning"}', value: 1}]}
      - {eval_time: 30m, expr: *CaplineLogLinesLost}
  - interval: 1m
    input_series:
      - {series: 'capline_ledger_vital_zones{instance="l1"}', values: 1x20}
    promql_expr_test:
      - {eval_time: 14m, expr: &CaplineZoneIsVital 'sum without (alertname, alertstate) (ALERTS{alertname="CaplineZoneIsVital",alertstate="firing"})'}
      - {eval_time: 16m, expr: *CaplineZoneIsVital, exp_samples: [{labels: '{severity="warning"}', value: 1}]}
