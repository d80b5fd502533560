# `restore` showed a child under its old and its new key

The record tester, a model, found it on running nodes. A branch changed the keys of two children while the node deleted their parent. After the merge, `restore` showed each child
twice, with no conflict.

**Cause.** The search for a deletion's children skips moved rows, but knew only effective moves. A merge records its move beside a deletion as a pending version.

**Fix.** It skips every row that a suppression counts as moved.

**Test.** `internal/testing/sim/testdata/merged_key_updates`.

**Cost.** Not measured.
