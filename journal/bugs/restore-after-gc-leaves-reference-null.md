# `restore` left a reference NULL after `gc`

The record tester, a model, found it on running nodes. A server gave a referral to another doctor and collected the prior value. A laptop's deletion
of the first doctor then set the reference to NULL, and `restore` of that doctor left it so.

**Cause and fix.** The same as for [a deleted child](restore-after-gc-omits-edited-child.md): the restore is refused on that node.

**Test.** `internal/testing/sim/testdata/collected_prior_values`, second scenario.

**Cost.** Not measured.
