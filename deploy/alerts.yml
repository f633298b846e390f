# Prometheus alert rules for one Capline cluster. Scrape /metrics of every ledger and placer, under jobs whose names start with "capline".
# Only the directory's leader reports on jobs, quotas and machines, so those rules take the largest of all ledgers.
groups:
  - name: capline-servers
    rules:
      - alert: CaplineServerDown
        expr: up{job=~"capline.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          action: Start it, or read its log. `capline cluster status` says what the cluster lacks meanwhile.
      - alert: CaplineGroupHasNoLeader
        expr: sum by (group) (capline_ledger_replica_leading) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Group {{ $labels.group }} has no leader, so its jobs wait. Group 0 is the directory
          action: Run `capline cluster status --config LEDGER_CONFIG`, which names what it waits for.
      # A ledger that serves nothing opens no replica, so the rule above has no series to go by.
      - alert: CaplineNoLedgerServes
        expr: count(capline_ledger_blob_store_up) unless count(capline_ledger_replica_leading)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Ledgers are running, but none has opened a replica, so no call is answered
          action: Run `capline cluster status --config LEDGER_CONFIG`, or read a ledger's log, which says why.
      - alert: CaplineLedgerNotRecovered
        expr: min by (instance) (capline_ledger_replica_cleared) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up since it started"
          action: Start the ledgers that `capline cluster status` says it waits for. Restart no other meanwhile.
      - alert: CaplineZoneIsVital
        expr: max(capline_ledger_vital_zones) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The loss of one zone would now stop some or all of the cluster
          action: Run `capline cluster status`, and start or replace the servers that the other zones lack.
      - alert: CaplineRolledBack
        expr: max(capline_ledger_rolled_back) == 1
        labels: {severity: critical}
        annotations:
          summary: The ledgers and the blob store lack what was once confirmed, so the cluster has stopped
          action: Run `capline cluster status`, which says how to restore it.
      - alert: CaplineAwaitsVouch
        expr: max(capline_ledger_awaits_vouch) == 1
        labels: {severity: critical}
        annotations:
          summary: The cluster has recovered with nothing to show that it lost no record, and deals nothing until the operator vouches
          action: Run `capline cluster status`, which gives the cause. If nothing went back in time, run `capline cluster vouch`.
      - alert: CaplineLogNotStored
        expr: max(capline_ledger_replica_unstored) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The blob store's copy of a log has a hole, or keeps what should have been deleted
          action: Run `capline cluster status`, and check the ledgers' rights to logs/ in the store.
      - alert: CaplineBlobStoreDown
        expr: capline_ledger_blob_store_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the blob store, and so cannot lead"
          action: Mend the store, or this ledger's credentials. `capline cluster status` gives the store's words.
      - alert: CaplineLedgerSlow
        expr: avg_over_time(capline_ledger_slow[10m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind"
          action: Free its processors and disk, or `capline cluster replace` it. If all are slow, `capline cluster add` one.
      - alert: CaplinePlacerReachesNoLedger
        expr: capline_placer_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no ledger, so it serves nobody"
          action: Read its log. Check its way to the ledgers, that they accept its token, and that it has their blob store.
      - alert: CaplinePlacersCrowded
        expr: avg(avg_over_time(capline_placer_crowded[10m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Machines wait for the servers, and not for work
          action: Unless a ledger or the blob store is slow, start another placer, and run `capline cluster add-placer`.
      - alert: CaplinePlacerNearlyFull
        expr: capline_placer_machines / capline_placer_machines_limit > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has nearly all the machines that it can hold"
          action: Raise its limit on open files, or start another placer, and run `capline cluster add-placer`.
      # A certificate lasts 24 hours and is renewed every hour.
      - alert: CaplineCertificateNotRenewed
        expr: '{__name__=~"capline_(ledger|placer)_certificate_expiry_timestamp_seconds"} - time() < 20 * 3600'
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not renewed its certificate, and will be shut out within 20 hours"
          action: Check its clock, and that the ledgers still accept a placer's token. Its log gives the cause.
      - alert: CaplineReplyWithheld
        expr: capline_ledger_withheld_replies_total > 0
        labels: {severity: critical}
        annotations:
          summary: The last check before a key leaves has caught a bug at {{ $labels.instance }}
          action: No key has left. Keep this ledger's log, take a backup, and report it.
      - alert: CaplineBackupOld
        expr: time() - max(capline_ledger_last_backup_timestamp_seconds) > 26 * 3600
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: No backup has been taken in the last 26 hours
          action: Run `capline backup FOLDER --config LEDGER_CONFIG`, and have that run daily.

  - name: capline-jobs
    rules:
      - alert: CaplineJobHeld
        expr: max(capline_ledger_jobs{condition="held"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Jobs that are held: {{ $value }}"
          action: "`capline jobs --operator` lists them, and `capline status JOB` gives the reason. Invite owners, or tell the customer."
      - alert: CaplineJobNotMoving
        expr: max(capline_ledger_jobs{condition="stalled"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Jobs that are running but not moving: {{ $value }}"
          action: "`capline jobs --operator` lists them, and `capline status JOB` gives the reason."
      # An overrun is for good, so this rings for the four hours after the count has risen.
      - alert: CaplineOwnerOverTheCap
        expr: >-
          count(max by (id) (max_over_time(capline_ledger_job_groups_over_cap[5m]))
          unless (max by (id) (max_over_time(capline_ledger_job_groups_over_cap[5m]))
          <= max by (id) (max_over_time(capline_ledger_job_groups_over_cap[1h] offset 4h)))) > 0
        labels: {severity: critical}
        annotations:
          summary: A merge has shown that an owner read more of a job than its cap, or a job that shuts it out
          action: Find the job in `capline jobs --operator`, and tell its customer to run `capline status JOB --exposed`.
      - alert: CaplineJobUnreadable
        expr: max(capline_ledger_jobs{condition="unread"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Jobs whose status cannot be read, so that no other alert covers them: {{ $value }}"
          action: "`capline jobs --operator` gives each one's problem."
      - alert: CaplineQuotaNearlyUsed
        expr: max by (customer, quota) (capline_ledger_quota_used_ratio) > 0.9
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.customer }} has used nine tenths of its quota for {{ $labels.quota }}"
          action: Raise it with `capline customers quota`, or have the customer delete jobs or wait for some to end.
      - alert: CaplineWorkersOutdated
        expr: max(capline_ledger_machines_outdated) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Machines that are turned away for the worker of an earlier release: {{ $value }}"
          action: Ask the owners that `capline machines list` shows to upgrade.
      - alert: CaplineLogLinesLost
        expr: sum by (instance) (increase(capline_log_lines_lost_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is losing lines of its log, and otherwise works"
          action: Mend whatever reads its standard error. If that is a pipe whose reader has gone, restart the server.
