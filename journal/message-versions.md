# Messages have explicit type IDs, and fields have a first version

**Problem.** The codec was positional, rejected trailing bytes, and used the variant index as the message type. One added
field or message broke decoding in both directions, so each release needed a full stop.

| Option | Cost | Result |
|---|---|---|
| A tag and a length for each field, as in Protocol Buffers | 1 or 2 bytes for each field, and another codec for stored formats | Not built. Old nodes would silently drop fields that a relay must keep. |
| A length for each struct, so that a decoder skips unknown trailing fields | 4 bytes for each nested struct | Not built, for the same reason. |
| A version for each connection | None | Not built. A forwarded frame crosses two connections. |
| **A version in each frame, and `Since<VERSION, T>` fields** | 1 byte for each frame | Chosen |

The version follows the type ID, so the codec's variant handles both, and a frame decodes without any context. The default
version has no `Since` field, so a field that is added to a shared struct cannot change a stored format by accident. The worker
protocol uses the version that the worker named when it attached; `WriteOperation::expiry_time` was its first such field.

All nodes still encode at `kWireVersion`, and the handshake requires equal versions. A rolling upgrade also needs a cluster
version in the records, and relays that encode at the version which they received.

The handlers moved from `node.cpp` to one subsystem for each directory in the commit before. The digest of seeds 0 to 199
was 7860393d35a0769d before and after that move.
