# Planned stops and the saved file

## Order of a stop

A restart must fail no write, but a write in flight when the node stops ends as `outcome_unknown`.

The first version stopped admitting operations and then drained. Workers would then wait for the whole drain: about
45 s for 11 GB at the default backfill rate, against a deadline of 10 s. Now the node serves during the drain, then
stops admitting operations, waits up to 5 s for those in flight, and stops.

Stopping six nodes up to 400 ms apart gave a false `data_lost` in 44 of 60 stops. The nodes that had drained saw refused
connections before they read that the last three had saved their replicas. The protocol now waits for a later read of
etcd; the same test then gave 0 of 20. With simultaneous signals and only reads, it had shown 0 of 20 before the fix.

## The file

One checksum covers the whole file. Checksums per replica would rescue part of a damaged file, but each replica has two
other copies, so that matters only if three files are damaged.

A damaged file is renamed and the node starts empty, since waiting repairs nothing. A file of another cluster, node or
format version stops the start instead: its cause is a wrong config or binary, which probably affects all nodes, and
starting them all empty would turn that mistake into `data_lost`.

Node IDs repeat across clusters. A node that started against an empty etcd got ID 1 again, concluded that no earlier
incarnation needed its file, and removed the file before the cluster IDs were compared. The test passed six times before
it hit the node that had ID 1; it now selects that node. Only a serving node removes its file.

Three nodes on one disk, 1.08 GB and 40,008 blobs each, one run at a load average of 70: 4.6 s from SIGTERM to exit,
3.3 s to load, and 3.9 s from the start to full replication. Three parallel `dd conv=fsync` of that size took 1.0 s. The
save and the load use one thread and were not tuned.
