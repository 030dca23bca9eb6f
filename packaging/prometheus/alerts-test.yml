# Run with: promtool test rules alerts-test.yml
# Peer a is healthy, and peer b has every trouble.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="muster",instance="a"}', values: 1x2 0 1x40}
      - {series: 'muster_ready{instance="a"}', values: 1x2 0x3 1x40}
      - {series: 'muster_problem{instance="a",code="no_logs"}', values: 0x40}
      - {series: 'muster_query_duration_seconds_count{instance="a",outcome="answered"}', values: 0+100x40}
      - {series: 'muster_query_duration_seconds_count{instance="a",outcome="refused"}', values: 0+1x40}
      - {series: 'muster_ingest_records_total{instance="a",source="zeek-1",outcome="stored"}', values: 0+1000x40}
      - {series: 'muster_ingest_records_total{instance="a",source="zeek-1",outcome="malformed"}', values: 0+1x40}
      - {series: 'muster_exporter_silent{instance="a",source="netflow-2",exporter="1"}', values: 0x40}
      - {series: 'muster_exporter_records_total{instance="a",source="netflow-2",exporter="1"}', values: 0+1000x40}
      - {series: 'muster_exporter_lost_records_total{instance="a",source="netflow-2",exporter="1"}', values: 0x40}
      - {series: 'muster_exporter_lost_datagrams_total{instance="a",source="netflow-2",exporter="1"}', values: 0x40}

      - {series: 'up{job="muster",instance="b"}', values: 0x40}
      - {series: 'muster_ready{instance="b"}', values: 0x40}
      - {series: 'muster_problem{instance="b",code="starting"}', values: 1x40}
      - {series: 'muster_problem{instance="b",code="no_logs"}', values: 1x40}
      - {series: 'muster_problem{instance="b",code="clock_off"}', values: 1x40}
      - {series: 'muster_query_duration_seconds_count{instance="b",outcome="answered"}', values: 0+2x40}
      - {series: 'muster_query_duration_seconds_count{instance="b",outcome="refused"}', values: 0+1x40}
      - {series: 'muster_ingest_records_total{instance="b",source="zeek-1",outcome="stored"}', values: 0+1000x40}
      - {series: 'muster_ingest_records_total{instance="b",source="zeek-1",outcome="malformed"}', values: 0+100x40}
      - {series: 'muster_exporter_silent{instance="b",source="netflow-2",exporter="1"}', values: 1x40}
      - {series: 'muster_exporter_records_total{instance="b",source="netflow-2",exporter="1"}', values: 0+1000x40}
      - {series: 'muster_exporter_lost_records_total{instance="b",source="netflow-2",exporter="1"}', values: 0x40}
      - {series: 'muster_exporter_lost_datagrams_total{instance="b",source="netflow-2",exporter="1"}', values: 0+10x40}
    promql_expr_test:
      - expr: count by (instance, alertname) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{instance="b",alertname="MusterDown"}', value: 1}
          - {labels: '{instance="b",alertname="MusterExporterSilent"}', value: 1}
          - {labels: '{instance="b",alertname="MusterExporterLosing"}', value: 1}
          - {labels: '{instance="b",alertname="MusterNotReady"}', value: 1}
          - {labels: '{instance="b",alertname="MusterSiteAtRisk"}', value: 1}
          - {labels: '{instance="b",alertname="MusterProblem"}', value: 1}
          - {labels: '{instance="b",alertname="MusterQuestionsMissed"}', value: 1}
          - {labels: '{instance="b",alertname="MusterMalformedLogs"}', value: 1}
      - expr: max_over_time(ALERTS{instance="a",alertstate="firing"}[35m])
        eval_time: 35m
        exp_samples: []
