# For `promtool test rules`: a healthy plant raises no alert, and each fault raises its own.
rule_files: [../../../../packaging/alerts.yml]
tests:
  - name: a healthy plant with one failover
    interval: 1m
    input_series:
      - { series: 'up{job="qgate"}', values: 1x70 }
      - { series: 'qgate_cell_writable{node="a",cell="c"}', values: 1x70 }
      - { series: 'qgate_cell_writable{node="b",cell="c"}', values: 0x70 }
      - { series: 'qgate_controller_up{node="a",cell="c",controller="oven"}', values: 1x70 }
      - { series: 'qgate_writes_total{node="a",cell="c"}', values: 0+6000x70 }
      - { series: 'qgate_writes_dropped_total{node="a",cell="c",reason="held"}', values: 0x66 3x3 }
      - { series: 'qgate_leader_changes_total{node="a",cell="c"}', values: 0x66 1x3 }
      - { series: 'qgate_fence_info{node="a",mode="on"}', values: 1x70 }
      - { series: 'qgate_disk_left_seconds{node="a"}', values: 9000000x70 }
      - { series: 'qgate_peer_packets_total{node="a",peer="b"}', values: 0+12000x70 }
      - { series: 'qgate_peer_packets_lost_total{node="a",peer="b"}', values: 0x66 40x3 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 70m, exp_samples: [] }

  - name: every fault at once
    interval: 1m
    input_series:
      - { series: 'up{job="qgate"}', values: 0x70 }
      - { series: 'qgate_cell_writable{node="a",cell="c"}', values: 0x70 }
      - { series: 'qgate_cell_writable{node="a",cell="gone"}', values: 1x60 stale }
      - { series: 'qgate_controller_path_open{node="a",cell="c",controller="oven"}', values: 0x70 }
      - { series: 'qgate_controller_path_open{node="b",cell="c",controller="oven"}', values: 1x70 }
      - { series: 'qgate_writes_dropped_total{node="a",cell="c",reason="denied"}', values: 0x66 1x3 }
      - { series: 'qgate_writes_dropped_total{node="a",cell="c",reason="out_of_range"}', values: 0x66 1x3 }
      - { series: 'qgate_writes_late_total{node="a",cell="c"}', values: 0x66 1x3 }
      - { series: 'qgate_writes_overtaken_total{node="a",cell="c"}', values: 0x66 1x3 }
      - { series: 'qgate_cell_released{node="a",cell="out"}', values: 1x70 }
      - { series: 'qgate_interlock_missing_setpoints{node="a",cell="c",controller="oven",setpoints="unit 1 holding 4"}', values: 1x70 }
      - { series: 'qgate_cell_halted{node="a",cell="c"}', values: 1x70 }
      - { series: 'qgate_cell_damaged{node="a",cell="c"}', values: 1x70 }
      - { series: 'qgate_cell_flush_stalled{node="a",cell="c"}', values: 1x70 }
      - { series: 'qgate_cell_recovering{node="a",cell="c"}', values: 1x70 }
      - { series: 'qgate_cell_lag_records{node="a",cell="c",peer="b"}', values: 20000x70 }
      - { series: 'qgate_controller_up{node="a",cell="c",controller="oven"}', values: 0x70 }
      - { series: 'qgate_disk_left_seconds{node="a"}', values: 3600x70 }
      - { series: 'qgate_peer_connected{node="a",peer="b"}', values: 0x70 }
      - { series: 'qgate_peer_plant_differs{node="a",peer="b"}', values: 1x70 }
      - { series: 'qgate_peer_udp_blocked{node="a",peer="b"}', values: 1x70 }
      - { series: 'qgate_peer_packets_total{node="a",peer="b"}', values: 0+12000x70 }
      - { series: 'qgate_peer_packets_lost_total{node="a",peer="b"}', values: 0+12x70 }
      - { series: 'qgate_writes_total{node="a",cell="c"}', values: 0+6000x70 }
      - { series: 'qgate_writes_dropped_total{node="a",cell="c",reason="held"}', values: 0+60x70 }
      - { series: 'qgate_writes_in_doubt_total{node="a",cell="c"}', values: 0x66 1x3 }
      - { series: 'qgate_leader_changes_total{node="a",cell="c"}', values: 0+2x70 }
      - { series: 'qgate_fence_info{node="a",mode="off"}', values: 1x70 }
      - { series: 'qgate_write_wait_seconds_bucket{node="a",cell="c",le="0.05"}', values: 0+9x70 }
      - { series: 'qgate_write_wait_seconds_bucket{node="a",cell="c",le="+Inf"}', values: 0+9x70 }
      - { series: 'qgate_cell_deadline_seconds{node="a",cell="c"}', values: 0.05x70 }
      - { series: 'qgate_flush_seconds_bucket{node="a",le="0.05"}', values: 0+9x70 }
      - { series: 'qgate_flush_seconds_bucket{node="a",le="+Inf"}', values: 0+9x70 }
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 70m
        exp_samples: [{ labels: "{}", value: 28 }]

  - name: a retrofit, a slow controller, a resting cell and a live feed are no faults
    interval: 1m
    input_series:
      - { series: 'qgate_address_held{node="a",cell="c",address="f",kind="floating"}', values: 0x30 }
      - { series: 'qgate_address_unusable{node="a",cell="c",address="f",kind="floating"}', values: 1x30 }
      - { series: 'qgate_address_awaits_cable{node="a",cell="c",address="f",controller="oven"}', values: 1x30 }
      - { series: 'qgate_controller_up{node="a",cell="c",controller="oven"}', values: 0x30 }
      - { series: 'qgate_write_wait_seconds_bucket{node="a",cell="slow",le="0.1"}', values: 0+9x30 }
      - { series: 'qgate_write_wait_seconds_bucket{node="a",cell="slow",le="+Inf"}', values: 0+9x30 }
      - { series: 'qgate_cell_deadline_seconds{node="a",cell="slow"}', values: 0.4x30 }
      - { series: 'qgate_address_held{node="a",cell="c",address="s",kind="source"}', values: 0x30 }
      - { series: 'qgate_polls_total{node="a",cell="c"}', values: 0x30 }
      - { series: 'qgate_writes_total{node="a",cell="c"}', values: 0x5 3x24 }
      - { series: 'qgate_task_last_success_timestamp_seconds{task="feed"}', values: 0+60x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30m, exp_samples: [] }

  - name: a witness whose machine is gone stays reported
    interval: 1m
    input_series:
      - { series: 'qgate_task_last_success_timestamp_seconds{task="witness"}', values: 0+60x10 stale }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QgateWitnessStopped",alertstate="firing"})
        eval_time: 200m
        exp_samples: [{ labels: "{}", value: 1 }]

  - name: a dead cell stays silent for hours, and a removed one does not
    interval: 1m
    input_series:
      - { series: 'up{job="qgate",instance="a"}', values: 1x10 0x200 }
      - { series: 'up{job="qgate",instance="b"}', values: 1x211 }
      - { series: 'qgate_cell_writable{instance="a",cell="dead"}', values: 1x10 stale }
      - { series: 'qgate_cell_writable{instance="b",cell="removed"}', values: 1x10 stale }
    promql_expr_test:
      - expr: count by (cell) (ALERTS{alertname="QgateCellSilent",alertstate="firing"})
        eval_time: 200m
        exp_samples: [{ labels: '{cell="dead"}', value: 1 }]

  - name: doubts from before a first scrape are reported, for ten minutes
    interval: 1m
    input_series:
      - { series: 'qgate_writes_in_doubt_total{instance="a",cell="new"}', values: _x20 2x40 }
      - { series: 'qgate_writes_in_doubt_total{instance="b",cell="restarted"}', values: 2x60 }
      - { series: 'qgate_start_time_seconds{instance="b"}', values: 0x19 1190x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QgateWritesInDoubt"})
        eval_time: 22m
        exp_samples: [{ labels: "{}", value: 2 }]
      - { expr: ALERTS, eval_time: 40m, exp_samples: [] }

  - name: a whole hall that missed a change is named, and the one node that has it is not
    interval: 1m
    input_series:
      - { series: 'qgate_files_time_seconds{node="a",part="tokens",digest="new"}', values: 200x20 }
      - { series: 'qgate_files_time_seconds{node="b",part="tokens",digest="old"}', values: 100x20 }
      - { series: 'qgate_files_time_seconds{node="c",part="tokens",digest="old"}', values: 101x20 }
      - { series: 'qgate_files_time_seconds{node="a",part="tags",digest="same"}', values: 200x20 }
      - { series: 'qgate_files_time_seconds{node="b",part="tags",digest="same"}', values: 100x20 }
    promql_expr_test:
      - expr: count by (node, part) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{node="b",part="tokens"}', value: 1 }
          - { labels: '{node="c",part="tokens"}', value: 1 }

  - name: a path that keeps losing packets is named, and one that was cut once is not
    interval: 1m
    input_series:
      - { series: 'qgate_controller_lost_packets_total{node="a",controller="oven",kind="answer"}', values: 0+5x20 }
      - { series: 'qgate_controller_lost_packets_total{node="b",controller="oven",kind="request"}', values: 0x16 2x3 }
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{node="a"}', value: 1 }]

  - name: a node that keeps losing time is named with the cause, and one that paused once is not
    interval: 1m
    input_series:
      - { series: 'qgate_lost_seconds_total{node="a",cause="paused"}', values: 0+6x20 }
      - { series: 'qgate_lost_seconds_total{node="b",cause="starved"}', values: 0+6x20 }
      - { series: 'qgate_lost_seconds_total{node="c",cause="full"}', values: 0+6x20 }
      - { series: 'qgate_lost_seconds_total{node="d",cause="paused"}', values: 0x17 2x2 }
    promql_expr_test:
      - expr: count by (node, alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{node="a",alertname="QgateNodePaused"}', value: 1 }
          - { labels: '{node="b",alertname="QgateNodeStarved"}', value: 1 }
          - { labels: '{node="c",alertname="QgateNodeFull"}', value: 1 }

  - name: a slow controller and a node without room for a lost peer are named, and their neighbours are not
    interval: 1m
    input_series:
      - { series: 'qgate_controller_writes_forwarded_total{node="a",cell="c",controller="oven"}', values: 0+60x20 }
      - { series: 'qgate_controller_writes_slow_total{node="a",cell="c",controller="oven"}', values: 0+12x20 }
      - { series: 'qgate_controller_writes_forwarded_total{node="a",cell="c",controller="fan"}', values: 0+60x20 }
      - { series: 'qgate_controller_writes_slow_total{node="a",cell="c",controller="fan"}', values: 0+1x20 }
      - { series: 'qgate_headroom_peer_lost_ratio{node="a"}', values: -0.1x20 }
      - { series: 'qgate_headroom_peer_lost_ratio{node="b"}', values: 0.4x18 -0.5x2 }
    promql_expr_test:
      - expr: count by (node, controller, alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{controller="oven",alertname="QgateControllerSlow"}', value: 1 }
          - { labels: '{node="a",alertname="QgateNoHeadroom"}', value: 1 }

  - name: a bypass, and single events from before a first scrape, are reported
    interval: 1m
    input_series:
      - { series: 'qgate_address_bypassed{node="a",cell="c",controller="oven"}', values: 1x5 }
      - { series: 'qgate_polls_denied_total{cell="c"}', values: 1x5 }
      - { series: 'qgate_writes_dropped_total{cell="c",reason="denied"}', values: 5x5 }
      - { series: 'qgate_writes_dropped_total{cell="c",reason="out_of_range"}', values: 1x5 }
      - { series: 'qgate_writes_late_total{cell="c"}', values: 1x5 }
      - { series: 'qgate_writes_overtaken_total{cell="c"}', values: 1x5 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{ labels: "{}", value: 6 }]

  - name: a change of leader doesn't restart the wait for a controller that is down
    interval: 5s
    input_series:
      - { series: 'qgate_controller_up{node="a",cell="c",controller="oven"}', values: 0x9 stale }
      - { series: 'qgate_controller_up{node="b",cell="c",controller="oven"}', values: _x13 0x3 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="QgateControllerDown",alertstate="firing"})
        eval_time: 1m
        exp_samples: [{ labels: "{}", value: 1 }]
