# Segment format: bytes per operation

## Problem

A returning laptop downloads 1,000,000 operations. At 2 Mbit/s each byte per operation is 4 s of waiting.
The first codec, canonical rows under zstd, took 63.5 bytes per operation (254 s). The target was 40, then
toward 28, with about 1 CPU-second to decode and verify, and 2.5 to encode.

## Workloads

- **Fleet**: the Python clinic generator's stream of 1,000,000 operations in 247,181 transactions (45%
  inserts, 45% updates, 10% deletes; random UUID keys), converted to commits. Each table's base rows come
  from one import commit, and updates and deletes reference the real previous versions. "1 epoch" is one
  server with 40 authors. With more, each commit takes a random epoch, and its parent is the epoch's
  predecessor (60%), the previous commit (30%) or two commits (10%).
- **Bulk**: that generator's single update of 100,000 rows, sorted by key.
- **Mixed**: the package's test generator, a guard against overfitting: UUID, generated integer and
  composite keys, typed times, decimals and floats, from 640 epochs.

Sizes are exact and include headers, dots and hashes. Times are process CPU seconds on a shared AMD EPYC,
and vary by about 30% between runs.

## Result

| Fleet, 16,384 operations a segment | Rows + zstd | Columns | of which headers |
|---|---|---|---|
| 1 epoch | 63.5 | **34.9** | 0.33 |
| 32 epochs | | 35.5 | 0.87 |
| 640 epochs | 66.7 | **36.9** | 2.07 |
| 1 epoch, keys under `utf8mb4_0900_ai_ci` | 86.2 | 35.0 | 0.33 |
| Bulk | 18.7 | 13.4 | |

Three alternating runs over the fleet stream, against this codec with its column form turned off (61.2 bytes):

| CPU seconds | Encode | Decode and verify |
|---|---|---|
| Rows + zstd | 2.22, 1.61, 1.97 | 0.73, 0.56, 0.58 |
| Columns | 2.27, 2.72, 2.51 | 1.29, 1.00, 1.28 |

The worst runs, on a busy machine, were 3.2 and 1.6; the best were 2.1 and 0.9. So columns cost about 0.6
CPU-seconds of decoding, which is parallel, and save 26 MB: they win on any link below about 1.4 Gbit/s
with four cores. SHA-256 is 0.14 s of the decoding. Headers alone take 0.03 to 0.08 s per 247,181 commits.

One commit of 4 rows encodes in 2.6 µs and decodes in about 4 µs, with under 110 bytes beside its body. On
4 cores, one commit of 100,000 mixed rows encodes in 80-135 ms and decodes in 43 ms; 1,000,000 rows take
0.55-0.70 s and 0.35-0.42 s. Scratch buffers and zstd state are in `sync.Pool`s: 0 MB remained after two
garbage collections.

## What each idea gains by itself

Each row turns off one idea in the final codec, and gives the bytes per operation that this adds.

| Without | Fleet (34.94) | Bulk (13.37) | Mixed (21.77) |
|---|---|---|---|
| Back-references to UUIDs | +8.08 | +8.77 | +3.52 |
| ... shared between keys and columns (one dictionary per column instead) | +2.85 | 0 | +2.45 |
| Keys as values | +5.16 | +4.52 | +3.18 |
| Word dictionary (texts through zstd instead) | +3.63 | 0 | +4.08 |
| ... with the initial capital as a flag | +0.43 | 0 | +0.37 |
| Digit fields (dates, telephone numbers, decimals) | +3.07 | 0 | +1.04 |
| FSE tokens for skewed series | +2.31 | +0.56 | +2.44 |
| Series per table and column | +2.22 | +0.25 | +2.29 |
| Dictionary of shapes | +1.48 | 0 | +1.27 |
| Dictionary of repeated strings per column | +1.25 | 0 | +0.98 |
| UUID split at its version and variant | +1.15 | +0.75 | +0.37 |
| Floats as scaled integers | +1.06 | 0 | +2.22 |
| Predicted references | +0.33 | 0 | +0.30 |
| Truncated binary (whole bit widths instead) | +0.12 | 0 | +0.21 |
| Presence value in the shape | +0.05 | 0 | +0.06 |
| Common divisor of a series | +0.02 | +0.12 | +0.54 |
| Delta coding | +0.01 | +1.64 | +0.31 |
| Large integers as prefix and suffix | 0 | 0 | +3.41 |

Most differences in CPU were below the noise. Two ideas save time as well, because they keep data out of
zstd and of the dictionaries: without digit fields, encoding took 3.8-4.6 s and decoding 1.5-1.7 s; without
keys as values, 3.6-3.8 s and 1.6-1.8 s. In the profile, word coding is a fifth of each direction, about
what zstd took in its place, and the UUID dictionary is a tenth of encoding.

