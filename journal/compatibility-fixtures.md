# Compatibility fixtures

A laptop that returns after three weeks runs last month's build, and a backup can be years old. Round-trip tests cannot
protect either: a change to both the encoder and the decoder passes them. Only bytes that an earlier build wrote can.

| Option | Outcome |
|---|---|
| Golden bytes for each encoding | Kept for rows, commits and segments, where a failure names the field. It misses what lies between the encodings: key spaces, Pebble's files, the identity, accounts, the order of messages. |
| Build the previous release in CI, and sync with it | The only test of an old node reading a new one's output, but no release exists yet. |
| Compare a replayed node's replies with the recording, byte for byte | Rejected. Credit, batching and the split into segments may change without breaking a peer. |
| Stored directories, and each side's recorded messages replayed into the other | Chosen: 234 kB, and under a second without the race detector. |

The protocol is a state machine without I/O, so a recording needs no socket or TLS session. The replay gives a copy of
one directory the other side's messages at their virtual times, and requires that the link ends without an error and that
the tables and conflicts equal the recorded ones. That covers the sender's part too: the clinic must answer the recorded
requests, and accept the recorded confirmations.

The generator also writes the expected contents, so by themselves they would only detect change. The tests therefore state
the conflicts, the tombstones and the result of further edits independently.

Not covered: the TLS handshake and greeting of an old build, a staged snapshot, and a directory left by a crash.
