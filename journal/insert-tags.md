# Insert tags: their cost, and `separate`

## Problem

To separate two concurrent inserts of one key, each edit and each child must record [which insert its author saw](row-identity-redesign.md).
Collisions are rare, but every operation on a table with explicit keys can need a tag. The budget was 5% of the bytes and time of `meshbench return`.

That benchmark imports its base rows on the founder, where they have tag zero and cost nothing. So it was also run with every integer key tagged,
as if the rows had been inserted after a second node's first commit: make `Store.mayCollide` return true.

## Steps

All integer keys tagged, 1,000,000 operations. Bytes are exact. CPU is the laptop's, from one or two runs on a busy machine.

| Build | Bytes per operation | CPU seconds | Written, MB |
|---|---|---|---|
| Without row identity | 27.0 | 6.2 to 7.1 | 230 |
| Tags as ordinary marks | 33.3 | 10.1 | 260 |
| A dictionary of mark lists in each chunk (segment version 3) | 27.2 | 9.7 | 254 |
| No parent tags in index entries; equal lists share one allocation | 27.2 | 7.8 | 246 |

The first guess, that marks needed no change of the codec, was wrong: a mark is 64 random bits, and the entropy coder has no dictionary. A tag
is a hash of an epoch, so a chunk has few distinct lists. State syncs use the same codec. Afterwards the decoder was changed to splice
annotations into its output, instead of parsing and encoding the operation again.

An import read each child's parent on one core, at 65,000 rows/s. In parallel (`marking/inserts.go`) it takes 276,000, as many as without tags
(`BenchmarkLoadChildrenOfTaggedRows`).

## Result

`meshbench return --cores 0 --scale 0.5 --backlog 1000000 --laptop-backlog 50000`: medians and ranges of 9 runs on a busy machine.

| Build | Bytes down | Laptop's CPU seconds | Written, MB |
|---|---|---|---|
| Without row identity (03f9e7d8) | 27,031,000 | 5.85 (4.71-6.41) | 220 |
| With it | +0.05% | 5.47 (4.96-7.11) | 220 |
| All integer keys tagged | +0.8% | 5.98 (5.40-6.92) | 235 |

The bytes are within the budget. The times show no difference, but their ranges are too wide to confirm 5%.
Generated `INT` keys got tags after this measurement. Their presence value is not among the codec's plain ones, so measure again.

## `separate`

- The new row's birth key derives from the old row's ID and the tag. So two nodes that separate the same insert make one row, and no SQL insert can have that key.
- A marker stays in the old row. A later version whose author saw only the separated insert is a *stray*: it is never shown, and is an `update`
  conflict that `separate` moves too. Moving it on arrival would make one record's fold depend on another's.
- A deletion that had seen the separated insert is a `delete` conflict that names the new row.

## What remains

- Tags of old inserts could be omitted once no concurrent insert can still arrive. That needs a rule that all nodes apply alike.
- The size of a state sync with tags is not measured, and the checker of `meshbench` does not use `separate`.

The [redesign's entry](row-identity-redesign.md#what-random-histories-corrected) has the later rules for separations.
