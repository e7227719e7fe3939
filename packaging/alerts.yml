# Prometheus alert rules for qgate. They expect the scrape job to be named "qgate".
groups:
  - name: qgate
    rules:
      - alert: QgateCellNotWritable
        expr: max by (cell) (qgate_cell_writable) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Cell {{ $labels.cell }} refuses writes"
          action: Run qgate status, which names the nodes to start.

      # A node's cells, remembered for as long as the node is a target and doesn't answer.
      - record: qgate:cell_guarded
        expr: >
          group by (instance, cell) (qgate_cell_writable)
          or (last_over_time(qgate:cell_guarded[1h]) and on (instance) up{job="qgate"} == 0)

      - alert: QgateCellSilent
        expr: >
          count by (cell) (qgate:cell_guarded) unless count by (cell) (qgate_cell_writable)
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No node reports on cell {{ $labels.cell }}"
          action: Start its nodes on their own data folders.

      - alert: QgateCellReleased
        expr: max by (cell) (qgate_cell_released) == 1
        labels: { severity: critical }
        annotations:
          summary: "Cell {{ $labels.cell }} is released, so its writes may go unlogged"
          action: Move its cables back, and run qgate release with --undo.

      - alert: QgateChainsContradict
        expr: qgate_cell_halted == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.node }} saw a chain of {{ $labels.cell }} that contradicts its own"
          action: Copy the three data folders as evidence, and run qgate verify on them.

      - alert: QgateHistoryDamaged
        expr: qgate_cell_damaged == 1
        labels: { severity: critical }
        annotations:
          summary: "The history of {{ $labels.cell }} is damaged on {{ $labels.node }}"
          action: Check the node's disk, and run qgate verify on the cell's three folders.

      # A new leader says nothing of a controller until that has answered it, or has failed.
      - alert: QgateControllerDown
        expr: >
          (max by (cell, controller) (qgate_controller_up)
          or min by (cell, controller) (last_over_time(qgate_controller_up[20s]))) == 0
          unless on (cell, controller) qgate_address_awaits_cable == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Controller {{ $labels.cell }}/{{ $labels.controller }} is unreachable or hung"
          action: Run qgate status, which names the cause.

      - alert: QgateControllerBypassed
        expr: max by (cell, controller) (qgate_address_bypassed) == 1 unless on (cell) qgate_cell_released == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Stations reach {{ $labels.cell }}/{{ $labels.controller }} past the gate, unlogged"
          action: Move its cable back to the isolated switch.

      - alert: QgatePathCut
        expr: >
          count by (node) (
            qgate_controller_path_open == 0
            and on (cell, controller) qgate_controller_path_open == 1
          )
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no path to {{ $value }} controllers that its peers reach"
          action: Check its cable and routes to the controllers' network.

      - alert: QgatePathLosesPackets
        expr: count by (node) (sum without (kind) (increase(qgate_controller_lost_packets_total[5m])) > 10)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The network loses packets between {{ $labels.node }} and {{ $value }} controllers"
          action: Run qgate status, which names them. Check the cables, ports and switches that they share.

      # A retrofit has no use for an address until a cable is moved, nor has a released cell.
      - record: qgate:address_awaited
        expr: >
          group by (cell, address) (
            qgate_address_awaits_cable == 1
            or (qgate_address_held{kind="source"} and on (cell) qgate_address_awaits_cable == 1)
            or (qgate_address_held and on (cell) qgate_cell_released == 1)
          )

      - alert: QgateAddressUnheld
        expr: max by (cell, address) (qgate_address_held) == 0 unless qgate:address_awaited
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No node of {{ $labels.cell }} holds {{ $labels.address }}"
          action: Run qgate status, which says why no node takes it.

      - alert: QgateAddressHeldTwice
        expr: sum by (cell, address) (qgate_address_held) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Several nodes of {{ $labels.cell }} hold {{ $labels.address }}"
          action: They can't hear each other. Check the switches between them.

      - alert: QgateAddressUnusable
        expr: qgate_address_unusable == 1 unless on (cell, address) qgate:address_awaited
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} can't use {{ $labels.address }} of {{ $labels.cell }}"
          action: Run qgate status. A cable may be out, or another host may have the address.

      - record: qgate:cell_requests:rate5m
        expr: sum by (cell) (rate(qgate_polls_total[5m]) + rate(qgate_writes_total[5m]))

      # A cell that never had a request in ten seconds may just be resting.
      - alert: QgateTrafficStopped
        expr: qgate:cell_requests:rate5m == 0 and max_over_time(qgate:cell_requests:rate5m[1d]) >= 0.1
        labels: { severity: warning }
        annotations:
          summary: "No station has sent {{ $labels.cell }} a request for five minutes"
          action: Check that its stations run, and that they don't reach the controllers past the gate.

      # The time is remembered for a day, in case the whole machine is gone.
      - alert: QgateFeedStopped
        expr: time() - last_over_time(qgate_task_last_success_timestamp_seconds{task="feed"}[1d]) > 300
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The feed on {{ $labels.instance }} is dead or held up"
          action: Read its log with journalctl -u qgate-feed. It catches up by itself.

      - alert: QgateWitnessStopped
        expr: time() - last_over_time(qgate_task_last_success_timestamp_seconds{task="witness"}[1d]) > 300
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The witness on {{ $labels.instance }} is dead, misses a cell or has raised an alarm"
          action: Read its log with journalctl -u qgate-witness.

      # increase() can't see what a node counted before its first scrape, so each alert on a single event has two more clauses.
      - alert: QgatePollsDenied
        expr: >
          sum by (cell) (
            increase(qgate_polls_denied_total[10m]) > 0
            or (qgate_polls_denied_total > 0 and on (instance) time() - qgate_start_time_seconds < 600)
            or (qgate_polls_denied_total > 0 unless qgate_polls_denied_total offset 10m)
          )
        labels: { severity: warning }
        annotations:
          summary: "A host tried to read in {{ $labels.cell }} against the station rules"
          action: The nodes' logs name it. Give it a station or a rule if it should read.

      - alert: QgateWritesDenied
        expr: >
          sum by (cell) (
            increase(qgate_writes_dropped_total{reason="denied"}[10m]) > 0
            or (qgate_writes_dropped_total{reason="denied"} > 0 and on (instance) time() - qgate_start_time_seconds < 600)
            or (qgate_writes_dropped_total{reason="denied"} > 0 unless qgate_writes_dropped_total{reason="denied"} offset 10m)
          )
        labels: { severity: warning }
        annotations:
          summary: "A host tried to write in {{ $labels.cell }} against the station rules"
          action: Find it with qgate log --reason denied.

      - alert: QgateValueOutOfRange
        expr: >
          sum by (cell) (
            increase(qgate_writes_dropped_total{reason="out_of_range"}[10m]) > 0
            or (qgate_writes_dropped_total{reason="out_of_range"} > 0 and on (instance) time() - qgate_start_time_seconds < 600)
            or (qgate_writes_dropped_total{reason="out_of_range"} > 0 unless qgate_writes_dropped_total{reason="out_of_range"} offset 10m)
          )
        labels: { severity: warning }
        annotations:
          summary: "A station tried to set a value outside its limits in {{ $labels.cell }}"
          action: Find it with qgate log --reason out_of_range.

      - alert: QgateDiskAlmostFull
        expr: >
          qgate_disk_left_seconds < 2 * 86400
          or qgate_disk_free_bytes / qgate_disk_size_bytes < 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The disk of {{ $labels.node }} is almost full"
          action: Run qgate archive, or enlarge the disk.

      - alert: QgateDiskFilling
        expr: >
          qgate_disk_left_seconds < 14 * 86400
          or qgate_disk_free_bytes / qgate_disk_size_bytes < 0.05
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} is filling"
          action: Run qgate archive, or enlarge the disk.

      - alert: QgateNodeDown
        expr: up{job="qgate"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} doesn't answer, so its cells have no spare"
          action: Start the node on its own data folder. Keep that folder even if the machine is replaced.

      - alert: QgatePeerLinkDown
        expr: qgate_peer_connected == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} has no link to {{ $labels.peer }}"
          action: Check that both run, and the network between their peer ports.

      - alert: QgatePeerLinkLossy
        expr: rate(qgate_peer_packets_lost_total[15m]) > rate(qgate_peer_packets_total[15m]) / 2000
        for: 20m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} loses packets on the way to {{ $labels.peer }}"
          action: Check the cables and switch ports between them. `qgate status` names the likely node.

      - alert: QgatePeerUdpBlocked
        expr: qgate_peer_udp_blocked == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} reaches {{ $labels.peer }} by TCP alone, so a lost packet costs writes"
          action: Let UDP through to and from their peer ports.

      - alert: QgateNodeRecovering
        expr: sum by (node) (qgate_cell_recovering) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is still recovering in {{ $value }} cells"
          action: It needs both of its peers. Run qgate status.

      - alert: QgateWritesInDoubt
        expr: >
          sum by (cell) (
            increase(qgate_writes_in_doubt_total[10m]) > 0
            or (
              qgate_writes_in_doubt_total > 0
              and on (instance) time() - qgate_start_time_seconds < 600
            )
            or (qgate_writes_in_doubt_total > 0 unless qgate_writes_in_doubt_total offset 10m)
          )
        labels: { severity: warning }
        annotations:
          summary: "Some writes in {{ $labels.cell }} may or may not have arrived"
          action: Find them with qgate log --outcome in_doubt, and check those registers.

      - alert: QgateWritesLate
        expr: >
          sum by (cell) (
            increase(qgate_writes_late_total[10m]) > 0
            or (qgate_writes_late_total > 0 and on (instance) time() - qgate_start_time_seconds < 600)
            or (qgate_writes_late_total > 0 unless qgate_writes_late_total offset 10m)
          )
        labels: { severity: warning }
        annotations:
          summary: "Some writes in {{ $labels.cell }} were acknowledged after their deadline"
          action: Look for a link that stalls on the way to the controllers.

      - alert: QgateWritesOvertaken
        expr: >
          sum by (cell) (
            increase(qgate_writes_overtaken_total[1h]) > 0
            or (qgate_writes_overtaken_total > 0 and on (instance) time() - qgate_start_time_seconds < 3600)
            or (qgate_writes_overtaken_total > 0 unless qgate_writes_overtaken_total offset 1h)
          )
        labels: { severity: critical }
        annotations:
          summary: "A late write in {{ $labels.cell }} may have undone a newer one"
          action: Find it with qgate log, and check those registers on the controller.

      - alert: QgateWritesDropped
        expr: >
          sum by (cell, reason) (rate(qgate_writes_dropped_total{reason!~"denied|out_of_range"}[5m]))
          / on (cell) group_left sum by (cell) (rate(qgate_writes_total[5m])) > 0.001
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.cell }} drops {{ $value | humanizePercentage }} of its writes: {{ $labels.reason }}"
          action: Run qgate status, which names what was in trouble at the time.

      - alert: QgateStartRefused
        expr: max by (cell, controller, setpoints) (qgate_interlock_missing_setpoints) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.cell }}/{{ $labels.controller }} refuses to start, since {{ $labels.setpoints }} may be missing"
          action: Write those setpoints again, and then the start.

      - alert: QgateWritesSlow
        expr: >
          histogram_quantile(0.99, sum by (cell, le) (rate(qgate_write_wait_seconds_bucket[5m])))
          > max by (cell) (qgate_cell_deadline_seconds) / 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Writes in {{ $labels.cell }} wait for half of their deadline"
          action: Run qgate status, which names any node, disk, link or controller that is slow.

      - alert: QgateControllerSlow
        expr: >
          sum by (cell, controller) (rate(qgate_controller_writes_slow_total[5m]))
          > 0.1 * sum by (cell, controller) (rate(qgate_controller_writes_forwarded_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Writes to {{ $labels.cell }}/{{ $labels.controller }} use over half of their deadline"
          action: Run qgate doctor PLANT --write and apply the result, or have its stations send less.

      - alert: QgateNoHeadroom
        expr: avg_over_time(qgate_headroom_peer_lost_ratio[10m]) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} may not carry its load if a peer is lost"
          action: Give the nodes more cores and event loops, or move cells to other nodes.

      - alert: QgateNodePaused
        expr: rate(qgate_lost_seconds_total{cause="paused"}[5m]) > 0.05
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} stands still for {{ $value | humanizePercentage }} of the time"
          action: Stop whatever freezes it, such as a snapshot, a migration, a crowded hypervisor or swapping.

      - alert: QgateNodeStarved
        expr: rate(qgate_lost_seconds_total{cause="starved"}[5m]) > 0.05
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is kept off its cores for {{ $value | humanizePercentage }} of the time"
          action: Move other work off its cores, and lift any CPU quota that it has.

      - alert: QgateNodeFull
        expr: rate(qgate_lost_seconds_total{cause="full"}[5m]) > 0.05
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is sent more than it can serve for {{ $value | humanizePercentage }} of the time"
          action: Restart it with more event loops (QGATE_LOOPS) and a core for each, or have the stations send less.

      - alert: QgateDiskStalled
        expr: max by (node) (qgate_cell_flush_stalled) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} has stopped flushing"
          action: Stop no other node of its cells until the disk works or is replaced.

      - alert: QgateFlushesSlow
        expr: histogram_quantile(0.99, rate(qgate_flush_seconds_bucket[5m])) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.node }} flushes slowly"
          action: Find what else uses the disk, or replace it.

      - alert: QgateFollowerBehind
        expr: count by (peer) (qgate_cell_lag_records > 10000)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} is far behind in {{ $value }} cells"
          action: Check its disk and network.

      - alert: QgateLeaderUnstable
        expr: sum by (cell) (increase(qgate_leader_changes_total[10m])) > 10
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.cell }} keeps changing its leader"
          action: Run qgate status, which names any node that stalls and any link that loses packets.

      - alert: QgateFenceOff
        expr: qgate_fence_info{mode="off"}
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} could let a late write out"
          action: Remove fence = "off" from the plant file, and run qgate doctor.

      - alert: QgatePlantFilesDiffer
        expr: max by (node) (qgate_peer_plant_differs or qgate_reload_failed) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} refused its plant file, or has another than its peers"
          action: Run qgate status for the cause, and then qgate apply.

      - alert: QgateNodeHasOldFiles
        expr: qgate_files_time_seconds unless on (job, part, digest) topk by (job, part) (1, qgate_files_time_seconds)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} lacks the newest change to the {{ $labels.part }}"
          action: Run qgate status, which says whether the node still honours something revoked.
