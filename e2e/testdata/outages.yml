# For `promtool test rules`. The cell "ill" has the outage, and the cell "well" must not hide it.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: no leader
    interval: 15s
    input_series:
      - {series: 'kiteline_ledger_leader{job="well"}', values: 1+0x12}
      - {series: 'kiteline_ledger_leader{job="ill"}', values: 0+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineLedgerHasNoLeader", job="ill"}', value: 1}]
  - name: an operator's etcd is down
    interval: 15s
    input_series:
      - {series: 'kiteline_ledger_lost_seconds{job="well"}', values: 0+0x12}
      - {series: 'kiteline_ledger_lost_seconds{job="ill"}', values: 0+15x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineLedgerHasNoLeader", job="ill"}', value: 1}]
  - name: every node is down
    interval: 15s
    input_series:
      - {series: 'up{job="well"}', values: 1+0x12}
      - {series: 'kiteline_control_rooms{job="well"}', values: 1+0x12}
      - {series: 'up{job="ill"}', values: 1 0+0x11}
      - {series: 'kiteline_control_rooms{job="ill"}', values: 1 stale}
      - {series: 'up{job="other"}', values: 0+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineHasNoControl", job="ill"}', value: 1}]
  - name: every mixer is down
    interval: 15s
    input_series:
      - {series: 'kiteline_control_nodes{job="well", role="mixer", state="up"}', values: 2+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="down"}', values: 2+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="up"}', values: 0+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineFeedsLackARole", job="ill"}', value: 1}]
  - name: two stores of three are down
    interval: 15s
    input_series:
      - {series: 'kiteline_control_nodes{job="well", role="mixer", state="up"}', values: 2+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="down"}', values: 2+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="up"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="b", role="store", state="up"}', values: 1+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineFeedsLackARole", job="ill"}', value: 1}]
  - name: feeds hold although every node is up
    interval: 15s
    input_series:
      - {series: 'kiteline_mixer_held_feeds{job="ill"}', values: 3+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineFeedsStandStill", job="ill"}', value: 1}]
  - name: no edge reaches a store
    interval: 15s
    input_series:
      - {series: 'kiteline_edge_ready{job="well", instance="a"}', values: 0+0x12}
      - {series: 'kiteline_edge_ready{job="well", instance="b"}', values: 1+0x12}
      - {series: 'kiteline_edge_ready{job="ill", instance="a"}', values: 0+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineNoEdgeIsReady", job="ill"}', value: 1}]
  - name: one mixer and one store are down
    interval: 15s
    input_series:
      - {series: 'kiteline_control_nodes{job="well", role="mixer", state="up"}', values: 2+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="down"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="up"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="down"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="up"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="degraded"}', values: 1+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: []
  - name: every edge has left the cell
    interval: 15s
    input_series:
      - {series: 'kiteline_control_nodes{job="ill", role="edge", state="up"}', values: 2 0+0x11}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineFeedsLackARole", job="ill"}', value: 1}]
  - name: the edges cannot read
    interval: 15s
    input_series:
      - {series: 'kiteline_edge_failed_total{job="ill"}', values: 0+10x12}
      - {series: 'kiteline_edge_served_total{job="ill"}', values: 0+10x12}
      - {series: 'kiteline_edge_served_total{job="well"}', values: 0+9000x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineEdgesFail", job="ill"}', value: 1}]
  - name: one store of two is down, on S3 and on disks
    interval: 15s
    input_series:
      - {series: 'kiteline_control_on_s3{job="well", instance="a"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="well", instance="a", role="store", state="down"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="well", instance="a", role="store", state="up"}', values: 1+0x12}
      - {series: 'kiteline_control_on_s3{job="ill", instance="a"}', values: 0+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="down"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="store", state="up"}', values: 1+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineFeedsLackARole", job="ill"}', value: 1}]
  - name: every mixer is down, on S3
    interval: 15s
    input_series:
      - {series: 'kiteline_control_on_s3{job="ill", instance="a"}', values: 1+0x12}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="down"}', values: 2+0x12}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KitelineFeedsLackARole", job="ill"}', value: 1}]
  - name: the webhook's receiver is dead, and another fails now and then
    interval: 1m
    input_series:
      - {series: 'kiteline_control_webhook_deliveries_total{job="well", accepted="true"}', values: 0+50x20}
      - {series: 'kiteline_control_webhook_deliveries_total{job="well", accepted="false"}', values: 0+2x20}
      - {series: 'kiteline_control_webhook_deliveries_total{job="ill", accepted="true"}', values: 0 900+0x19}
      - {series: 'kiteline_control_webhook_deliveries_total{job="ill", accepted="false"}', values: 0+2x20}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="KitelineWebhookFails", job="ill"}', value: 1}]
