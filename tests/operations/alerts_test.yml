rule_files: [../../deploy/alerts.yml]
evaluation_interval: 1m

tests:
  - name: only the faulty cluster and node raise alerts
    interval: 1m
    input_series:
      - {series: 'coblob_lost_shards{job="coblob", instance="a"}', values: 2+0x20}
      - {series: 'coblob_lost_shards{job="coblob", instance="b"}', values: 2+0x20}
      - {series: 'coblob_lost_shards{job="coblob-healthy", instance="c"}', values: 0+0x20}
      - {series: 'coblob_memory_used_bytes{instance="a", budget="replicas"}', values: 90+0x20}
      - {series: 'coblob_memory_limit_bytes{instance="a", budget="replicas"}', values: 100+0x20}
      - {series: 'coblob_evictable_bytes{instance="a"}', values: 0+0x20}
      - {series: 'coblob_memory_used_bytes{instance="c", budget="replicas"}', values: 90+0x20}
      - {series: 'coblob_memory_limit_bytes{instance="c", budget="replicas"}', values: 100+0x20}
      - {series: 'coblob_evictable_bytes{instance="c"}', values: 50+0x20}
      - {series: 'coblob_policy_used_bytes{job="coblob", prefix="p"}', values: 95+0x20}
      - {series: 'coblob_policy_evictable_bytes{job="coblob", prefix="p"}', values: 0+0x20}
      - {series: 'coblob_policy_quota_bytes{job="coblob", prefix="p"}', values: 100+0x20}
      - {series: 'coblob_memory_used_bytes{instance="b", budget="cache"}', values: 100+0x20}
      - {series: 'coblob_memory_limit_bytes{instance="b", budget="cache"}', values: 100+0x20}
      - {series: 'coblob_writes_total{job="coblob", status="out_of_memory"}', values: 0+1x20}
      - {series: 'coblob_writes_total{job="coblob-healthy", status="version_mismatch"}', values: 0+9x20}
    promql_expr_test:
      - expr: count by (alertname, job, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CoblobDataLost", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobQuotaNearlyFull", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobReplicaMemoryLow", instance="a"}', value: 1}
          - {labels: '{alertname="CoblobWritesFailing", job="coblob"}', value: 1}

  - name: missing replicas raise an alert while no node is ready, and a starting node does not hide them
    interval: 1m
    input_series:
      - {series: 'coblob_ready{job="coblob", instance="a"}', values: 0+0x20}
      - {series: 'coblob_responsive_nodes{job="coblob", instance="a"}', values: 3+0x20}
      - {series: 'coblob_under_replicated_shards{job="coblob", instance="a"}', values: 13+0x20}
      - {series: 'coblob_ready{job="coblob", instance="starting"}', values: 0+0x20}
      - {series: 'coblob_responsive_nodes{job="coblob", instance="starting"}', values: 0+0x20}
      - {series: 'coblob_under_replicated_shards{job="coblob", instance="starting"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (job) (ALERTS{alertname="CoblobUnderReplicated", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{job="coblob"}', value: 1}

  - name: a node that waits to join hides no awaited node and no missing voter
    interval: 1m
    input_series:
      - {series: 'coblob_responsive_nodes{job="coblob", instance="a"}', values: 4+0x20}
      - {series: 'coblob_awaited_nodes{job="coblob", instance="a"}', values: 3+0x20}
      - {series: 'coblob_missing_voters{job="coblob", instance="a"}', values: 1+0x20}
      - {series: 'coblob_responsive_nodes{job="coblob", instance="waiting"}', values: 0+0x20}
      - {series: 'coblob_awaited_nodes{job="coblob", instance="waiting"}', values: 0+0x20}
      - {series: 'coblob_missing_voters{job="coblob", instance="waiting"}', values: 0+0x20}
      - {series: 'coblob_persistence_mismatched_nodes{job="mixed", instance="b"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CoblobAwaitedNodes", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobVotersMissing", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobPersistenceMixed", job="mixed"}', value: 1}

  - name: the loss of the quorum raises an alert, but one node that is cut off does not
    interval: 1m
    input_series:
      - {series: 'coblob_quorum_lease{job="stopped", instance="a"}', values: 0+0x20}
      - {series: 'coblob_missing_voters{job="stopped", instance="a"}', values: 2+0x20}
      - {series: 'coblob_quorum_lease{job="healthy", instance="b"}', values: 1+0x20}
      - {series: 'coblob_missing_voters{job="healthy", instance="b"}', values: 0+0x20}
      - {series: 'coblob_quorum_lease{job="healthy", instance="isolated"}', values: 0+0x20}
      - {series: 'coblob_missing_voters{job="healthy", instance="isolated"}', values: 4+0x20}
      - {series: 'coblob_ignored_branch{job="restored", instance="c"}', values: 1+0x20}
      - {series: 'coblob_etcd_space_alarm{job="full", instance="d"}', values: 1+0x20}
      - {series: 'coblob_persistence_failing{job="full", instance="d"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CoblobNoQuorum", job="stopped"}', value: 1}
          - {labels: '{alertname="CoblobVotersMissing", job="stopped"}', value: 1}
          - {labels: '{alertname="CoblobIgnoredBranch", job="restored"}', value: 1}
          - {labels: '{alertname="CoblobEtcdSpaceAlarm", job="full"}', value: 1}
          - {labels: '{alertname="CoblobDiskLogFailing", job="full"}', value: 1}

  - name: lasting read failures and waits raise alerts, but one failover and ordinary misses do not
    interval: 1m
    input_series:
      - {series: 'coblob_failed_reads_total{job="failing", instance="a"}', values: 0+1x20}
      - {series: 'coblob_slow_reads_total{job="slow", instance="b"}', values: 0+1x20}
      - {series: 'coblob_read_wait_seconds_total{job="blocked", instance="c", cause="no_lease"}', values: 0+60x20}
      - {series: 'coblob_read_wait_seconds_total{job="healthy", instance="d", cause="new_key"}', values: 0+300x20}
      - {series: 'coblob_read_wait_seconds_total{job="healthy", instance="d", cause="dropped_copy"}', values: 0+1x20}
      - {series: 'coblob_read_wait_seconds_total{job="healthy", instance="d", cause="no_lease"}', values: 0x17 99x2}
      - {series: 'coblob_failed_reads_total{job="healthy", instance="d"}', values: 0x17 50x2}
      - {series: 'coblob_slow_reads_total{job="healthy", instance="d"}', values: 0x17 50x2}
    promql_expr_test:
      - expr: count by (alertname, job, cause) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CoblobReadsFailing", job="failing"}', value: 1}
          - {labels: '{alertname="CoblobReadsSlow", job="slow"}', value: 1}
          - {labels: '{alertname="CoblobCachedReadsBlocked", job="blocked", cause="no_lease"}', value: 1}

  - name: certificates raise a warning and then a critical alert before they expire
    interval: 1m
    input_series:
      - {series: 'coblob_certificate_expiry_timestamp_seconds{instance="one-day"}', values: 86400+0x5}
      - {series: 'coblob_certificate_expiry_timestamp_seconds{instance="ten-days"}', values: 864000+0x5}
      - {series: 'coblob_certificate_expiry_timestamp_seconds{instance="hundred-days"}', values: 8640000+0x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="CoblobCertificateExpiryImminent", instance="one-day"}', value: 1}
          - {labels: '{alertname="CoblobCertificateExpiring", instance="one-day"}', value: 1}
          - {labels: '{alertname="CoblobCertificateExpiring", instance="ten-days"}', value: 1}

  - name: lasting congestion and degradation raise alerts that name their scope and cause
    interval: 1m
    input_series:
      - {series: 'coblob_congested{job="all-links", instance="a", scope="cluster"}', values: 1+0x20}
      - {series: 'coblob_congested{job="all-links", instance="a", scope="link"}', values: 1+0x20}
      - {series: 'coblob_congested{job="one-link", instance="b", scope="cluster"}', values: 0+0x20}
      - {series: 'coblob_congested{job="one-link", instance="b", scope="link"}', values: 1+0x20}
      - {series: 'coblob_congested{job="burst", instance="c", scope="cluster"}', values: 0+0x17 1+0x2}
      - {series: 'coblob_degraded_node{job="one-link", instance="b", peer="d", cause="slow"}', values: 1+0x20}
      - {series: 'coblob_degraded_node{job="one-link", instance="e", peer="d", cause="slow"}', values: 1+0x20}
      - {series: 'coblob_degraded_node{job="burst", instance="c", peer="f", cause="slow"}', values: _x20 1}
      - {series: 'coblob_slowest_peer_write_delay_seconds{job="one-link", peer="d"}', values: 0.2+0x20}
      - {series: 'coblob_slowest_peer_write_delay_seconds{job="burst", peer="f"}', values: 0.05+0x20}
    promql_expr_test:
      - expr: count by (alertname, job, instance, peer, cause) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CoblobCongested", job="all-links"}', value: 1}
          - {labels: '{alertname="CoblobLinkCongested", job="one-link", instance="b"}', value: 1}
          - {labels: '{alertname="CoblobNodeDegraded", job="one-link", peer="d", cause="slow"}', value: 1}
          - {labels: '{alertname="CoblobSlowPeer", job="one-link", peer="d"}', value: 1}

  - name: faults of nodes and of etcd raise alerts
    interval: 1m
    input_series:
      - {series: 'coblob_awaited_nodes{job="coblob", instance="a"}', values: 1+0x40}
      - {series: 'coblob_record_problems{job="coblob", instance="a"}', values: 1+0x40}
      - {series: 'coblob_under_replicated_shards{job="coblob", instance="a"}', values: 3+0x40}
      - {series: 'coblob_ready{job="coblob", instance="a"}', values: 1+0x40}
      - {series: 'coblob_etcd_failures_total{job="coblob", instance="a"}', values: 0+1x40}
      - {series: 'coblob_takeovers_total{job="coblob", instance="a"}', values: 0+1x40}
      - {series: 'up{job="coblob", instance="b"}', values: 0+0x40}
      # A node that is cut off sees missing replicas and nodes that the others do not miss.
      - {series: 'coblob_ready{job="coblob-split", instance="c"}', values: 0+0x40}
      - {series: 'coblob_under_replicated_shards{job="coblob-split", instance="c"}', values: 9+0x40}
      - {series: 'coblob_responsive_nodes{job="coblob-split", instance="c"}', values: 1+0x40}
      - {series: 'coblob_responsive_nodes{job="coblob-split", instance="d"}', values: 4+0x40}
      - {series: 'coblob_awaited_nodes{job="coblob-split", instance="c"}', values: 2+0x40}
      - {series: 'coblob_awaited_nodes{job="coblob-split", instance="d"}', values: 0+0x40}
      - {series: 'coblob_takeovers_total{job="coblob-split", instance="d"}', values: 0 8+0x39}
      - {series: 'up{job="other", instance="e"}', values: 0+0x40}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CoblobAwaitedNodes", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobRecordProblem", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobUnderReplicated", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobEtcdUnreachable", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobRepeatedFailovers", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobNodeDown", job="coblob"}', value: 1}
          - {labels: '{alertname="CoblobNodeNotReady", job="coblob-split"}', value: 1}

  - name: problems of the mirror raise alerts on their node
    interval: 1m
    input_series:
      - {series: 'coblob_private_copies_total{instance="a"}', values: 0+1x40}
      - {series: 'coblob_private_copies_total{instance="b"}', values: 7+0x40}
      - {series: 'coblob_memory_used_bytes{instance="a", budget="pins"}', values: 95+0x40}
      - {series: 'coblob_memory_limit_bytes{instance="a", budget="pins"}', values: 100+0x40}
      - {series: 'coblob_cache_misses_total{instance="a"}', values: 0+60000x40}
      - {series: 'coblob_cache_hits_total{instance="a"}', values: 0+600000x40}
      - {series: 'coblob_memory_used_bytes{instance="a", budget="total"}', values: 1000000000+0x40}
      - {series: 'coblob_mirror_huge_page_bytes{instance="a"}', values: 500000000+0x40}
      - {series: 'coblob_cache_misses_total{instance="b"}', values: 0+60000x40}
      - {series: 'coblob_cache_hits_total{instance="b"}', values: 0+60000000x40}
      - {series: 'coblob_memory_used_bytes{instance="b", budget="total"}', values: 1000000+0x40}
      - {series: 'coblob_mirror_huge_page_bytes{instance="b"}', values: 0+0x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="CoblobPinMemoryFull", instance="a"}', value: 1}
          - {labels: '{alertname="CoblobPrivateCopies", instance="a"}', value: 1}
          - {labels: '{alertname="CoblobHitRatioLow", instance="a"}', value: 1}
          - {labels: '{alertname="CoblobHugePageCoverageLow", instance="a"}', value: 1}
