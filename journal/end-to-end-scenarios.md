# Scenarios on real processes

## Problem

The merge rules had a reference, property tests and a simulator, all at store level and on a few rows. Nothing had run the
large cases through the binary: a 100,000-row revert with 5,000 later edits, 50,000 offline edits against 20,000 collected
deletions, crashes during each.

## Method

`test/e2e` states each scenario's exact rows and conflicts, derived from the rules, and uses the full row counts.
Smaller counts would have been faster, and would have missed both performance faults below.

For "killed at every stage" there were two options. Fault points compiled into the binary are exact, but they put test code
in the product, and the store's power-loss tests already visit every file system step. The scenarios instead repeat the
request and inject the fault after a delay that grows by half each time, until the request completes. Which stages are hit
varies between runs; the assertion (all or nothing, and never less than was acknowledged) holds for each.

## What they found

No scenario showed a wrong row, a lost edit or differing digests. Times are single runs on a heavily loaded machine.

| Fault | Before | After |
|---|---|---|
| A cascading `DELETE` of 50,000 parents with a child each. The constraint check sought each parent's children, and each seek stepped over all later pending deletions. | Stopped after 55 s | The whole scenario takes 8 s |
| A bulk `restore` of 100,000 rows whose foreign key refers to a UNIQUE column. Each lookup opened an unbounded Pebble iterator on an index of nothing but tombstones. | Stopped after 40 s | 11 s |
| Reading `mesh_conflicts` parsed each detail, formatted it and parsed it again, even for `COUNT(*)`. | 0.85 s for 11,593 | 0.20 s |
| An offline `INSERT` that omitted a concurrently dropped column opened a `schema` conflict for its NULL. | A conflict a row | None |
| `--clock-offset` shifted commit times but not `NOW()`. | | Both |
| `DATEDIFF(CURDATE(), MAX(day))` was refused as ungrouped. A test's own query hit it. | Error 1140 | Allowed |

The first two are one mistake: a seek that finds nothing pays for every deleted key up to the next live one. Benchmarks
that delete scattered rows never show it. A one-off scan now has an upper bound. The constraint check reuses one cursor for
ascending seeks, where changing bounds would cost a reposition each time, so there the cursor remembers that its last seek
already answers the next.

## Resolving what was seen

A resolution supersedes every version of its conflict. The console compared the conflict with the node's in a separate
request, which left a window and cost a request per conflict. A precondition on the node's commit set would fail on every
busy server, and one on a version vector would send 640 entries. Each listed conflict now has a `revision`, a hash of its
detail, which the resolution checks inside its transaction. A filtered resolution, whose conflicts nobody read one by one,
checks only their count.

## A wrong expectation

A second administrator who revokes the first also refuses the members that the first enrolled, if those enrolments have not
reached the revoker. That looked like a fault and is intended: such a member cannot be told from one that a thief enrolled.
The refusal says to invite it again.