The design that made these cheap to try is one primitive: write an integer to a series. The writer picks a
coding per series at the end, and the bits of all series go into one stream in row order. So there are no
per-column counts, offsets or frames, and the descriptors of every series together cost 0.07 bytes per
operation. An adaptive binary range coder would need no descriptors at all, but I estimated 120 binary
decisions per operation, half of the decoding budget, and did not build it.

## What failed, and wrong guesses

| Tried | Fleet | Outcome |
|---|---|---|
| zstd's best level | -0.03 | 1.3 s more encoding; zstd sees only 2 bytes per operation |
| zstd's fastest level | +0.07 | no measurable time saved |
| An 8 MiB window instead of 1 MiB | 0 | only memory |
| The bit stream through zstd as well | 0 | incompressible, so it stays out |
| zstd's better or best level instead of words | +3.47, +3.04 | matches cannot compete with 9 bits a word |
| Words sorted by frequency | -0.20 | needs a second pass over the text; not worth 0.6% |
| A known UUID by dictionary index, not distance | +0.10 | I expected a gain for hot reference rows; distance also catches one transaction's patient |
| A series of UUID distances per column | +0.03 | the extra FSE tables cost more than they model |
| Large-integer prefixes per column | 0 (mixed +2.15) | every table repeated the 640 prefixes; now one dictionary |

- The word dictionary's 39% saving on text is largely the generator's: it draws words independently. On
  three 500 KB samples of real prose (comments of Go's `net`, `crypto` and `go` packages) it was 6% and 5%
  shorter than zstd twice, and longer once. So the encoder picks the shorter for each chunk. Compressing
  both ways in full took 0.55 s, so a sample of an eighth now decides whether zstd could win.
- I first sent irreversible keys as bytes, expecting them to be rare. But a MySQL dump gives a `CHAR(36)`
  key a case-insensitive collation, whose key has 70 bytes and whose presence value spells the UUID again:
  56.7 bytes per operation. Recognising both as the UUID gives 35.0.
- The writer's last pass first read offsets from the per-series groups, which missed the cache (0.2 s).
  Recomputing them from the values in stream order is cheaper.
- FSE refuses a series whose tokens are nearly uniform over more than 128 symbols. Such a series, spread
  evenly over 32 or more binary orders of magnitude, falls back to a fixed width. No real column did this.

## Segment size

| Operations a segment | 1 epoch | 640 epochs | Rows + zstd, 1 epoch | Seconds a segment at 2 Mbit/s |
|---|---|---|---|---|
| 1,024 | 45.1 | 51.9 | 74.5 | 0.2 |
| 4,096 | 39.0 | 43.6 | 68.1 | 0.6 |
| **16,384** | **34.9** | **36.9** | 63.5 | 2.3 |
| 65,536 | 32.5 | 33.5 | 62.3 | 8.5 |
| 262,144 | 30.5 | 31.2 | 61.9 | 32 |
| 1,000,000 | 27.8 | 28.4 | 61.9 | 111 |

The last three rows lift the limits of a chunk. A cut loses half a segment on average: with one every 30 s,
that is 3.8% at 16,384 and 14% at 65,536, against a saving of 7%. Showing one commit decodes its segment,
about 17 ms. So the size stays at 16,384.

For small chunks, rows with zstd against columns were 108 and 110 bytes at 16 operations, 98 and 92 at 32,
89 and 71 at 64, and 77 and 55 at 256, with columns 2 to 6 times as slow. Columns start at 64.

## The floor

| Fleet, 1 epoch | Bytes per operation |
|---|---|
| UUIDs new to the segment: 1.53 per operation, of 122 random bits | 23.4 |
| Text: word codes 4.3, vocabulary 1.1, word counts 0.3 | 5.7 |
| Numbers, digit fields and floats | 2.7 |
| Shapes and their definitions | 1.3 |
| UUIDs seen before | 0.9 |
| References | 0.3 |
| Headers | 0.3 |
| Forms, template codes and descriptors | 0.4 |

The UUIDs are at their entropy, and word codes take 9.1 bits where the generator's Zipf law gives about 8.8.
I estimate the floor for self-contained segments of this size at about 33. No coder reaches 28 with them.

**Keys sent or referred to.** Only 0.45 of the 1.53 UUIDs are new to the receiver. Replacing the key of each
update and delete by a 22-bit number, a lower bound for naming one of 3,000,000 rows, measured 28.4. But a
segment would then decode only against a store that holds those rows: no parallel verification before the
merge, no serving of stored bytes, and no reading of old history once rows are collected. Not adopted.

## Prior values: sent or captured

| Operations carry | Fleet |
|---|---|
| Neither | 34.49 |
| References to superseded versions (chosen) | 34.94 |
| Prior values instead | 39.98 |
| Both | 40.44 |

References cost 0.45 bytes, because most name the table's import commit; one that is not predicted costs
about 1.2 bytes with one epoch. Prior values, measured as further writes to the same columns, cost 5.5 bytes
(16%), and would not replace the references, which merging needs. The store captures them on apply.
