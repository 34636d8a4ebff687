# For ten minutes nothing needs a person, and from then on everything goes wrong.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="torc", instance="a"}', values: 1x60 }
      - { series: 'up{job="torc", instance="b"}', values: 1x10 0x50 }
      - { series: 'torc_segments_without_majority{instance="a"}', values: 0x10 1x50 }
      - { series: 'torc_contacts{instance="a"}', values: 9x60 }
      - { series: 'torc_contacts_suspected{instance="a"}', values: 3x60 }
      - { series: 'torc_segments_without_majority{instance="cut-off"}', values: 1x60 }
      - { series: 'torc_contacts{instance="cut-off"}', values: 9x60 }
      - { series: 'torc_contacts_suspected{instance="cut-off"}', values: 9x60 }
      - { series: 'torc_segments_short{instance="a"}', values: 1x60 }
      - { series: 'torc_requests_total{outcome="answered"}', values: 0+1000x60 }
      - { series: 'torc_requests_total{outcome="invalid"}', values: 0+1000x60 }
      - { series: 'torc_requests_total{outcome="unavailable"}', values: 0x10 0+50x50 }
      - { series: 'torc_request_seconds_count{kind="read"}', values: 0+1000x60 }
      - { series: 'torc_request_seconds_bucket{kind="read", le="0.1"}', values: 0+1000x10 10900+900x50 }
      - { series: 'torc_disk_sync_seconds_bucket{instance="a", le="0.1"}', values: 0+100x10 1000x50 }
      - { series: 'torc_disk_sync_seconds_bucket{instance="a", le="0.2"}', values: 0+100x60 }
      - { series: 'torc_disk_sync_seconds_bucket{instance="a", le="+Inf"}', values: 0+100x60 }
      - { series: 'torc_disk_free_bytes{instance="a"}', values: 50x10 5x50 }
      - { series: 'torc_disk_size_bytes{instance="a"}', values: 100x60 }
      - { series: 'torc_disk_full{instance="a"}', values: 0x10 1x50 }
      - { series: 'torc_files_mended_total{instance="a"}', values: 0x10 1x50 }
      - { series: 'torc_damaged_replicas{instance="a"}', values: 0x10 1x50 }
      - { series: 'torc_stored_bytes{instance="a"}', values: 50x10 90x50 }
      - { series: 'torc_room_bytes{instance="a"}', values: 50x10 10x50 }
      - { series: 'torc_stored_bytes{instance="b"}', values: 50x60 }
      - { series: 'torc_room_bytes{instance="b"}', values: 9000x60 }
      - { series: 'torc_node_info{instance="a", site="north", folded_site="north"}', values: 1x60 }
      - { series: 'torc_node_info{instance="b", site="east", folded_site="east"}', values: 1x60 }
      - { series: 'torc_node_info{instance="c", site="East", folded_site="east"}', values: _x10 1x50 }
      - { series: 'torc_segments_needing_site{instance="b"}', values: 0x10 2x50 }
      - { series: 'torc_certificate_expiry_timestamp_seconds{instance="a"}', values: 1210800x60 }
      - { series: 'torc_unreachable{instance="a"}', values: 0x10 1x50 }
      - { series: 'torc_oldest_hold_seconds{instance="a", holder="vault"}', values: 400x10 20000x50 }
      - { series: 'torc_last_backup_age_seconds{instance="a"}', values: 60x10 200000x50 }
      - { series: 'torc_sealed{instance="a"}', values: 0x5 1 0x4 1x50 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{ labels: "{}", value: 18 }]

  # A ring without any backup, and one in which a single node has not read of it.
  - interval: 1m
    input_series:
      - { series: 'torc_last_backup_age_seconds{instance="a"}', values: -1x40 60x40 }
      - { series: 'torc_last_backup_age_seconds{instance="b"}', values: -1x80 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TorcBackupIsOld", alertstate="firing"})
        eval_time: 35m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: count(ALERTS{alertname="TorcBackupIsOld"})
        eval_time: 80m
        exp_samples: []

  # Repairs of five minutes follow each other at two nodes of one site.
  - interval: 5m
    input_series:
      - { series: 'torc_segments_needing_site{instance="a"}', values: 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'torc_segments_needing_site{instance="b"}', values: 0 1 0 1 0 1 0 1 0 1 }
      - { series: 'torc_node_info{instance="a", site="north", folded_site="north"}', values: 1x9 }
      - { series: 'torc_node_info{instance="b", site="north", folded_site="north"}', values: 1x9 }
      - { series: 'torc_node_info{instance="c", site="east", folded_site="east"}', values: 1x9 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TorcSiteCannotBeLost"})
        eval_time: 42m
        exp_samples: []

  # A gateway is at another site than the only one with nodes, and two more are down.
  - interval: 5m
    input_series:
      - { series: 'up{job="torc", instance="a"}', values: 1x9 }
      - { series: 'up{job="torc", instance="b", role="gateway"}', values: 1x9 }
      - { series: 'up{job="torc", instance="c", role="gateway"}', values: 0x9 }
      - { series: 'up{job="torc", instance="d", role="gateway"}', values: 0x9 }
      - { series: 'torc_segments_needing_site{instance="a"}', values: 1x9 }
      - { series: 'torc_node_info{instance="a", site="north", folded_site="north"}', values: 1x9 }
      - { series: 'torc_node_info{instance="b", site="east", folded_site="east"}', values: 1x9 }
      - { series: 'torc_gateway{instance="b"}', values: 1x9 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS)
        eval_time: 42m
        exp_samples: [{ labels: '{alertname="TorcGatewayDown"}', value: 2 }]
