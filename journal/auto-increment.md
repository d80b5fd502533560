# AUTO_INCREMENT without coordination

This was the design of formats 1 to 3. [Claimed ranges](claimed-key-ranges.md) replaced it, except for hidden keys.

## Problem

Two disconnected nodes must not generate the same key: two inserts of one key merge into one row, and two patients
become one. The same holds for a restored or cloned disk, which cannot know that it is a copy. Values must stay below
2^53, so that JavaScript and JSON readers keep them exact.

## Options

| Option | Why not |
|---|---|
| Node number in the high bits, stored counter in the low | A restored disk repeats its counter, and a clone shares its node number. Administrators that are apart would also have to agree on numbers. |
| Ranges leased from a peer | A laptop can run out while offline, and a clone shares its lease. |
| Time in the high bits | 41 bits of milliseconds leave 12 for 640 nodes, and clocks can be years wrong. |
| A random value for each row | n rows collide with probability n²/2^54: 5 × 10^-4 for 3,000,000 rows. Inserts also lose their locality. |
| **A random start for each process and table, then counting** | Chosen. |

These were compared by calculation; only the last was built.

## Collision probability

The starts are uniform over R = 2^53 − 2^41 ≈ 9.0 × 10^15 values. Two runs of lengths a and b overlap with probability
(a + b)/R. Summed over the pairs of k runs that hold n rows together, that is (k − 1) n/R.

A process skips keys that its node has ever seen, so only runs that have not met yet count.

| Case, for one table | k | n | Probability |
|---|---|---|---|
| 640 nodes restart daily and stay apart for three weeks | 13,440 | 100,000 | 1.5 × 10^-7 |
| Ten years of such periods | | | 2.6 × 10^-5 |
| Every node apart while all rows are written, with no restart | 640 | 3,000,000 | 2.1 × 10^-7 |

A collision is not silent: two inserts of one key with different values are an `update` conflict.

## Details that were not obvious

- **Explicit values must not move the counter**, although they do in MySQL. An application that copies a row from another
  node with its key would put this node at the head of that node's run, where the next values collide for certain.
- **Skipping has the same hazard.** Counting through another node's run ends at its head. After 64 taken values in a row,
  the counter takes a new random start.
- **Branches share the process's counter.** The plan was a fresh start for each branch. Sharing is simpler, and a
  branch then cannot collide with its own node at all.
- `SHOW CREATE TABLE` omits `AUTO_INCREMENT=N`, so that it reads alike on all nodes.

The hidden key of a table without a primary key is 64 random bits and a counter from a 63-bit random start. It
increases within a process, so rows read back in the order of insertion.

## References that have no foreign key yet

Django creates `patient_id integer`, runs the rest of the migration, and adds the foreign key last. Until then the column was
not widened, so a data step failed with "out of range" on a 53-bit key.

| Option | Why not |
|---|---|
| Widen a column when a write of a generated key overflows it | Exact, but an `INSERT` would change the schema in the middle of a transaction, and `INSERT IGNORE`, which Django uses for many-to-many rows, clamps instead of failing. |
| Widen `x_id` if a table `x` has `AUTO_INCREMENT` | Misses `owner_id`. It also depends on the node's other tables, so two nodes could give one statement different types. |
| **Widen `INT` columns named `*_id` in a `CREATE TABLE` that has an `AUTO_INCREMENT` column** | Chosen: it depends on the statement alone, and a needless `BIGINT` stores the same bytes. |

A child table without its own `AUTO_INCREMENT` column still gets error 1264 until its foreign key exists.
