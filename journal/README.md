# Journal

Each file records a problem, the options that were tried, their measurements and the choice. It describes the code of its time, so a
later entry can replace its design or its names: *guardians* are now grantors, and slow-node *verdicts* are [capacity levels](work-follows-capacity.md).
[docs/](../docs/architecture.md) describes the present code.

## Design decisions

### Protocol

- [Structure of the protocol](protocol-structure.md)
- [Default read consistency](read-consistency.md)
- [Rolling upgrades: a version in each frame, and a cluster version in the records](message-versions.md)
- [Time to live: where it starts, cached copies, and listings](time-to-live.md)
- [Bounded work per event](bounded-work.md)
- [Subscriptions](subscriptions.md)
- [The Java client](java-client.md)
- [The resident size of a worker, and free-threaded Python](resident-size.md)
- [Datasets](datasets.md)
- [Quotas, eviction and `set_ttl`](policies.md)
- [Cache-only nodes](cache-only-nodes.md)
- [Which parent a child gets](parent-choice.md)
- [Cache-only nodes on many machines](thousand-machines.md)
- [Surviving a power loss](persistence.md)
- [A restart that keeps its replicas](restart-keeps-replicas.md)
- [A returning node waited for the memory of its own old values](kept-replicas-hold-old-values.md)
- [The rate of a refill](refill.md)
- [Generation numbers that never repeat](dataset-generation-numbers.md)
- [Bounding the disk log](disk-log-space.md)
- [How a call learns that a loss was accepted](history-id.md)
- [How a cluster with mixed persistence settings behaves](mixed-persistence.md)

### Leases and failure detection

- [Read leases](read-leases.md)
- [The tail of hot writes](hot-write-tail.md)
- [Node leases](node-leases.md)
- [Lease renewal](lease-renewal.md)
- [Leases across failure domains](leases-across-failure-domains.md)
- [The lease clock](lease-clock.md)
- [Failure detection and degraded nodes](failure-detection.md)

### Failover

- [Failover and recovery](recovery.md)
- [Passing the directory on at a handover](directory-transfer.md)
- [The cost of a failure in a large cluster](failure-cost.md)
- [When a shard is lost, and what is left of it](data-loss.md)
- [Planned stops and the saved file](planned-stops.md)

### Records and quorum

