# For `promtool test rules`. A mixer has died with five rooms, and the one that is left cannot take them.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: rooms stay on a dead mixer
    interval: 15s
    input_series:
      - {series: 'kiteline_control_rooms{job="ill", instance="a"}', values: 5+0x20}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="down"}', values: 1+0x20}
      - {series: 'kiteline_control_nodes{job="ill", instance="a", role="mixer", state="up"}', values: 1+0x20}
      - {series: 'kiteline_control_unserved_rooms{job="ill", instance="a"}', values: 5+0x20}
      - {series: 'kiteline_control_unserved_rooms{job="well", instance="c"}', values: 0 5 0+0x18}
      - {series: 'kiteline_mixer_rooms{job="ill", instance="b"}', values: 0+0x20}
      - {series: 'kiteline_mixer_held_feeds{job="ill", instance="b"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="KitelineRoomsAreUnserved", job="ill"}', value: 1}]
