# Code audit: libraries, credentials and caveats

A reading of `store`, `merge`, `changeset`, `conflict`, `branch`, `replication`, `peer`, `node`, `server`, `api` and the revert in
`history`, by somebody who had written none of them, and of the caveats in the manual. Of the libraries, Pebble's checkpoint,
manual compaction and fatal errors, and go-mysql-server's grant tables and string functions, were read in their source. Nothing
was run on Windows or macOS. Each fault below has a test that failed before its fix; the erasure is a new feature.

## Faults against Pebble

**A fatal storage error did not end the process.** Pebble requires that `Fatalf` never returns, and ours panicked. But the SQL
session and `net/http` recover panics. After a failed fsync, a small commit kept the write lock for good, on a node that still
answered its health check. A merge job released the lock in a deferred call, so the next commit could publish half an
ingestion. The old test required a panic, which was the wrong property. The panic now starts on a goroutine of its own, and the
test runs a child process that recovers as the servers do.

**Cancelling `gc` could end the process.** I had read `compactRange` and judged it sound; an unrelated test run then died with
"did not find manual compaction". Pebble 2.1.7 caches the compaction that waits for the scheduler. When `Compact`'s context
ends, or one part of a parallel `Compact` fails, it withdraws the request but keeps that cache, and panics when it schedules it.
Our scheduler makes every compaction wait, for up to 5 s during a merge, so Ctrl-C or a full disk could hit the window. No
public call clears the cache. A manual compaction is now one part, and continues when its caller leaves. It is cancelled only
when the store closes, after the scheduler has stopped.

## Faults in credentials

**A revoked administrator could add members for good.** A certificate from a revoked issuer was valid if its enrolment was a
known commit. But any member enrols, and a laptop can be three weeks behind. Whoever held the key could enrol a new
administrator through it, and the commit then made that valid everywhere. A revocation now lists the keys that it keeps. The
cost: an honest node whose enrolment had not reached the revoker must be invited again, with its data intact.

**Any member could revoke any other.** Revocations and enrolments were unsigned settings, so the check for an administrator
ran only on the writer. One commit could revoke every administrator, after which nobody could invite. A revoked node could
also overwrite its own revocation, whose key it knew. Revocations now carry an administrator's signature, part of which is
their key, and an enrolment is the signed chain itself. Each is verified once per process.

**A `GRANT` undid a concurrent `DROP USER`, `REVOKE` or new password.** The manual said that the later change replaces the
whole account, and also told people to change passwords after losing a laptop. The password and each grant are now separate
settings. The next account statement removes the grants of a dropped account, so a namesake does not inherit them.

**A node's own bundle confirmed its commits.** Trying a bundle out on its writer made `status` report nothing at risk, and let
`gc` prune commits that no other node held.

## Faults in merging and serving

| Fault | Cause | Fix |
|---|---|---|
| The versions of `mesh:group` columns doubled with each delete and restore: 17 after four rounds. | Equal values must stay distinct within a group, so the fix for other columns skipped them. | A pending write is dropped if it equals a higher one in all of the group's columns. A seeded test bounds the growth. |
| A restored server that dials nobody answered SQL from its old disk at once. | The start-up guard waited only for its own dials. | A node that has ever had a lasting inbound link waits for one, within the same 2 s. |
| One commit with a clock at the limit made every later commit invalid, on every node. | The limit was a constant. | It grows by 65,536 with each commit in the set. A valid set thus always has room for one more, and an honest commit is valid wherever its parents are. Saturating instead would have reordered schema changes. |
| A cancelled resolution ran through its cascades, and a cancelled small commit still committed. | The context was checked once per conflict, and never on the grouped path. | It is checked for each row, and before a commit starts. |
| `LEFT`, `RIGHT`, `SUBSTRING`, `TRIM`, `INSTR`, `REVERSE`, `HEX` and `CRC32` failed on JSON. | go-mysql-server switches on the Go type, or gives the result the argument's type. | The planner converts the argument to text. `LIKE`, `CONCAT` and 25 other forms were already right. |

### An edit that races with a large revert

Above 4,096 deletions, a local edit was acknowledged and then hidden by a revert that named it as a parent. Locking every
deleted row makes the revert lose instead, but under load it would lose every attempt. An exclusive transaction stalls all
writers for about a second. So a retry reserves the rows of the attempt before it: edits of those rows get error 1213, which
the server retries for an autocommit statement, and other writers do not wait.

