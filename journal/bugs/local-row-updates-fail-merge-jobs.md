# Updates of a node-local row stopped every long merge

The durability tester, a model, let an application update its session row 100 times a second. A returning laptop's 50,000 rows never arrived: each sync failed with
`commit ffffffffffffffff-1 has two operations on one row`. State syncs, downloads of a scope, `gc` and `CREATE INDEX` failed alike. A laptop that only inserted such rows
never got its new scope.

**Cause.** All writes to node-local tables have one placeholder dot. A merge job replays the transactions that committed beside it in one fold, which took two writes of a row
for one malformed commit. A change of scope refused any concurrent group, also one without a commit. No test wrote a node-local table during a job.

**Fix.** The fold's check omits node-local tables: the sort keeps the order of the groups, and a commit from a peer that writes such a table is refused before that check. A change of scope looks
only at replicated commits. The replay's check that no merged commit depends on a replayed one read only the first element, which could be a node-local write; it now reads the first commit.

**Cost.** None was measured; the change adds no work to a commit.

**Test.** `TestMergeJobsKeepConcurrentLocalTableWrites` runs random writes inside six kinds of job, and compares with a node that ran no job. All 24 cases failed before.
