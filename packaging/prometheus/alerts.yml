# Alert rules for a Muster peer. They expect it to be scraped as the job "muster":
#
#   rule_files: [/usr/share/doc/muster/alerts.yml]
#   scrape_configs:
#     - job_name: muster
#       static_configs: [{targets: ["127.0.0.1:8400"]}]
groups:
  - name: muster
    rules:
      - alert: MusterDown
        expr: up{job="muster"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The peer at {{ $labels.instance }} does not answer, so the pact's answers leave this site out."

      - alert: MusterNotReady
        expr: muster_ready == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The peer at {{ $labels.instance }} is not ready. `muster status` says what it waits for."

      # In these states the site's part of an answer is missing or misleading, or soon will be.
      - alert: MusterSiteAtRisk
        expr: muster_problem{code=~"recovering|disk_stalled|store_damaged|no_logs|source_failing|disk_nearly_full|work_stuck|internal_error"} == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The peer at {{ $labels.instance }} reports {{ $labels.code }}. `muster status` says what to do."

      # Every other problem, including any that a later release adds. MusterNotReady covers `starting`.
      - alert: MusterProblem
        expr: muster_problem{code!~"recovering|disk_stalled|store_damaged|no_logs|source_failing|disk_nearly_full|work_stuck|internal_error|starting"} == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The peer at {{ $labels.instance }} reports {{ $labels.code }}. `muster status` says what to do."

      - alert: MusterQuestionsMissed
        expr: |
          sum without (outcome) (increase(muster_query_duration_seconds_count{outcome=~"refused|overloaded|error"}[15m])) >= 5
            and
          sum without (outcome) (increase(muster_query_duration_seconds_count{outcome=~"refused|overloaded|error"}[15m]))
            > 0.1 * sum without (outcome) (increase(muster_query_duration_seconds_count[15m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over a tenth of the questions at {{ $labels.instance }} get no answer. See `muster members --problems`."

      - alert: MusterMalformedLogs
        expr: |
          sum without (outcome) (increase(muster_ingest_records_total{outcome="malformed"}[15m]))
            > 0.05 * sum without (outcome) (increase(muster_ingest_records_total[15m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the records from {{ $labels.source }} at {{ $labels.instance }} cannot be read."

      - alert: MusterExporterSilent
        expr: muster_exporter_silent == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Exporter {{ $labels.exporter }} of {{ $labels.source }} at {{ $labels.instance }} has fallen silent. /v1/sources gives its address."

      # A lost datagram counts as one record, though most hold dozens.
      - alert: MusterExporterLosing
        expr: |
          increase(muster_exporter_lost_records_total[15m]) + increase(muster_exporter_lost_datagrams_total[15m])
            > 0.001 * increase(muster_exporter_records_total[15m])
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Datagrams from exporter {{ $labels.exporter }} of {{ $labels.source }} at {{ $labels.instance }} keep getting lost."
