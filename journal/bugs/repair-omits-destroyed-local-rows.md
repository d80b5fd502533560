# `repair` omitted destroyed node-local rows without `--allow-partial`

**Found by** the merges tester, a model. One table file of a large transaction was zeroed. `repair` exited with status 0, and 11 of 60 rows were gone.

**Cause.** Only readable rows that a destroyed write can have replaced were counted. The table's other rows had caused a refusal, until [a fix](repair-refuses-intact-local-rows.md) proved them intact.

**Fix.** `repair` also refuses for a row with an unreadable large value, and for damage that can cover the table while its stored row count exceeds the readable rows.
That count can be destroyed too, so it also refuses if a damaged file's first or last key is a row of the table with no readable state.

**Cost.** The refusal can be needless if the destroyed rows had been deleted or replaced. Rows in the middle of a file that also held the table's last row count leave no such evidence; the report then only names the table.

**Test.** `repair_omits_destroyed_local_rows.py` has a case for each.
