# `restore` of a child was refused if its parent had moved

The merge tester, a model, found it on running nodes, in an unreleased fix. One node deleted a parent, and another changed its key. `restore` of a
cascaded child failed with a foreign key error.

**Cause.** The search for missing ancestors took a suppressed parent for a shown one. Through a `UNIQUE` reference it restored the parent under both keys.

**Fix.** `cascade.Restoration` finds a suppressed parent by either kind of reference, and the resolution shows it under its new key.

**Test.** `internal/testing/sim/testdata/suppressed_restores`.

**Cost.** Not measured.
