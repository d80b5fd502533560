# A branch merge dropped the branch's spelling of a key

A model that corrected branch merges found it in the code, and it repeated on running nodes. A branch inserted `'HIV'` and its node `'hiv'`.
The merge showed one, with no conflict. A respelling on the branch was lost too if the node had respelled or deleted the row.

**Cause.** The spelling is stored in the presence, and a merge wrote no presence on a row that the node had written since.

**Fix.** The merge writes such a spelling as a pending presence version. Its origin is the branch's commit, because only a pending version with an
origin counts as a spelling. Reverting the merge withdraws it. A branch's resolution of spellings merges too.

**Test.** `internal/testing/sim/testdata/key_spellings`.

**Cost.** No format changed. Speed was not measured.