- [The record log in etcd](record-log.md)
- [Confirmation rounds](confirmation-rounds.md)
- [The quorum lease and its duration](quorum-lease.md)
- [Starts, stops and repairs under a quorum](starts-and-repairs.md)
- [Forgetting departed nodes](departed-nodes.md)
- [etcd's NOSPACE alarm](space-alarm.md)
- [Surviving one mistake of an operator, a clock or etcd](operator-mistakes.md)
- [etcd client](etcd-client.md)

### Placement and slow nodes

- [Work follows measured capacity](work-follows-capacity.md)
- [Why shards kept moving on busy machines](moves-on-busy-hosts.md)
- [Moves, evictions and the load at full size](full-size-moves.md)
- [One placement function over a table of all nodes](placement-table.md)
- [Slow nodes without modes](slow-nodes.md)
- [Relieving a slow node sooner](slow-node-relief.md)
- [Nodes that are slow but alive](slow-sharers.md)
- [A second slow member waited for the first joiner](second-slow-member.md)

### Writes

- [Invalidation fan-out](invalidation-fan-out.md)
- [Relays and chains on a noisy network](relay-planning.md)
- [Hot writes and small writes](hot-writes.md)
- [The hops of a hot write on machines](hot-write-hops.md)
- [Storm tuning](storm-tuning.md)
- [Sources, cancellation and the wait for sharers](large-value-sources.md)
- [Handing a large value to the daemon](large-value-staging.md)

### Reads

- [The cold read path](read-path.md)
- [The inline hit, and the hit without a fence](inline-hit.md)
- [Misses](misses.md)
- [Misses from a backup](backup-reads.md)
- [A miss takes the fastest replica](fastest-replica.md)
- [Prefetching new keys (rejected)](prefetch.md)
- [Fewer hedged misses on weak nodes](weak-node-hedging.md)

### Shared memory

- [The arena](arena.md)
- [Placement by read rate](hot-placement.md)
- [Huge pages during a bulk load](huge-pages.md)
- [Eviction and the refill limit](eviction.md)
- [The memory limit](memory-limit.md)
- [Bounded steps in the mirror](bounded-mirror-steps.md)
- [Core files without blobs](core-files.md)
- [A mirror on hugetlb pages](hugetlb-mirror.md)
- [Where a worker maps the mirror](reader-addresses.md)

### Network and overload

- [Peer transport](transport.md)
- [One budget of connections](connection-budget.md)
- [Congestion control](congestion-control.md)
- [Pacing the transfers of large values](transfer-control.md)
- [Overload](overload.md)
- [Recovery traffic](recovery-traffic.md)
- [Deleting the recovery mode](no-recovery-mode.md)
- [Fewer packets](fewer-packets.md)
- [TLS records](tls-records.md)
- [Delayed acknowledgements](delayed-acknowledgements.md)
- [A longer write interval for weak nodes and relayed rounds (reverted)](long-write-interval.md)
- [The fewest packets of the reference load](packet-floor.md)
- [The rate limit queued the writes of busy hosts](rate-limit-on-busy-hosts.md)
- [Aggregators for weak nodes](weak-node-aggregators.md)
- [Writing to all peers in bursts](write-bursts.md)

### The daemon

- [The control thread: priority and bounded work](control-thread.md)
- [The cost of a message](message-cost.md)
- [Batches of misses and writes](batched-operations.md)
- [Polling and pacing](polling-and-pacing.md)
- [Signaling between a worker and its daemon](worker-signaling.md)
- [Access rules](access-rules.md)

### Clients

- [A gateway for Redis clients](redis-gateway.md)
- [Views and calls across fork, close and daemon restarts](client-lifecycle.md)
- [Waiting for asynchronous writes at the end of a client](closing-clients.md)
- [Calls that wait without a thread](background-calls.md)
- [The cost of a call from Python](python-bindings.md)
- [Lifetimes and threads in the Python package](python-lifetimes.md)
- [Formats for arrays and tables](array-formats.md)
- [The archive of export and import](export.md)
- [An import gives each put an absolute expiry](absolute-expiry.md)

### Tests and tools

- [Deterministic simulator](simulator.md)
- [Simulating restores of etcd under a quorum](simulating-etcd-errors.md)
- [The first run of all mutations](mutation-run.md)
- [Delay traces and a loaded simulator](delay-traces.md)
- [Simulating busy machines](busy-hosts.md)
- [Benchmark and checker](benchmark.md)
- [The local cluster and the fault suite](local-cluster.md)
- [Fuzzing](fuzzing.md)
- [Build and CI time](build-time.md)
- [The simulated load omitted most writes](full-rate-simulator.md)

## Measurements and reviews

- [Where the main job's time goes](where-the-time-goes.md)
- [The release candidate of 0.5.0 on 400 machines](release-run.md)
- [Runs on many machines](many-machines.md)
- [The limits of writes, misses and repair](speed-limits.md)
- [What the quorum costs](quorum-costs.md)
- [What the fixes of 0.4.0 cost](cost-of-the-fixes.md)
- [Timing of release 0.3.0](release-runs.md)
- [The runs on one machine behind the figures of release 0.2.0](local-runs.md)
- [The runs behind the figures of release 0.1.0](first-release-runs.md)
- [Baseline](baseline.md)
- [Benchmark beside LMDB and Redis](peer-benchmark.md)
- [Independent promise check](promise-check.md)
- [Promise check of 0.5.0](promise-check-0.5.0.md)
- [Tests that the quorum changed](quorum-test-changes.md)
- [Tests that revocations, restarts, upgrades and policies changed](redesign-test-changes.md)
- [Tests that the last fixes of 0.5.0 changed, and a test of those fixes](release-test-changes.md)
- [Rechecked findings of earlier releases](rechecked-overload-findings.md)
- [Three tests that had never been seen to fail](tests-seen-to-fail.md)
- [Review of the test changes after 0.5.0](test-changes-after-0.5.0.md)
- [Both traces on 0.5.0 and 0.6.0](traces-after-0.5.0.md)
- [100,000 seeds after the first fixes of 0.6.0](seeds-after-the-first-fixes.md)
- [Test changes of the speed work](test-changes-of-the-speed-work.md)
- [Relieving weak machines, on real ones](weak-machines-run.md)
- [100,000 seeds after the speed work of 0.6.0](seeds-after-the-speed-work.md)
- [The storm after the fixes of 0.6.0](storm-after-0.6.0-fixes.md)

## Defects

In the order of their file names. The [known issues](../docs/known-issues.md) are those that remain.

- [The version of an absence fell](absence-version-fell.md)
- [`accept-data-loss` reported no loss while the disk logs loaded](acceptance-denied-an-undecided-loss.md)
- [`accept-data-loss` printed a refusal although the salvage completed](acceptance-refused-during-salvage.md)
- [A failover at the end of a partition hides a fork](adopted-record-hides-a-fork.md)
- [Cached reads of background calls asked the daemon at the limit on views](asyncio-batch-misses-at-the-view-limit.md)
- [The asyncio `close` blocked its event loop](asyncio-close-blocked-the-loop.md)
- [A slow backfill chased the results of new writes](backfill-chased-write-results.md)
- [A backfill copied write results that nobody could ask for](backfill-copied-abandoned-results.md)
- [Private copies of a batch blocked the client, and a snapshot repeated them](background-copies-held-the-mutex.md)
- [A background task's `flush` hid a failure from `wait_for(client.flush())`](background-flush-hid-failure.md)
- [Replies of backups dropped cached copies on saturated links](backup-reply-dropped-copies.md)
- [Backups failed, or were replaced, beside a damaged or deleted dataset](backups-beside-damaged-datasets.md)
- [An owner revoked a healthy node's read lease after its own isolation](brief-isolation-revoked-a-healthy-reader.md)
- [Budgets that exceed the arena were accepted silently](budgets-that-do-not-fit.md)
- [A failed batch read of the C API left its statuses unwritten](c-batch-left-statuses-unfilled.md)
- [Calls in exit handlers used freed memory](calls-in-exit-handlers.md)
- [Cancelled listings blocked their client](cancelled-listings-kept-slots.md)
- [Cancelled reads blocked the client](cancelled-reads-kept-slots.md)
- [Waiting writes block the other calls of their client](cancelled-writes-keep-slots.md)
- [`--check` passed although the start failed](check-missed-start-failures.md)
- [The simulator's checker rejected a salvaged put](checker-rejected-a-salvaged-put.md)
- [The exit thread of a `multiprocessing` child dropped writes or deadlocked](child-exit-thread.md)
- [A cache-only node answered `unavailable` while all shards were lost](child-hid-lost-shards.md)
- [A cache-only node kept its history ID under a parent of 0.5.0](child-kept-a-stale-history.md)
- [A child that was forked just after close kept its parent's pins](child-kept-socket-of-closed-client.md)
- [A forked child kept its parent's staging file](child-kept-staging-file.md)
- [The client was not exception-safe](client-exception-safety.md)
- [Log lines inside acknowledged blobs](closed-standard-streams.md)
- [Claims of closed views turned hits into private copies](closed-views-caused-copies.md)
- [Two clusters of one name merged](clusters-of-one-name.md)
- [The compactor's moves exceeded the memory limit](compactor-exceeded-the-limit.md)
- [Concurrent overwrites that fit gave `out_of_memory`](concurrent-overwrites-out-of-memory.md)
- [Config errors blamed a key that the file lacked](config-errors-without-a-line.md)
- [A starting cluster opened ever more connections](connection-storm.md)
- [Copied views were writable](copied-views-were-writable.md)
- [A private copy in progress admitted a view above the limit](copies-admit-views.md)
- [Private copies in transit and pages of listings were in no budget](copies-in-transit-were-uncounted.md)
- [A separate cluster from copied files and the original block each other's start](copy-of-a-cluster-blocks-the-start.md)
- [`put_table` published corrupt streams](corrupt-arrow-streams.md)
- [A crash between the two renames of a save left no file to load](crash-between-renames-of-a-save.md)
- [A crash loop grew the shard records until puts failed](crash-loop-grew-the-records.md)
- [Current nodes exited as forked if they never read the restored etcd](current-nodes-exit-as-forked.md)
- [The exit ended a daemon thread that had taken a write's failure](daemon-thread-hid-a-failure.md)
- [A segment with a damaged header was deleted without a message](damaged-segment-was-deleted.md)
- [An abandoned upload kept its values](dataset-abandoned-upload.md)
- [A commit never ended beside periodic collections](dataset-commit-beside-collections.md)
- [`dataset commit` stored an empty value from a stream that it had already read](dataset-commit-read-one-stream-twice.md)
- [A deletion left half of a commit](dataset-deletion-beside-a-commit.md)
- [The current generation was reported as expired](dataset-denied-generation.md)
- [Early collections expired snapshots and uploads](dataset-late-collector.md)
- [With mixed persistence, the maintenance of a dataset was not synced](dataset-maintenance-with-mixed-persistence.md)
- [`list_pins` reported a time to live that the pin never had](dataset-pin-time-to-live.md)
- [Dataset steps across an accepted loss](dataset-steps-across-a-loss.md)
- [A dataset's timer blocked every listing of a read-only cluster](dataset-timer-blocked-listings.md)
- [A slow upload lost its lease early](dataset-upload-lease.md)
- [A declared node with an old file canceled the loss that a rebuild had reported](declared-node-cancels-reported-loss.md)
- [A delayed import lengthened each time to live](delayed-import-lengthens-time-to-live.md)
- [A delayed usage report let a prefix exceed its quota](delayed-usage-report.md)
- [A deleted shard record emptied the shard, and an unreadable one gave a false `data_lost`](deleted-or-unreadable-shard-record.md)
- [Deleted segments went unnoticed](deleted-segments-went-unnoticed.md)
- [A stalled data connection stopped a healthy node's cached reads](detour-awaited-the-backoff.md)
- [`coblob dev up` deleted the disk logs of a killed cluster](dev-up-deleted-disk-logs.md)
- [`dev up` failed after the directory of a running cluster was deleted](dev-up-in-deleted-directory.md)
- [Directories did not fit beside large replicas](directories-beside-large-replicas.md)
- [An ended queue delayed the replacement of a backup](discount-outlasted-its-queue.md)
- [The disk log filled a disk of the documented size, and no write succeeded again](disk-log-filled-its-disk.md)
- [One distant sharer stalled listings after a change of owner](distant-sharer-stalled-listings.md)
- [The assessment of a domain's restart ignored the disks](domain-restart-ignored-disks.md)
- [A drain gave up while its copies advanced](drain-ends-during-backfill.md)
- [A drain filled single nodes, and writes failed](drain-fills-single-nodes.md)
- [With mixed persistence, a drain put all replicas into one failure domain](drain-left-one-failure-domain.md)
- [Nodes without a saved file formed an empty cluster on an emptied etcd](drained-nodes-form-an-empty-cluster.md)
- [Drained nodes served old values on a restored etcd](drained-nodes-on-restored-etcd.md)
- [Asynchronous writes were dropped at the end of a process or event loop](dropped-asynchronous-writes.md)
- [Dropped copies during faults](dropped-copies.md)
- [A durable commit skipped the sync of its uploaded values](durable-commit-skipped-its-sync.md)
- [A node exited if its first etcd endpoint was from before a rebuild](endpoint-of-an-earlier-history.md)
- [A subscription got old events again after its cache-only node restarted](events-repeated-after-a-childs-restart.md)
- [One eviction removed most large blobs of a prefix](eviction-removed-most-large-blobs.md)
- [The exit dropped the writes of a client that another thread was finalizing](exit-during-finalizer.md)
- [Caches served expired values](expired-values-in-caches.md)
- [The expiry index copied each key](expiry-index-copied-keys.md)
- [An export replaced the backup of a dataset that had lost its head](export-dropped-a-dataset-without-its-head.md)
- [An export shortened each time to live](export-shortened-time-to-live.md)
- [A failed condition kept its staged value](failed-condition-kept-its-value.md)
- [The failed condition of a durable write reported a state that a power loss undid](failed-condition-was-not-durable.md)
- [A failed import kept late expiries](failed-import-keeps-late-expiries.md)
- [A failed save renamed the loaded file](failed-save-renames-loaded-file.md)
- [One failed state disk and one crash stopped all failovers](failed-state-disk-stopped-failovers.md)
- [A refused `resize_` left a tensor larger than its storage](failed-tensor-resize.md)
- [A failure during `fork` changed open views](failure-during-fork.md)
- [A false declaration of all members caused stale reads](false-declaration.md)
- [A structured array with numpy.str_ field names was unreadable](field-names-of-numpy-strings.md)
- [The first node of a start copied all its keys at once](first-node-copies-all-keys.md)
- [The first read of a large blob starved while it was rewritten](first-read-of-rewritten-value.md)
- [`put_table` changed four kinds of pandas data and refused a fifth](five-pandas-conversions.md)
- [A flush succeeded after the write of its child task had failed](flush-hid-the-failure-of-a-child-task.md)
- [Python's blocking `flush` timed out beside a thread that kept writing](flush-waited-for-later-writes.md)
- [A daemon deleted the disk log of another cluster](foreign-log-was-deleted.md)
- [Forked nodes kept serving if the current nodes had restarted](fork-after-a-restart.md)
- [`put_async` waited for another thread's fork](fork-delayed-asynchronous-calls.md)
- [A fork during a connect kept the mirror](fork-during-connect-kept-mirror.md)
- [A starting node stopped the healthy current cluster](fork-key-stopped-the-current-cluster.md)
- [Forked nodes kept running if etcd failed between a swap and the next read](fork-mark-after-a-swap.md)
- [A fork of etcd was adopted if only shard records had changed](fork-of-a-shard-record.md)
- [A fork continued on connections that outlasted the partition](fork-on-open-connections.md)
- [A forked node overwrote a record in the current etcd data](fork-overwrote-the-current-record.md)
- [A fork test inherited a lock of AddressSanitizer](fork-test-inherited-a-sanitizer-lock.md)
- [A forked child kept the inherited mirror](forked-child-resources.md)
- [A forwarded pull without a value crashed the daemon](forwarded-pull-without-a-value.md)
- [A full cluster that lost a node refused deletes](full-cluster-refuses-deletes.md)
- [Writes failed at once while `memory.staging` was in use](full-staging-refused-writes.md)
- [One full state disk and one crash stopped the cluster](full-state-disk-blocked-failover.md)
- [Three gaps in the first identity checks](gaps-in-the-etcd-identities.md)
- [The gateway closed connections that were making progress](gateway-closed-connections-too-early.md)
- [The gateway closed excess connections without an error](gateway-closed-excess-connections-silently.md)
- [`EXISTS` and `MGET` copied all their values into the gateway](gateway-copied-all-values.md)
- [`EXEC` committed although a watched key had changed](gateway-exec-ignored-a-changed-key.md)
- [The gateway kept the memory of requests that it had answered](gateway-kept-the-memory-of-answered-requests.md)
- [redis-py repeated a long pipeline](gateway-left-pipelines-in-the-socket.md)
- [The gateway mistimed expiries of commands that waited](gateway-mistimed-expiries.md)
- [redis-py applied a write twice, with all defaults](gateway-outlasted-the-clients-timeout.md)
- [`WAIT` confirmed a write that no node had](gateway-wait-confirmed-a-lost-write.md)
- [A handover to a member that had just failed left keys unavailable](handover-to-failed-member.md)
- [Each handshake of a new cluster decoded the cluster record twice](handshakes-decoded-the-cluster-record.md)
- [The held credit of a crashed owner stopped evictions](held-credit-stopped-evictions.md)
- [A held reply named a large value that its owner had freed](held-reply-outlived-its-value.md)
- [`flush` and `close` succeeded after a failed write of their caller](hidden-write-failures.md)
- [An idle child that forked at its descriptor limit kept its pins](idle-child-keeps-lent-pins.md)
- [An idle node stayed unready after a stall of its disk](idle-disk-stayed-stalled.md)
- [An import was slow on a busy link](import-is-slow-on-a-busy-link.md)
- [An import stopped at a key that it would not have written](import-stopped-at-a-key-that-it-keeps.md)
- [An incomplete joiner kept a shard that a backup could serve](incomplete-joiner-kept-a-shard.md)
- [New views beside those of an earlier daemon got it killed, or kept the next one down](inherited-views-exceeded-the-limit.md)
- [A repeated `init --cache-config` removed the access rules of cache-only nodes](init-replaced-the-cache-config.md)
- [An intermediate authority in `ca_file` stopped the start](intermediate-authority.md)
- [A start deleted the complete file of an interrupted save](interrupted-save-is-deleted.md)
- [An interrupted wait lost an event](interrupted-wait-lost-event.md)
- [A joiner kept replaced values for 4 s](joiner-retained-replaced-values.md)
- [Two restarts hid a guardian of a crashed node](joiners-hid-a-guardian.md)
- [Large values exceeded the memory limit](large-values-exceed-the-memory-limit.md)
- [The last node of a rack refused puts in a half-empty cluster](last-node-of-a-rack-refused-puts.md)
- [An empty volume that was mounted after the start split the disk log](late-mount-split-the-log.md)
- [Late rounds dropped cached copies while many links were saturated](late-round-dropped-copies-on-saturated-links.md)
- [A late swap named an incarnation that no record listed](late-swap-after-many-restarts.md)
- [A sharer that returns got its term notice late](late-term-notice.md)
- [Files of 0.4.0 were refused for good after ten minutes](late-upgrade-refused-saved-files.md)
- [Listings were limited by count](listings-limited-by-count.md)
- [Three load tests held for only one history](load-tests-and-histories.md)
- [Durable overwrites made healthy disks count as failing](log-budget-failed-healthy-disks.md)
- [Long keys mapped most of the node into a worker without prefaulting](long-keys-stayed-resident.md)
- [A late node had no node lease for 11 s after three guardians crashed](long-testimony-of-lost-guardians.md)
- [Five long recorded tests miss the bounds of P6 and P7](long-tests-miss-timing-bounds.md)
- [A time to live above 73 years was cut](long-time-to-live-was-cut.md)
- [Lost votes outlived the registration that had replaced them](lost-votes-outlived-their-registration.md)
- [A start or a recovery needed far more memory than the running node](memory-of-a-start.md)
- [Root can write to the mirror (open)](mirror-write-seal.md)
- [A subscription missed an event without a gap](missed-events-at-a-new-term.md)
- [Cached reads miss after a partition has healed](misses-after-a-partition.md)
- [A worker with `mlockall` allocated the whole mirror](mlockall-allocated-the-mirror.md)
- [`to_pandas` changed nested values and coded integers](nested-pandas-values-changed.md)
- [One node with a wrong MTU stopped writes](node-without-large-packets.md)
- [A `numpy.timedelta64` was taken as seconds](numpy-durations.md)
- [Blobs from an archive of 0.2.0 expire early](old-archive-expired-early.md)
- [An archive of 0.2.0 revived blobs that had long expired](old-archive-revived-expired-blobs.md)
- [Nodes started on the old etcd beside the rebuilt cluster](old-etcd-beside-a-rebuilt-cluster.md)
- [CI did not run the oldest Python and PyTorch](oldest-python.md)
- [Attempts at three open delays](open-write-stalls.md)
- [A starting daemon deleted the last copy of a lost shard](outdated-file-of-lost-shard-is-deleted.md)
- [Failed commands changed their output files](output-file-failures.md)
- [A large cached blob never became a hit](overflowed-blob-stays-uncached.md)
- [An overfull cluster of three does not take a removed member back](overfull-cluster-loses-a-member.md)
- [The overlay tests raced the page committer](overlay-test-raced-the-committer.md)
- [An owner without etcd blocked the repair of its shards](owner-without-etcd-blocked-repair.md)
- [More pandas frames that to_pandas changed or could not read](pandas-frames-that-read-back-changed.md)
- [`put_table` refused ordinary pandas frames because of their labels](pandas-labels-refused.md)
- [A `Timedelta` of pandas 2 was taken as 0 seconds](pandas-timedelta-was-zero.md)
- [Reads failed while another thread imported `numpy.ma`](partially-imported-modules.md)
- [Nodes that were cut off across a restore of etcd kept serving after the partition](partition-across-a-restore.md)
- [Paused cache-only nodes got all their parents killed](paused-children-exhausted-their-parents.md)
- [A paused 0.3.0 daemon keeps running after the upgrade](paused-daemon-of-the-previous-release.md)
- [A paused subscriber delayed each stop by 5 s](paused-subscriber-delays-stop.md)
- [A paused worker made other workers' reads time out](paused-worker-delays-reads.md)
- [A put got `out_of_memory` while workers were still making overlays](pending-overlays-failed-puts.md)
- [One pending write blocked a later backfill](pending-write-blocks-backfill.md)
- [A pickled client connected to another cluster](pickled-client-socket.md)
- [False positives of the pin filter admit views above the limit](pin-filter-admits-excess-views.md)
- [Placement ignored which members had a shard on disk](placement-ignored-disks.md)
- [`coblob list ++` listed all keys](plus-plus-argument.md)
- [A current node stored the shard record of a fork in the current etcd](proxy-stored-a-forked-record.md)
- [Pushes were refused because of another key's version](pushes-refused-by-version-slots.md)
- [`out_of_memory` right after a delete of the same size](put-after-delete-above-the-budget.md)
- [A put after an uncommitted delete gave `out_of_memory`](put-after-uncommitted-delete-out-of-memory.md)
- [`put_table` changed a fixed offset that had the name of a time zone](put-table-changed-a-named-offset.md)
- [`put_table` accepted two more kinds of integers that read back rounded](put-table-rounded-two-more-kinds-of-integers.md)
- [Puts starved expiries](puts-starved-expiries.md)
- [Quotas decided on elapsed time instead of answers](quotas-decided-on-elapsed-time.md)
- [Reads had no byte budget](reads-without-byte-budget.md)
- [Writes failed long after `/ready`](ready-before-the-first-checkpoint.md)
- [`/ready` succeeds while full nodes refuse puts](ready-with-full-nodes.md)
- [`/ready` succeeded while all shards were lost](ready-with-lost-shards.md)
- [No daemon started on a rebuilt etcd after an upgrade](rebuild-after-upgrade.md)
- [A rebuild of etcd made an outdated saved file current](rebuild-from-outdated-file-serves-old-values.md)
- [A node applied the records of a peer whose greeting it had rejected](records-of-a-rejected-peer.md)
- [A recovery skipped what two restarted members had committed](recovery-skipped-two-restarted-members.md)
- [A value that could not move kept its node in a shortage](refused-move-renewed-a-shortage.md)
- [Refused moves made other replicas move back and forth without end](refused-moves-caused-endless-moves.md)
- [A refused overwrite evicted blobs, and its own key](refused-overwrite-evicted-blobs.md)
- [A put that one member refused evicted blobs on another](refused-put-evicted-on-another-member.md)
- [A node above its replica limit refused to rejoin](refused-rejoin.md)
- [A link that refuses connections makes shards change their members repeatedly](refusing-link-repeats-member-changes.md)
- [Released private copies stayed in the worker's memory](released-copies-stayed-resident.md)
- [repair-etcd wrote a repair that could not take effect](repair-without-a-quorum-was-written.md)
- [Two more ways in which flush hid a failure](repeated-failure-hid-a-new-one.md)
- [Repeated views of one blob became private copies, and hits at the limit were slow](repeated-views-are-copied.md)
- [Replaced machines counted as silent forever](replaced-nodes-counted-as-silent.md)
- [Replaced nodes counted in name distances](replaced-nodes-separated-neighbors.md)
- [The daemon deleted a saved file that it never loaded](replaced-saved-file-is-deleted.md)
- [Replicas stayed in one failure domain](replicas-stay-in-one-failure-domain.md)
- [Unfinished requests and unread replies got daemons OOM-killed](replies-had-no-budget.md)
- [A restart between a power loss and its acceptance erased the disk logs](restart-erased-unsalvaged-checkpoints.md)
- [A healthy node could not restart beside a restored etcd member](restart-fails-beside-restored-etcd-member.md)
- [A restored etcd and two crashes gave a stale read](restored-etcd-and-forgotten-votes.md)
- [A restored etcd member gave a starting node the ID of a running one](restored-etcd-member-repeats-node-id.md)
- [A restored socket directory lost its group](restored-socket-directory-lost-its-group.md)
- [A resumed root listed a failed node again](resumed-root-listed-failed-node.md)
- [A resumed subscription stayed silent or ended](resumed-subscription-silent.md)
- [Retained values had no byte limit](retained-values-without-limit.md)
- [Another cluster at the address of a crashed node blocked the start](reused-address-of-a-crashed-node.md)
- [A reused node ID emptied shards](reused-node-ids.md)
- [Large revalidation batches saturated the new owner's link](revalidation-batches-saturated-link.md)
- [The cut-off of a long revalidation caused misses](revalidation-cut-off-caused-misses.md)
- [The revalidation of many copies stalled writes](revalidation-stalled-writes.md)
- [A rolled-back file emptied its shards](rolled-back-file-empties-shard.md)
- [Rolled-back files left different replicas](rolled-back-files-diverge.md)
- [`Safe to stop` ignored the NOSPACE alarm of etcd](safe-to-stop-under-nospace.md)
- [`Safe to stop` said yes when a stop would fail calls](safe-to-stop-was-wrong.md)
- [A salvage discarded its sources too early](salvage-discarded-its-sources.md)
- [An accepted loss published a put that had returned `quota_exceeded`](salvage-published-a-refused-put.md)
- [A salvage restored old versions](salvage-restored-old-versions.md)
- [A salvage took the replica of a node that ran on a restored etcd](salvage-takes-a-forked-replica.md)
- [A salvage undid acknowledged writes that its source held](salvage-undid-acknowledged-writes.md)
- [The versions of a salvage hid the age of blobs, and made restarts copy all values](salvaged-versions.md)
- [A file of root blocked the save](save-blocked-by-foreign-file.md)
- [The save exceeded the memory limit](save-exceeds-memory-limit.md)
- [A save failed forever in a removed state directory](save-into-removed-directory.md)
- [Each retry of a save left another file](save-retry-fills-the-disk.md)
- [A saved file loaded one value twice](saved-file-loads-value-twice.md)
- [A daemon wrote a saved file that its successor refused](saved-file-with-an-empty-checkpoint.md)
- [A second forced repair lowered versions](second-forced-repair-lowered-versions.md)
- [A second rebuild from the same files repeated the first](second-rebuild.md)
- [A second recovery reported a last write from after the lost writes](second-recovery-reported-a-late-write-time.md)
- [Four of 20,000 seeds failed after the changes for 0.6.0](seeds-after-stored-votes.md)
- [`set_ttl` copied values to incomplete replicas until the daemons were OOM-killed](set-ttl-overfilled-joiners.md)
- [Some shards stay in two racks after a node of a nearly full rack restarts](shards-stay-in-two-racks.md)
- [`get_array` returned field names that were never stored](shared-structured-dtypes.md)
- [A short pause delayed forwarding around a cut link](short-pause-delayed-forwarding.md)
- [`delete_prefix` with a short timeout gave `unavailable`](short-prefix-deletion-was-unavailable.md)
- [A short timeout gave `unavailable`](short-timeout-status.md)
- [A short wait in a write callback never returned](short-wait-in-callback.md)
- [No daemon started beside a silent name server](silent-name-server.md)
- [Daemons of two releases that started together all kept running](simultaneous-start-of-two-releases.md)
- [An idle child kept the mirror after a concurrent fork](skipped-mirror-release.md)
- [A slow TLS handshake kept a node from etcd](slow-etcd-handshake.md)
- [Two crashes after the removal of a slow member stopped a shard for a whole copy](slow-holder-was-the-only-source.md)
- [One link at 5 Mbit/s stalled the writes of healthy nodes](slow-link-stalled-writes.md)
- [Nodes forked the cluster on a snapshot of a full stop, and the running nodes then followed them](snapshot-of-a-full-stop.md)
- [A snapshot of many absent keys timed out](snapshot-of-absent-keys.md)
- [Each spare request scanned all shards](spare-requests-scanned-all-shards.md)
- [Replacing a member multiplied the heartbeats of its fellow members](spares-multiply-heartbeats.md)
- [An archive with sparse members was called damaged](sparse-archive-members.md)
- [The first nodes of a staggered start exceeded their memory](staggered-start-exceeds-memory.md)
- [Bytes of earlier values](stale-bytes.md)
- [A stalled data connection failed a node's calls](stalled-data-connection.md)
- [Durable writes skipped a healthy disk after one stall](stalled-disk-stayed-exempt.md)
- [A stalled large write blocks large writes to healthy shards](stalled-large-write.md)
- [A start without the log volume lost durable writes](start-without-the-log-volume.md)
- [Starting nodes stayed on a lost branch](starting-node-stayed-on-a-lost-branch.md)
- [A stop dropped unsent replies](stop-drops-unsent-replies.md)
- [Events for many subscriptions stalled the daemon](subscription-fan-out.md)
- [The documented subscription loop hung or raised](subscription-recipe.md)
- [Subscriptions stayed silent after a change of parent](subscriptions-silent-after-a-change-of-parent.md)
- [`sync_writes` succeeded for writes that a power loss took](sync-succeeded-across-a-power-loss.md)
- [`put_table` still changed three kinds of objects silently](table-objects-changed.md)
- [A table slice stored the rows that it excluded](table-slices-stored-excluded-rows.md)
- [One pause under a packet limit stopped reads on healthy nodes](takeover-overloaded-new-owner.md)
- [A test could fail when a thread of the daemon exited](thread-listing-race.md)
- [A thread that could not start stopped the daemon](thread-start-stopped-the-daemon.md)
- [With three racks, a spare stayed overfull after a crash](three-racks-keep-an-overfull-spare.md)
- [CI did not check P6 and P7 under slow nodes](timing-promises-were-unchecked.md)
- [Tombstones filled empty nodes during a restart](tombstones-filled-substitutes.md)
- [`Transaction.publish` stored later contents of its buffer](transaction-publish.md)
- [A reload of a truncated config removed all access rules](truncated-config-reload.md)
- [Truncated or replaced segments went unnoticed](truncated-segments-went-unnoticed.md)
- [Two crashes just after a move stalled writes for 6 s](two-crashes-after-a-move.md)
- [Two members with all the data refused every read](two-member-shard-refused-reads.md)
- [Unavailable shards blocked the repair of others](unavailable-shards-block-repair.md)
- [Uncommitted overwrites counted as a shard's size](uncommitted-overwrites-in-replica-memory.md)
- [`CoblobUnderReplicated` did not fire](under-replicated-alert.md)
- [Unfinished handshakes blocked a node's peer port](unfinished-handshakes.md)
- [A new owner gave up the disk copy of a member that it had never heard](unheard-member-counted-without-a-disk.md)
- [A start that did not join hid a crash from the rebuild](unjoined-start-hid-a-crash.md)
- [A declared node whose start no file knew kept running after a rebuild](unknown-declared-node-kept-running.md)
- [Saturated links gave unknown outcomes](unknown-outcomes-on-saturated-links.md)
- [Unknown status was reported as healthy](unknown-status-reported-as-healthy.md)
- [The disk log moved to the mount point of its unmounted volume](unmounted-volume-moved-the-log.md)
- [A node that had not learned of its registration stopped without a saved file](unnoticed-registration-left-no-file.md)
- [`export -o /dev/fd/3` succeeded without output](unopened-descriptor-was-a-client-file.md)
- [Unread pushes evicted copies that workers read](unread-pushes-evicted-read-copies.md)
- [A freeze or a restored snapshot without a signal](unsignaled-freeze-and-rollback.md)
- [Nodes did not verify which etcd data they used](unverified-etcd-history.md)
- [`get` printed the version after the value](version-after-value.md)
- [`get -o f --print-version >f` overwrote the start of the value](version-overwrote-the-output-file.md)
- [A client compared the versions of two clusters](versions-across-clusters.md)
- [Views within their limit left no room for a large value](views-block-large-values.md)
- [Many views exhausted a worker's mappings](views-exhausted-mappings.md)
- [A stop during a load overwrote open views](views-in-a-stop-during-a-load.md)
- [Open views kept the whole mirror of a stopped daemon](views-kept-the-old-mirror.md)
- [Views of overwritten blobs exceeded the memory limit](views-of-overwritten-blobs.md)
- [Owners kept a page for every listing request during a failover](waiting-pages-had-no-budget.md)
- [Waiting reads blocked the writes of their client](waiting-reads-block-writes.md)
- [Sixteen waiting reads stopped a client's other misses](waiting-reads-stopped-other-misses.md)
- [Large writes that waited for a weak backup blocked other shards](weak-backup-blocked-large-writes.md)
- [An owner withdrew `data_lost` after a member change](withdrawn-data-loss.md)
- [A lost shard withheld the gaps of healthy ones](withheld-subscription-gap.md)
- [Idle workers got the daemon killed](workers-were-uncounted.md)
- [A write was acknowledged by two nodes](write-acknowledged-by-two-nodes.md)
- [One put took effect twice across an accepted loss](write-applied-again-after-a-salvage.md)
- [New blobs consumed a joiner's reservation](writes-consume-backfill-reservation.md)
- [Writes in flight awaited a whole backfill after a takeover with two members](writes-in-flight-awaited-the-backfill.md)
- [Polling with a timeout of 0 never saw a change](zero-timeout-wait.md)
