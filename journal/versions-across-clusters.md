# A client compared the versions of two clusters

Model testers created a cluster again while a client stayed open. Its old `if_version` replaced a value that it had never
seen, and `coblob watch` printed none of the new writes.

**Cause.** The versions of a new cluster start again, and the client connected to any daemon on its socket.

**Fix.** The daemon publishes the cluster ID in unused bytes of the mirror's header. A client that knows one waits until the
next daemon has one too, and closes if they differ. The attach reply could not carry the ID, because a worker may attach
before its cluster is formed. Failing only the calls with a version would have left a client that half works.

**Cost.** A program must connect again after its cluster is created again. A version that passes to another client, as
through `--if-version`, is not checked.

**Test.** `test_client_closes_when_its_cluster_is_created_again`.
