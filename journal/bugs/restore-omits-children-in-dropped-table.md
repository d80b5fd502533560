# `restore` omitted children in a dropped table

A model that reviewed `restore` noticed it. A patient's deletion cascaded to a table that was then dropped. After `restore` and a revert of the drop,
the children were still deleted, without a conflict. Children were omitted too once their foreign key was dropped.

**Cause.** Children were searched only by the foreign keys of the present schema.

**Fix.** The search also follows dropped foreign keys and those of dropped tables. A child that returns in a dropped table is a `schema` conflict,
like any write that the drop has not seen.

**Test.** `internal/testing/sim/testdata/restored_children`, last scenario.

**Cost.** Such a foreign key has no index, so finding the references that were set to NULL scans its table. Speed was not measured.
