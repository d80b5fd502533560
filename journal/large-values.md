# Large values without a policy

## Problem

Under format 3, 3 GB of photos caused 68 GB of writes and took 6 GB. The goal was 2.5 bytes written and 1.2 kept for each byte. **It is missed** for ordinary columns.

A photo is in its commit's body (`B`) and under `v`. Each copy goes through the write-ahead log and a flush, so this layout cannot write less than 4, or keep less than 2 until `gc` prunes the commit.

## Options

One writer with a cache of 48 MiB inserted 660 random values of 1 to 2 MB under random keys, beside up to 300 small edits a second. Each row is one run on an overloaded machine.
The figures are bytes for each byte of photo. `wchar` counts what the process passed to `write`; `write_bytes` counts the pages that it dirtied.

| Variant | `wchar` | `write_bytes` | Kept | CPU s |
|---|---|---|---|---|
| Before | 23.9 | 29.1 | 2.15 | 175 |
| A: the sealer leaves entries of large values alone | 20.8 | 24.7 | 2.08 | 164 |
| B: `B` and `v` have their own partitions | 13.2 | 17.0 | 2.14 | 153 |
| **A and B** (chosen) | **9.3** | 13.2 | 2.07 | 117 |
| B, and keys of `v` that start with the dot | 13.6 | 21.2 | 2.10 | 150 |
| B, and one table for each value of `v` | 8.4 | 13.6 | 2.39 | 131 |
| A, B and one table for each value | 4.7 | 8.2 | 2.08 | 92 |
| Pebble's blob files, from 16 KiB | 13.1 | 22.2 | 2.42 | 146 |
| A and blob files | 10.9 | 24.0 | 2.11 | 145 |
| The policy `lazy` | **1.06** | 1.19 | **1.02** | 55 |

- **A.** A photo of 1.5 MB weighs 2,930, so its entry counted as small. The sealer wrote it again in a combined segment, and deleted the original.
- **B.** A flushed table that spans from `A` into `B`, or from `v` to `z`, overlaps all earlier photos, and its compaction rewrites them.
- **One table for each value** lets Pebble move tables instead of rewriting them. But `SpanPolicyFunc` sees only keys, so 3 GB of 20 kB documents would become 150,000 files. It needs a size class in the key.
- **Blob files** were no better than A and B; we did not find out why. The damage checks, bit correction and salvage also read only tables, and salvage works without the manifest, which maps a blob handle to its file.
- **One copy** needs the log or the row to refer to the other. The policy `lazy` is that design, so no second one was built.

The main job did not slow down. In `meshbench return --scale 0.4`, three runs each in turn, the laptop took 3.7 to 4.2 CPU s without B and 3.2 to 4.2 with it,
and wrote 93 MB in each. The server took 1.8 to 2.4 and 1.3 to 2.2. A does not apply to small rows.

## Wrong guesses

- We expected blob files to reach the bound of 4.
- We expected keys in insertion order to end the rewrites of `v`.
- The first runs compared only `write_bytes`, and showed 30 to 50 for every variant. Their inserts were slower, so more small edits ran; we suspect that those inflate it.

## Photos and a prescription

`meshbench return --scale 0.01 --photos 10 --link-mbit 2 --round-trip 200ms` with lazy photos, one run in each direction: the prescription showed after 1.25 s on the server and 1.11 s on the laptop.
The link was 97% and 94% busy. The first upload failed its check, because that fixture's server had no `--advertise` and so fetched no value. It now has.
