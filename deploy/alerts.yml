# Prometheus rules for the nodes and gateways of one ring, scraped as the job "torc". Gateways have the label role="gateway".
# docs/use/monitoring.md says what to do about each rule. One machine coming or going raises none of them, if the ring has a spare.
#
# After a change: promtool test rules deploy/alerts.test.yml
groups:
  - name: torc
    rules:
      # A node that reaches nobody cannot tell.
      - alert: TorcNoMajority
        expr: max(torc_segments_without_majority and torc_contacts_suspected < torc_contacts) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: Some keys cannot be read or written. }

      # A recovery pauses the ring for seconds, or a minute or so if it is large, unless its command has died.
      - alert: TorcRecoveryUnfinished
        expr: max(torc_sealed) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: A recovery has paused the ring. Run torc recover again to finish it. }

      - alert: TorcRequestsFailing
        expr: |
          sum(rate(torc_requests_total{outcome!~"answered|invalid"}[5m]))
            / sum(rate(torc_requests_total[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations: { summary: "{{ $value | humanizePercentage }} of requests get no answer." }

      - alert: TorcManyNodesDown
        expr: avg(up{job="torc", role!="gateway"}) < 0.75 or absent(up{job="torc"})
        for: 5m
        labels: { severity: page }
        annotations: { summary: More than a quarter of the nodes do not answer. }

      # The requests of its application then fail where no other rule sees them.
      - alert: TorcGatewayDown
        expr: up{job="torc", role="gateway"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The gateway {{ $labels.instance }} does not answer." }

      # By node, because a large ring always has some repair under way.
      - alert: TorcShortOfReplicas
        expr: torc_segments_short > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Segments on {{ $labels.instance }} have lacked a replica for half an hour." }

      - alert: TorcSlowReads
        expr: |
          1 - sum(rate(torc_request_seconds_bucket{kind="read", le="0.1"}[5m]))
            / sum(rate(torc_request_seconds_count{kind="read"}[5m])) > 0.01
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value | humanizePercentage }} of reads take over 100 ms." }

      - alert: TorcNodeUnreachable
        expr: torc_unreachable == 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Peers cannot connect to {{ $labels.instance }}." }

      - alert: TorcSlowDisk
        expr: histogram_quantile(0.9, rate(torc_disk_sync_seconds_bucket[5m])) > 0.1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "One sync in ten on {{ $labels.instance }} takes over 100 ms." }

      - alert: TorcDiskNearlyFull
        expr: torc_disk_free_bytes / torc_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Less than a tenth of the disk of {{ $labels.instance }} is free." }

      - alert: TorcDiskFull
        expr: torc_disk_full > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} is out of room, and takes no more data." }

      - alert: TorcDiskDamaged
        expr: increase(torc_files_mended_total[1d]) > 0 or torc_damaged_stores > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has found damage on its disk." }

      - alert: TorcReplicaDamaged
        expr: torc_damaged_replicas > 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has lost keys to damage, and cannot fetch them again." }

      # By site, since every key has replicas at each.
      - alert: TorcRingNearlyFull
        expr: |
          sum by (site) (torc_stored_bytes * on (instance) group_left (site) torc_node_info)
            / sum by (site) ((torc_stored_bytes + torc_room_bytes) * on (instance) group_left (site) torc_node_info) > 0.85
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The site {{ $labels.site }} has used {{ $value | humanizePercentage }} of its space." }

      # A ring at one site makes no claim to survive it. The brief repairs of a large ring do not count.
      - alert: TorcSiteCannotBeLost
        expr: |
          sum by (site) (min_over_time(torc_segments_needing_site[10m]) * on (instance) group_left (site) torc_node_info) > 0
            and on () count(count by (folded_site) (torc_node_info unless on (instance) torc_gateway == 1)) > 1
        for: 20m
        labels: { severity: ticket }
        annotations: { summary: "Some keys would have no majority without the site {{ $labels.site }}." }

      - alert: TorcSiteSpeltTwoWays
        expr: count by (folded_site) (count by (folded_site, site) (torc_node_info)) > 1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "Nodes spell the site {{ $labels.folded_site }} in several ways." }

      # Every disk keeps what is overwritten meanwhile. Allow for the time that your full backups take.
      - alert: TorcOldHold
        expr: max(torc_oldest_hold_seconds) > 3 * 3600
        labels: { severity: ticket }
        annotations: { summary: "A client holds a revision that is {{ $value | humanizeDuration }} old; `torc status` names it." }

      # This suits a daily backup. With a follower, ten minutes is enough.
      - alert: TorcBackupIsOld
        expr: max(torc_last_backup_age_seconds) > 36 * 3600
        labels: { severity: ticket }
        annotations: { summary: "The last backup is {{ $value | humanizeDuration }} old." }

      - alert: TorcBackupIsOld
        expr: max(torc_last_backup_age_seconds) < 0
        for: 30m
        labels: { severity: ticket, backup: none }
        annotations: { summary: No node knows of any backup of all keys. }

      - alert: TorcCertificateExpiring
        expr: torc_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "A certificate of {{ $labels.instance }} ends within two weeks." }
