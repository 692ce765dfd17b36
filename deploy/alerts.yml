# Prometheus alert rules. Scrape each node's --debug-addr at /metrics, with one job for each cell.
# The first five groups follow the promises of docs/reference/promises.md.

groups:
  - name: saved
    rules:
      - alert: KitelineCopiesMissing
        expr: kiteline_store_wanting_packs != 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} lacks packs that belong on it. If the count does not fall, bring the other stores back."}
      - alert: KitelineZonesUnaudited
        expr: kiteline_store_zones_unaudited > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not checked its packs under the present zones, so a restart would wait for a lost zone. See its log."}
      - alert: KitelineLedgerRefused
        expr: kiteline_ledger_refused > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses the ledger, which is another cell's, has gone backward or is too new. Its log says what to do."}
      - alert: KitelineRelayDropsUnsavedMedia
        expr: increase(kiteline_relay_log_dropped_bytes_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has neither disk nor memory for media that is not saved. Free its disk, and bring back the mixers and the stores."}
      - alert: KitelineRelaySocketOverflows
        expr: increase(kiteline_relay_overflowed_datagrams_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} could not read all that came, and may have lost speech. Look for a pause, a flood, or something else on its cores."}
      - alert: KitelineDiskRots
        expr: increase(kiteline_store_damaged_packs_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has found and replaced damaged packs. Replace its disk."}
      - alert: KitelineStoreRefuses
        expr: increase(kiteline_store_refused_packs_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, failing or too slow."}

  - name: seats
    rules:
      - alert: KitelineRelayRefusedANonce
        expr: kiteline_relay_nonce_reuses_total > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has dropped packets that would have reused an SRTP nonce. Nothing was exposed. Please report the bug."}
      - alert: KitelineLedgerHasNoLeader
        expr: max by (job) (kiteline_ledger_leader) == 0 or min by (job) (kiteline_ledger_lost_seconds) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Speakers still talk, but feeds hold and seats cannot change. Start every control node, or your own etcd."}
      - alert: KitelineHasNoControl
        expr: |
          count by (job) (up) and count by (job) (last_over_time(kiteline_control_rooms[1d]))
            unless count by (job) (kiteline_control_rooms)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No control node answers, so seats cannot change and no room fails over. Start every control node."}
      - alert: KitelineSeatChangesAreSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(kiteline_control_change_seconds_bucket[5m]))) > 0.5
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Seat changes near their limit of 1 s. Look at the control nodes' disks and CPU."}

  - name: speaker-delay
    rules:
      - alert: KitelineRelayIsSlow
        expr: histogram_quantile(0.99, sum by (job, le, instance) (rate(kiteline_relay_step_seconds_bucket[2m]))) > 0.05
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is adding to speakers' delay. Something else may be using its cores."}

  - name: live
    rules:
      - alert: KitelineFeedsAreLate
        expr: histogram_quantile(0.99, sum by (job, le) (rate(kiteline_edge_announce_delay_seconds_bucket[2m]))) > 1.5
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Viewers' buffers are nearly used up. Compare the mixers' cut lag with the stores' save time."}
      - alert: KitelineFeedsLackARole
        expr: |
          (
            max by (job, role) (kiteline_control_nodes{state="down", role!="far_relay"}) > 0
              or max by (job, role) (max_over_time(kiteline_control_nodes{role!~"store|far_relay"}[1d])) > 0 and on (job) kiteline_control_nodes
          ) unless (
            max by (job, role) (sum by (job, role, instance) (kiteline_control_nodes{state!="down", role!="store"})) >= 1
              or max by (job, role) (sum by (job, role, instance) (kiteline_control_nodes{state!="down", role="store"})) >= 2
              or max by (job, role) (label_replace(kiteline_control_on_s3, "role", "store", "", "")) == 1
          )
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Feeds hold, or soon will, for lack of a {{ $labels.role }}. Start one."}
      - alert: KitelineFeedsStandStill
        expr: sum by (job) (kiteline_mixer_held_feeds) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} feeds are over 7 s behind. Look at the mixers' ways to the relays, the stores and the ledger."}
      - alert: KitelineRoomsAreUnserved
        expr: max by (job) (kiteline_control_unserved_rooms) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} rooms have lost their mixer or their relays, and no other takes them. Start one, with the codec if it is a mixer."}
      - alert: KitelineEdgesFail
        expr: sum by (job) (rate(kiteline_edge_failed_total[1m])) > 0.1 * sum by (job) (rate(kiteline_edge_served_total[1m]))
        for: 90s
        labels: {severity: page}
        annotations: {summary: "Viewers get errors. Look at the edges' ways to the stores and the ledger."}
      - alert: KitelineNoEdgeIsReady
        expr: max by (job) (kiteline_edge_ready) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No edge can serve the feeds. Each one's /readyz says why. Look at their ways to the stores and the ledger."}
      - alert: KitelineFeedsSkipped
        expr: increase(kiteline_mixer_jumps_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "An outage was too long to fill, and some feeds lack that time."}

  - name: capacity
    rules:
      - alert: KitelineNearlyFull
        expr: max by (job, resource) (kiteline_control_fill) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The cell will soon refuse rooms for lack of {{ $labels.resource }}. Add a node, or free space on the disks."}
      - alert: KitelineStoreWillFill
        expr: |
          predict_linear(kiteline_store_free_bytes[30m], 6 * 3600) < 0
            or predict_linear(kiteline_store_free_inodes[30m], 6 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "At this rate the disk of {{ $labels.instance }} is full within six hours. Delete recordings, or add a store."}
      - alert: KitelineDiskIsLow
        expr: max by (job, node) (kiteline_control_disk_fill) > 0.95
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.node }} is short of bytes or inodes, and may close admission. See 'A full disk' in docs/operations/monitoring.md."}
      - alert: KitelineDiskIsFull
        expr: max by (job, node) (kiteline_control_disk_full) == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.node }} cannot write to its disk. With a second like it, feeds hold. See 'A full disk' in docs/operations/monitoring.md."}
      - alert: KitelineNodeIsDown
        expr: max by (job, role) (kiteline_control_nodes{state=~"down|degraded"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A {{ $labels.role }} is down or degraded, and the cell is living on its reserve."}
      - alert: KitelineOneZoneHoldsTheLedger
        expr: max by (job) (kiteline_control_zone_holds_ledger) == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "One zone holds so many of the ledger's members that its loss would stop every feed. `kiteline node list` names it."}

  - name: queues
    rules:
      - alert: KitelineWebhookFails
        expr: |
          sum by (job) (increase(kiteline_control_webhook_deliveries_total{accepted="false"}[10m])) > 0
            unless sum by (job) (increase(kiteline_control_webhook_deliveries_total{accepted="true"}[10m])) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The webhook's receiver accepts nothing. Rooms are rate-limited as their events pile up. The control nodes' logs say why."}
      - alert: KitelineQueueOverflows
        expr: |
          rate(kiteline_control_queue_overflows_total[5m]) > 0
            or rate(kiteline_control_shed_total[5m]) > 1
            or rate(kiteline_connections_evicted_total[5m]) > 0
            or rate(kiteline_mixer_parts_overflowed_total[5m]) > 0
            or rate(kiteline_relay_unsent_datagrams_total[5m]) > 0
            or rate(kiteline_relay_dropped_peer_runs_total[5m]) > 0
            or rate(kiteline_relay_refused_offers_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A bounded queue on {{ $labels.instance }} keeps overflowing."}
