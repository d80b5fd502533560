# A migration lost a foreign key and its conflicts

The tester who worked as an application developer, a model, found it with Django. `AlterField` drops a foreign key and adds it again. With one open
conflict the `ADD` failed with 1452, and the orphan was then in no conflict. A child of a reused key silently went to the new row.

**Cause.** Every break of an added foreign key counted as new, and the commit gave all children to the present parents.

**Fix.** The catalog keeps the clock of the last drop of a key between the same columns. A child whose reference and parent have not changed since
then stays in its conflict, and does not refuse the `ADD`. Listing the conflicts in the `DROP` was rejected: it misses those that arrive during the
migration.

**Test.** `internal/testing/sim/testdata/kept_conflicts`.

**Cost.** Adding such a key scans the child table once more, and the parent table if there is an orphan. Not measured.
