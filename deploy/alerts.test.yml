# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a well cluster raises nothing
    interval: 1m
    input_series:
      - { series: 'up{job="hopstep"}', values: 1x30 }
      - { series: hopstep_control_lease, values: 1x30 }
      - { series: hopstep_control_leader, values: 1x30 }
      - { series: hopstep_control_complete, values: 1x30 }
      - { series: hopstep_saving_waits, values: 0x30 }
      - { series: hopstep_store_used_bytes, values: 4e9x30 }
      - { series: hopstep_store_limit_bytes, values: 8e9x30 }
      - { series: hopstep_store_disk_bytes, values: 8e9x30 }
      - { series: hopstep_store_disk_free_bytes, values: 3e10x30 }
      - { series: hopstep_saved_jobs_failed_total, values: 3x30 }
      - { series: hopstep_oldest_pause_seconds, values: 0+60x30 }
      - { series: hopstep_tasks_failed_total, values: 0+1x30 }
      - { series: hopstep_task_run_seconds_count, values: 0+1000x30 }
      - { series: 'hopstep_task_queue_seconds_bucket{le="1.0"}', values: 0+999x30 }
      - { series: 'hopstep_task_queue_seconds_bucket{le="3.0"}', values: 0+1000x30 }
      - { series: 'hopstep_task_queue_seconds_bucket{le="+Inf"}', values: 0+1000x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }
  - name: a cluster with every fault raises every alert
    interval: 1m
    input_series:
      - { series: 'up{job="hopstep"}', values: 0x30 }
      - { series: hopstep_control_lease, values: 0x30 }
      - { series: hopstep_control_leader, values: 1x30 }
      - { series: hopstep_control_complete, values: 0x30 }
      - { series: hopstep_saving_waits, values: 1x30 }
      - { series: hopstep_store_used_bytes, values: 7e9x30 }
      - { series: hopstep_store_limit_bytes, values: 8e9x30 }
      - { series: hopstep_store_disk_bytes, values: 8e9x30 }
      - { series: hopstep_store_disk_free_bytes, values: 2e9x30 }
      - { series: hopstep_saved_jobs_failed_total, values: 3x10 4x20 }
      - { series: hopstep_oldest_pause_seconds, values: 900+60x30 }
      - { series: hopstep_tasks_failed_total, values: 0+100x30 }
      - { series: hopstep_task_run_seconds_count, values: 0+1000x30 }
      - { series: 'hopstep_task_queue_seconds_bucket{le="1.0"}', values: 0+900x30 }
      - { series: 'hopstep_task_queue_seconds_bucket{le="3.0"}', values: 0+1000x30 }
      - { series: 'hopstep_task_queue_seconds_bucket{le="+Inf"}', values: 0+1000x30 }
    promql_expr_test:
      - { expr: 'count(ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: [{ labels: "{}", value: 10 }] }
