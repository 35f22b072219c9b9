# Prometheus' rules for one cluster, whose nodes the job `hopstep` scrapes. docs/cluster.md has the steps.
groups:
  - name: hopstep
    rules:
      - alert: HopstepNodeDown
        expr: up{job="hopstep"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves no metrics, so it is down or has yet to join. See `hopstep status`."
      - alert: HopstepNoLeader
        expr: max by (job) (hopstep_control_lease) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node hears a majority of the voters, so saved jobs and joins wait. See docs/recovery.md.
      - alert: HopstepSavingWaits
        expr: max by (job) (hopstep_saving_waits) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Saved jobs wait for a voter or for the witness. `hopstep status` says what to do.
      - alert: HopstepVotersMissing
        expr: hopstep_control_complete == 0 and hopstep_control_leader == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Saved jobs have fewer copies than they should, or too many in one zone. See `hopstep status`.
      - alert: HopstepStoreNearlyFull
        expr: max by (job) (hopstep_store_used_bytes / hopstep_store_limit_bytes) > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The store is {{ $value | humanizePercentage }} full. Raise --store-limit, or lower --retention."
      - alert: HopstepStoreDiskNearlyFull
        expr: hopstep_store_disk_free_bytes < 2^30 + 0.25 * hopstep_store_disk_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The store's disk on {{ $labels.instance }} has {{ $value | humanize1024 }}B free. A full one refuses saved jobs."
      - alert: HopstepSavedJobsFail
        expr: sum by (job) (increase(hopstep_saved_jobs_failed_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: Saved jobs have failed for good. See `hopstep jobs --saved --state failed`.
      - alert: HopstepOldPause
        expr: hopstep_oldest_pause_seconds > 1800
        labels: { severity: warning }
        annotations:
          summary: "A task on {{ $labels.instance }} has been paused for {{ $value | humanizeDuration }}. See `hopstep sessions`."
      - alert: HopstepTasksFail
        expr: sum by (job) (rate(hopstep_tasks_failed_total[5m])) / sum by (job) (rate(hopstep_task_run_seconds_count[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of attempts fail. See `hopstep failures`."
      - alert: HopstepTasksQueue
        expr: histogram_quantile(0.99, sum by (job, le) (rate(hopstep_task_queue_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One task in a hundred waits {{ $value | humanizeDuration }} or more for a slot. See `hopstep top`."
