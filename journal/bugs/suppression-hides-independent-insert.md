# A row that nobody deleted was hidden

The history tester, a model, found it on running nodes, in an unreleased fix. A laptop moved row 1 to key 2, while the server deleted it and
inserted another row 2. Both were hidden, and `keep` deleted both.

**Cause.** Any row of generation 0 under the new key counted as the moved one.

**Fix.** A row is hidden only if each effective version of its presence comes from the key update.

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** The deleted row then competes with the inserted one in an `update` conflict, and its values can be shown.