Reverting a 100,000-row insert among 3,000,000 rows, `GOMAXPROCS=4`, each figure the mean of three. The two builds ran side by
side, at a load average of 60 to 95 on 32 cores.

| Locks | Without them, ms | With them, ms |
|---|---|---|
| Read again at commit, and validated on one core | 833, 784, 866 | 1,044, 903, 1,033 |
| Fingerprints taken from the plan, and validated in parallel | 790, 647, 658 | 784, 842, 695 |

### Dropped data

A drop keeps its rows so that any node can undo it. Once the drop was pruned nothing could reach them, and every new laptop
got a copy. Collection cannot remove them: a node that still retains the drop could revert it, and two nodes would then show
different tables. Deleting the rows in the drop's own commit would limit `DROP TABLE` to the size of a transaction, and make
`restore` of a schema conflict depend on tombstones. `mesh_erase_dropped` is instead an ordinary commit that supersedes the
values, after which the ordinary collection removes them.

## Second pass

A second reader covered `history`, `branch`, `conflict` and their rules in `merge`, the command loop and parameter decoding of
vitess's MySQL server, and our configuration of crypto/tls. Each fault in the tables was first reproduced on running nodes, except
the limit on prepared statements.

### Faults against the MySQL protocol

go-sql-driver sends every date as a string, which is why no earlier test met the first three. The new test writes the packets itself.

| Fault | Cause | Fix |
|---|---|---|
| A `DATETIME` parameter with 5 ms was stored with 500 ms, and so was a `TIME`. | vitess formats the microseconds, like every field, without leading zeros. | The handler formats the fields again. |
| A date parameter stored in a text column read `2026-1-2`, and the zero date was a space. | The same. | The same. |
| `? + 1` with a `DECIMAL` parameter kept 17 digits. | vitess decodes it as a string, and arithmetic on a string is in `DOUBLE`. | The declared type is restored. |
| `SELECT ':value', ?` had two parameters; a union's `LIMIT ?`, `EXPLAIN` and `WINDOW` lost theirs. | vitess counts the nodes that start with `:v`, in a walk that skips clauses. | Tokens are counted. |
| A statement prepared on `main` wrote to a branch after `USE`, and the reverse. | Names were resolved at each execution. | It runs in the database of its preparation. |
| A ping reported a transaction after a failed `COMMIT` or a reset. | The flags were set only on success. | They are set on both paths. |
| A connection could hold any number of prepared statements. | vitess has no limit. | 16,382. |
| `SERIALIZABLE` and `NO_BACKSLASH_ESCAPES` were accepted and ignored. | go-mysql-server only stores them. | Both are refused. Locking every row read would still allow phantoms. |

These happen inside vitess before or after our handler, and give no wrong data: a syntax error in a prepared statement, and any error
under a server-side cursor, has the number 1105; the OK of a reset has no flags; an error after the first batch closes the connection.
The handshake's character set is ignored on purpose, since command-line clients in the C locale announce latin1 and send UTF-8.

### Faults in history and conflicts

**Undoing a drop and a deletion in reverse order lost values.** After `DROP COLUMN`, `DELETE`, a revert of the deletion and a revert
of the drop, the row showed NULL. A revert or `restore` left dropped columns out, because a write to one opens a conflict.

| Option | Outcome |
|---|---|
| Leave dropped values in a deleted row | They outlive the tombstone, and undoing the drop opens a `delete` conflict for every row deleted since. |
| Write them, and accept the drop in the same commit | Every such revert becomes a schema commit, and it hides the conflicts that it should reopen. |
| Write them as `pending`, which opens no conflict beside the same commit's `live` version | Chosen. It needs no new field. |

**Clearing a dropped column, or deleting from a dropped table, opened no conflict.** The reasoning was that neither holds data. But
the manual recommends copying to a new table or column and dropping the old one, and then the laptop's deletion is lost from the copy
without a sign. Both are conflicts now. The NULL of an omitted column still is none, by the rule above: its commit also wrote the row's
`live` version. If a later commit replaces only that version, as `keep` does, the NULL becomes a needless conflict; nothing is lost.

**`gc` removed what `restore` needed for `ON DELETE SET NULL`.** With the conflict still open, the patient came back and the
referral stayed NULL. The manual had a caveat for it. Collection now keeps the history of exactly those children.

**Reverts and merges on one node were not always exact.** Without concurrency, reverting in reverse order must reproduce each earlier
state, and a merge the branch's state, with no conflict. A random script of writes and DDL checks that (`TestHistoryReturnsToEachState`).
Its first version, on running nodes, failed 36 of 480 seeds:

| Symptom | Cause | Fix |
|---|---|---|
| A row with a carried value could not be removed by reverting its insert. | My own fix above: a pending value did not count as put back by a revert. | It counts if it is the highest and its commit created the row. |
| Repeating an undone drop listed values that reverts had rewritten meanwhile. | It reused the original drop's coverage unchanged. | The coverage gains those reverts, and the revert's own commit. |
| `DELETE` and then `DROP TABLE` on a branch opened `schema` conflicts on the node. | The drop covered the branch's current versions, not the base versions that it had superseded. | The merge adds the node's versions that the branch had seen. |
| A revert of a grouped column opened a conflict after the group's members had changed. | Both writes had to hold every member. | Only the members that both hold are compared. |

Afterwards 399 of 400 seeds passed. In the other, a key column of an emptied table was retyped, which replaces the table, and the revert of
its earlier rename was refused by name. That is the rule against reusing a table's name, so the generator now retypes only the last column.

**A concurrent new password undid `DROP USER`.** The drop is now a setting of its own, which only `CREATE USER` clears.

**A crash during an enrolment could use up the invitation.** The member committed the enrolment, and then marked locally that the
join may be repeated. Killed in between, it refused every retry. The end-to-end test had retried that without bound, so it could only
hang; with a bound it failed and named the error. The mark is now written first, and a test cuts the power at each write.

**Downtime did not count toward retention**; see [age-clock.md](age-clock.md).

## Third pass: the write paths after the speed work

The subject was the fsync outside the write lock, log padding, merges in steps, the core limiter and confirmed downtime, read
against Pebble 2.1.7. Each fault has a test that failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| A backup or branch could be impossible to open: "zeroed chunk". | A checkpoint copies the active log to its end, while node-local values and the sealer write to it. The copy read padding, and then records whose sync offset lay past it. Recycled logs had the same race before there was padding. | The active log reads as ending at its last record. The checkpoint also stops copying a recycled file's stale bytes. |
| A large local commit that archived history and opened conflicts failed every time: "overlapping ranges". | Its log body (`B`) and conflicts (`c`) shared a table, which enclosed the spilled archive (`a`). The simulator's commits are too small for a separate body. | Beside a spill, each table holds one kind of space. |
| A backlog of 400 MB on one row took 3,458 MiB of heap. | A row's operations are one step, which copies them about ten times, and a batch can now decode to 1 GiB. | A job takes no more batches once a row has 16 MiB: 650 MiB, one run each. Streaming the row was rejected on paper, because its history would still be held whole. |
| 2,000 updates of an integer in rows of 256 KiB took 2,206 MiB of heap. | A merge was sized by its operations, not by the rows that they rewrite. This is older than the steps. | A merge in memory starts over in steps at 96 MiB of rows, and a step writes its rows every 256 KiB: 438 MiB, one run each. An estimate from the table's mean row size would miss skewed tables. |
| A node cloned during a state sync never finished it: one of 33,000 simulated histories. | The clone resumed the sender's export, which took the original's link for dead and left it open and unanswered. This is older than the speed work. | That link starts a new export. Closing it instead would let the two nodes take the export from each other. |
| One peer with a wrong uptime expired history early. | It was the only witness of downtime. | The local wall clock must agree; see [age-clock.md](age-clock.md). |

Wrong guesses:

- An idle flush leaves a recycled log without records. I expected a crash and then a restart to replay it as a log that is not the
  last, which must end cleanly. Pebble's `Open` always flushes a memtable first, which retires it.
- Padding after a closed log is never read, because the trailer precedes it. A torn write is not taken for corruption, because no
  later record has a sync offset past it.
- The backup test first passed without the fix: a new store's first log predates the format with sync offsets.
- A core limiter that deadlocks: no holder of a core waits for another core or a peer, and one required claim is always granted.

A merge in steps left no file and no change when cancelled at each write under Windows file semantics. On real processes it was
refused on a full tmpfs, in its temporary file and in its tables, and then completed through kills at growing delays.

**Not fixed:** a step holds the history that it archives until it ends, so small operations that overwrite many wide values still
take memory in proportion to those values.

### Changed test expectations

