# The workload and oracle of `meshbench return`

## Problem

The main job has to be timed many times while it is optimized, and an optimization that merges wrongly must not get a
figure. Equal digests on both nodes are not enough: both run the same merge code, so they agree on its mistakes.

## Decisions

**The backlog goes through SQL.** Writing commits straight into the store would take seconds, but would tie the benchmark
to one build's internals and skip what SQL decides: net effects, cascades, authors. The price is minutes of preparation,
so the stopped nodes are kept as a fixture and a run copies them, hard-linking the sorted tables.

**Independent transactions run concurrently.** A transaction waits for the last writer of each row that it writes or
refers to. A reference that cascades counts as a write. Otherwise a parent's deletion could overtake an earlier deletion
of its child, which would then match no row. Lookup rows are never deleted, so references to them order nothing. The
commit order differs between two preparations of one seed; the final rows do not.

**Overlaps are placed, not left to chance.** Both streams prefer the same busy patients, so free choice of rows would make
the overlap rate depend on the backlog's size. Each row is instead owned by the first stream that writes it, and 2% of the
laptop's operations are built as pairs, of nine kinds, on rows reserved for them. Both streams still work under the same
patients, so they share index ranges and parents.

**The oracle does not know where the overlaps are.** It replays each stream over the base row and applies the merge rules
to the results. Taking the list from the generator would have been shorter, but wrong in small ways: a random value
sometimes equals the old one, and an update that changes nothing writes nothing and conflicts with nothing. The same oracle
also serves workload directories from other generators.

**The winner of each conflict is known.** A cell shows the later write, which depends on wall time. Accepting either value
would miss an inverted comparison. So the first half of the server's stream is written, then the laptop's, then the second
half, and each side wins about half of the conflicts.

**A row is remembered as a 64-bit hash.** That keeps the expectation for 30,000,000 rows at 240 MB. An unexpected row is
printed in full; a missing one is only counted.

**The laptop is checked before any second sync,** which would hide a first one that returned early. Its copy of a cell that
the server edited meanwhile may hold any value that the cell has had. The server must hold the last.

**The edits race with the merge on purpose.** They go to a sample of one base row in 32 and to every suitable row that the
laptop changed in another column, because redoing local commits after a large merge is the most delicate step.

**Bytes sent twice are measured from outside,** as the traffic beyond an uncut run. The nodes count duplicate commits, but
not a batch that a cut destroyed half way, which is the larger loss.

## Limits

- The server's backlog has many authors but one origin node, so version vectors are shorter than in a real fleet.
  `meshbench fleet` covers many origins.
- Operations are counted as the workload states them. An update to an equal value, or a second operation on one row in a
  transaction, is counted although no commit carries it.
- Text is drawn word by word from a skewed vocabulary of about 6,100 words, and has no phrases to compress.
