# Checking the promises from outside

## Problem

The five promises have to be tested on real processes, under faults, from nothing but requests and responses. Three
things make that hard. A request without an answer may have committed. A restored disk may legitimately lose an
acknowledged edit. And a lost overlap looks exactly like an ordinary overwrite, unless one knows what the later writer saw.

## Design

**Every transaction advances a counter of its session,** a chain of transactions on one node that ends at the first
unanswered one. Any snapshot's counters then say exactly which transactions it includes, and the final counters decide
every unanswered request and every loss by a restore. No search over possible orders is needed, so the check is linear in
the history. The same counters serve several promises:

- A writer reads all counters first. Those are its dependencies, and every snapshot that shows it must show them.
- It writes its counter to two tables, which must agree in every snapshot.
- A node's counters may never go back, and must reach the final state. A recorded disk loss sets that node's obligation
  back to the time of the backup, but not the obligation of any other node that showed the edit.

Reading every session would make the history quadratic in the fleet, so sessions are hashed into cohorts and a transaction
reads one. Dependencies between cohorts go unchecked.

**Every written value is unique, and its writer records the value that it replaced.** A committed value must then be
shown, be in a conflict's detail, or have been replaced by somebody who saw it.

**Requests are written to the history before they are sent.** A recorder that dies with its machine then leaves no write
that the checker has not heard of. A test killed one of two recorders in mid-load, and the check still passed.

**Reverts and branch merges stay outside the sessions,** because a revert would undo the counter too. They oblige only when
acknowledged, and excuse when they may have happened. A resolution settles whatever its node held, which the client cannot
know exactly, so it excuses all earlier writes of its row. To keep that from weakening the check, a third of the patients
are never reverted or resolved, and another third are never resolved.

**Writes pause before each digest.** Under continuous load two nodes rarely hold the same commit set, so there would be
nothing to compare. The pause is aligned by the wall clock, and needs no coordination between machines.

**Partitions on one machine** need to know who dialled. All nodes dial the advertised proxy from 127.0.0.1, and TLS 1.3
hides the client's certificate. Closing a server's proxy alone would leave its own outgoing links up. The proxy therefore
looks up the owner of the client's port in `/proc`.

## Does it catch a broken build?

`experiments/broken-builds/run.sh`, with 8 nodes for 30 s each:

| Build | Promise | Violations | Also reported |
|---|---|---|---|
| Acknowledges while the commit is in the log's buffer | 1 | 362 | |
| Shows the concurrent version that arrived first | 2 | 19 | |
| Applies some commits' operations late | 3 | 62 | 2, 4 |
| Lets an update beat a deletion | 4 | 479 | 5 |
| Raises no conflict for an edit of a deleted row | 5 | 23 | |
| Raises no conflict for overlapping edits | 5 | 23 | |

Two of these passed at first.

- **Dropping every update conflict went unnoticed**, with 888 assertions of promise 5 all true. The checker was right and
  the workload hid the fault: one transaction in twenty deleted a patient, by the same skew as the edits, so the patients
  with overlaps did not survive, and their losing values turned up in `delete` conflicts. Twelve busy patients are now never
  deleted. An assertion count does not show that a check has power; only a broken build does.
- The first build for promise 3 held operations back until the next batch. Anything that depends on a commit comes in that
  batch or later, so it broke convergence but not causal order. Now it holds them until three have gathered.

## What it found

No promise was broken in four runs of 6 to 40 nodes, with about 250 faults in all.

One run ended because a node could not shut down: a `restore` had been running for over half a minute. A restore repeated
each surviving version of a cell without superseding it, so each cycle of deletion and restore doubled them, and one cell had
reached 24,245. A value is now repeated once. Groups got the same fix later; see [code-audit.md](code-audit.md).

## Figures

8 servers and 32 laptops on one shared 32-core machine at a load average of 80 to 100, with 80 ms on every link and no
clinic base. Latencies are upper bounds.

| Phase | Crossings per commit | Bytes per node per commit | Visibility p50, p99 | Other |
|---|---|---|---|---|
| Steady, 130 commits a second | 1.000 | 384 | 362 ms, 597 ms | |
| Idle, 30 s | | | | A laptop: 72 MB, 0.55 MB a day |
| Burst, 2,400 commits a second | 1.000 | 26 | 393 ms, 706 ms | Acknowledgement p50 7 ms, p99 95 ms |
| Mixed, 139 faults in 90 s | 1.020 | 310 | 1.4 s, 14.8 s | Peak memory 355 MB; includes nodes that were down |
