# A revert undid another node's equal write

A model that reviewed reverts suspected it, and a scenario confirmed it. Two nodes inserted equal rows. After a deletion and its revert, reverting one
insert deleted the row without a conflict. Two equal updates behaved alike after an overwrite and its revert.

**Cause.** A revert put equal values back as one version, under the highest author.

**Fix.** It puts back one version for each author, of the presence too. Without that, a row with only key columns was still deleted, and a restored
row that two nodes had given one key was hidden by the deletion of only one of them, which the merge tester's fuzzer showed.

**Test.** `internal/testing/sim/testdata/reverts_of_agreeing_writes`.

**Cost.** Such a cell keeps as many versions as it had before. Speed was not measured.
