# A scope omits the conflict of a row whose deletion is folded

**Found by** the applications tester, a model. Format 3 replaced a link row beside a concurrent edit. After the upgrade and another replacement, the server listed the
`delete` conflict of that edit, a scoped laptop listed none, and their digests differed.

**Cause.** The first row had no presence of its own, only a folded deletion, so the edit was all that made it a row. The scope withholds an edit whose insert it cannot
tell. The selected record then lacked the row, and with it the verdict that carries its conflict.

**Fix.** Such a row gets its verdicts, and a verdict makes a generation a row of its record. The edit's value stays withheld.

**Test.** The script `scope_loses_format_3_conflict_after_replace`.
