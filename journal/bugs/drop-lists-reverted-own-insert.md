# A drop lists an insert that its own connection has reverted

**Found by** a tester of the fixes to drops, a model. A connection copies a table, inserts a row into the original, reverts that insert, and drops the original. If the drop lists an edit that the copy has missed, it opens a second, needless conflict.

**Cause.** Not traced. The build before those fixes does the same.

**Fix.** It ended with the tracker of copies: a drop now [covers all commits of its connection](../drop-cutoff.md), reverts included.

**Test.** `fixed/reverted_own_insert_is_listed_by_drop.py`.
