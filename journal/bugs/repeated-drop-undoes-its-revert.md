# A stale node's repeated DROP undid its revert

Found by the user tester, a model. A server ran a migration that dropped a column and a table, and reverted it. A stale laptop ran the same
migration later. Both were dropped everywhere, with no conflict.

**Cause.** Replay applied every repetition of a drop, so that it adds what its author had seen, even after the drop was undone.

**Fix.** A drop with the ID of one that has applied is skipped while its object is live. An author who has seen the restore gives the drop
another ID. Both clock orders now agree. A stale drop with another ID, such as `DROP DATABASE` after a reverted `DROP TABLE`, applies, [with a conflict](stale-drop-by-other-statement-undoes-revert.md).

**Test.** `internal/testing/sim/testdata/reverts_of_schema`, first scenario.

**Cost.** A rule of semantics version 3. It leaves out drops of format 1 or 2; see `upgrade-returns-dropped-table.md`.