| Test | Change | Verdict |
|---|---|---|
| `repeatWithFault` | Fails after a fault delay of a minute | Stricter: it could only hang before. |
| Drop conflicts in the reference and the migration test | A missed NULL or deletion is a conflict | Stricter. The exempt values are those that only fill a new row. |
| Replication's batch bound | 72 MiB, then 64, then 72 | As strict, and the bytes in flight fell from 158 to 94 MiB. |
| The undo generator | Retyped only the last column | Too weak. It retypes any but the key again, and 300 seeds pass. |
| `LIKE` against MariaDB | Left out two patterns and the padded key | Too weak. They are compared again, through an expression that avoids MariaDB's faulty index range. |
| Key order of text | Compared with the product's own padded type | Too weak. The library's type is the reference again where padding cannot matter. |
| Representatives of groups | Trailing spaces are ignored | Needed under PAD SPACE; the number of groups is still compared. |
| `REPLACE` variants, `REPLACE()` with NULL, conformance skips | New exclusions | Each names a difference of the reference. The original `REPLACE` statements still run. |
| `SERIALIZABLE`, the Django migration | Expects the refusal; inserts before the foreign key exists | As strict, and stricter. |
| Confirmed downtime | Expiry on time now needs a correct wall clock | Deliberately weaker there. It still requires no early expiry under random wall clocks, and now under random uptimes. |

## Fourth pass: structure

The 17,000 lines of the speed work were read for duplication and layout. `deadcode` found no unreachable function, and a search of
the option structs one field that nobody set. Nearly all textual duplicates were import blocks and the methods that
`sql.Expression` requires. The real ones were in the planner: six rules walked the filters, three rewrote a subquery, and three
packages read a lookup's ranges, each in its own words. My rewrite of one rule dropped a fix that had just been added to it, and
`TestLargeTablesMatchMariaDB` failed; the tests of `sqlengine` alone had passed.

Three similar pairs stay apart:

| Pair | Why |
|---|---|
| Decoding segments in `apply.go` and in `snapshot_log.go` | They share admission, splitting and log entries. The first overlaps decoding with sorting, and can stop at any batch; the second checks other chains, and applies nothing. One loop would need three callbacks. |
| Comparisons in `typing` and in `operator` | `typing` decides the type in which operands compare. `operator` converts nothing that can round, and leaves any other pair to the library. |
| Sorting by key prefix in `bulk_insert.go` and `key_sort.go` | The radix sort needs a second array of the same size, and an import sorts in place. |

The rewritten CSV import was run on 70 variants of one file, as spreadsheets and people save it. Every refusal named its line and
cause. Three variants changed a value, as the manual says: text keeps its spaces and its Unicode form, and `""` is not NULL.

## Judged sound

- Readers see only views published after the fsync, and a checkpoint is taken under the write lock. I expected it to miss
  tables that an ingestion had queued as a memtable; this version of Pebble links them.
- The unsynced batch after an ingestion is covered by its redo record. Cursors keep an iterator's first error until they close.
- The signed texts of TLS, certificates, revocations and bundles have distinct prefixes. Certificates and revocations name the
  cluster's root, and each bundle record is verified before use. TLS resumption is off, so every connection is judged anew.
- crypto/tls checks the peer's signature under `InsecureSkipVerify` and `RequireAnyClientCert`, and fails a handshake without a
  certificate, so the key that `extractChain` compares is proven. SQL and HTTP can resume sessions, but authenticate by password.
- Three-way conflicts, chains of reverts across nodes, branch merges with schema changes and their reverts, key changes, `TRUNCATE`
  and stale laptops gave the specified tables, conflicts, statuses and exit codes on running nodes.
- `systemd-analyze verify` accepts the unit. The manual's steps had left out copying the executable to the unit's path.
- Every API route has an authorizer, and the token is checked before routing, in constant time.
- The data directory and a backup have mode 0700, which covers Pebble's wider modes inside.
- Queues, requests, exports and buffers in replication are bounded, and views are released when a link or the network closes.

## Left as it is

- **A member with modified code is still trusted with the data.** It can write any row or account, delete a membership
  setting that it has seen, or advertise a wrong address for another member. Excluding that needs signed commits and a rule
  for who may write each setting.
- **A stolen administrator can revoke the others** until its own revocation has spread. Voiding its revocations would let two
  administrators void each other's, and revocation would no longer be monotonic.
- **An invitation is a bearer secret until it expires.** Redeemed twice through members that are apart, the later enrolment wins.
- **`mesh_revert` and the resolutions name rows** that the caller may lack `SELECT` on. They need a grant of their own for that reason.
- **JSON comparisons above 2^53** are rounded inside go-mysql-server; see [json-integers.md](json-integers.md).
