# Prometheus alert rules. Use one scrape job per cluster, with a name that starts with "coblob".
# docs/operations.md describes the responses.
groups:
  - name: coblob
    rules:
      - alert: CoblobDataLost
        expr: max by (job) (coblob_lost_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no complete replica and answer data_lost."

      - alert: CoblobAwaitedNodes
        # A node that is starting or cut off reaches fewer nodes than the others, and its count is ignored.
        expr: |
          min by (job) (
            coblob_awaited_nodes
            unless coblob_responsive_nodes < on (job) group_left max by (job) (coblob_responsive_nodes)
          ) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shards are unavailable until {{ $value }} nodes return. coblob status names them."

      - alert: CoblobRecordProblem
        expr: max by (job) (coblob_record_problems) > 0
        labels: {severity: critical}
        annotations:
          summary: etcd has lost records or has an unreadable one, so no daemon can start. See coblob status.

      - alert: CoblobNoQuorum
        expr: max by (job) (coblob_quorum_lease) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node has a quorum, so all reads and writes fail. coblob status names the cause.

      - alert: CoblobIgnoredBranch
        expr: max by (job) (coblob_ignored_branch) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: etcd was restored or copied. Leave one etcd, and run coblob repair-etcd.

      - alert: CoblobEtcdSpaceAlarm
        expr: max by (job) (coblob_etcd_space_alarm) > 0
        labels: {severity: critical}
        annotations:
          summary: etcd has its NOSPACE alarm, so no shard can replace a failed member and no daemon can start.

      - alert: CoblobDiskLogFailing
        expr: coblob_persistence_failing > 0
        labels: {severity: critical}
        annotations:
          summary: The disk of this node's log is full, failing or stalled, so its shards have fewer copies on disk.

      - alert: CoblobUnderReplicated
        expr: |
          min by (job) (
            coblob_under_replicated_shards
            unless coblob_responsive_nodes < on (job) group_left max by (job) (coblob_responsive_nodes)
          ) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have fewer than three replicas. Check etcd and the replica memory."

      - alert: CoblobWritesFailing
        expr: |
          sum by (job) (
            rate(coblob_writes_total{status=~"unavailable|outcome_unknown|out_of_memory|resource_exhausted"}[2m])
          ) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} writes per second fail."

      - alert: CoblobReadsFailing
        expr: sum by (job) (rate(coblob_failed_reads_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} reads per second fail. The nodes' logs name the keys, owners and causes."

      - alert: CoblobEtcdUnreachable
        expr: sum by (job) (rate(coblob_etcd_failures_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Requests to etcd fail. Without etcd, no shard can replace a failed member.

      - alert: CoblobCertificateExpiryImminent
        expr: coblob_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired or does so within 3 days. Its log names the file."

      - alert: CoblobCertificateExpiring
        expr: coblob_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Its log names the file."

      - alert: CoblobNodeDown
        expr: up{job=~"coblob.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, or waits for etcd to start."

      - alert: CoblobNodeNotReady
        expr: coblob_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /ready page names the cause."

      - alert: CoblobVotersMissing
        # A majority expels a silent voter within seconds, unless etcd is down or only three voters are left.
        expr: |
          min by (job) (
            coblob_missing_voters
            unless coblob_responsive_nodes < on (job) group_left max by (job) (coblob_responsive_nodes)
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} voters are missing, so fewer further failures end the quorum. coblob status names them."

      - alert: CoblobPersistenceMixed
        expr: max by (job) (coblob_persistence_mismatched_nodes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes lack persistence.enabled, which the others have. coblob status names them."

      - alert: CoblobReadsSlow
        expr: sum by (job) (rate(coblob_slow_reads_total[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} reads per second wait over 1 s. The nodes' logs name the owners and causes."

      - alert: CoblobCachedReadsBlocked
        expr: |
          avg by (job, cause) (rate(coblob_read_wait_seconds_total{cause=~"no_lease|revalidation|dropped_copy"}[2m]))
          > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "On average, {{ $value | humanize }} reads per node are waiting because of {{ $labels.cause }}."

      - alert: CoblobReplicaMemoryLow
        expr: >
          (coblob_memory_used_bytes{budget="replicas"} - ignoring (budget) group_left coblob_evictable_bytes)
          / coblob_memory_limit_bytes > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of memory.replicas, without evictable blobs."

      - alert: CoblobQuotaNearlyFull
        expr: max by (job, prefix) ((coblob_policy_used_bytes - coblob_policy_evictable_bytes) / coblob_policy_quota_bytes) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The prefix {{ $labels.prefix }} uses {{ $value | humanizePercentage }} of its quota."

      - alert: CoblobPinMemoryFull
        expr: coblob_memory_used_bytes{budget="pins"} / coblob_memory_limit_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Open views of old values fill memory.pins on {{ $labels.instance }}. See coblob status."

      - alert: CoblobPrivateCopies
        expr: increase(coblob_private_copies_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Workers on {{ $labels.instance }} get copies of blobs, because their open views exceed memory.pins."

      - alert: CoblobSlowPeer
        expr: max by (job, peer) (coblob_slowest_peer_write_delay_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writes wait for node {{ $labels.peer }} to answer invalidations."

      - alert: CoblobNodeDegraded
        expr: max by (job, peer, cause) (coblob_degraded_node) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.peer }} is degraded ({{ $labels.cause }}). Check its link and its CPU."

      - alert: CoblobCongested
        expr: max by (job) (avg_over_time(coblob_congested{scope="cluster"}[5m])) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The network or the daemons cannot carry the load, so writes wait and some are refused.

      - alert: CoblobLinkCongested
        expr: |
          avg_over_time(coblob_congested{scope="link"}[5m]) > 0.9
          unless on (job) avg_over_time(coblob_congested{scope="cluster"}[5m]) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} limits its send rate, because its own traffic builds a queue. Check its link."

      - alert: CoblobRepeatedFailovers
        expr: sum by (job) (increase(coblob_takeovers_total[5m])) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Owners are repeatedly suspected. Check the network and the daemons' CPU priority.

      - alert: CoblobHitRatioLow
        expr: |
          rate(coblob_cache_misses_total[5m]) > 100
          and rate(coblob_cache_misses_total[5m]) > 0.02 * rate(coblob_cache_hits_total[5m])
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Over 2% of the reads on {{ $labels.instance }} miss. Check memory.cache."

      - alert: CoblobHugePageCoverageLow
        expr: |
          coblob_mirror_huge_page_bytes / ignoring (budget) (coblob_memory_used_bytes{budget="total"} > 1e8) < 0.8
        for: 30m
        labels: {severity: info}
        annotations:
          summary: "Huge pages back {{ $value | humanizePercentage }} of the mirror on {{ $labels.instance }}."
