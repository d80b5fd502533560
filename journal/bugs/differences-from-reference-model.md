# Histories differed from the reference model

The simulator found them among 1,000 histories from seed 13,000,000, and as many from 32,000,000. The first two were faults of the product.

| Seeds | Difference | Cause | Fix |
|---|---|---|---|
| 13000439 | Under `max`, a revert's copy hid a later NULL without a conflict. | Formats 2 and 3 used the flag `computed` for the greatest value of a restored row. A value that was computed indeed, and put back before its column had that policy, passed for one. | A revert gives each computed value the clock of its original, and the flag has its old meaning only without one. |
| 32000407 | A row showed the spelling of an insert that had been separated, in a needless conflict. | A concurrent `restore` had repeated that insert, and the key's spelling came from the first live version. | A separated insert spells no key. |
| 13000065, 13000463 | The deletion of a hidden duplicate had another spelling of the key. | The reference took the spelling of the shown row. The duplicate's marker must have its own, which `restore` returns. | The reference. |
| 13000026, 13000181, 13000199, 13000395 | After `separate`, the conflict of a `sum` column listed as many versions as before. | The separated insert's version had left it. A difference whose author saw both inserts had joined it, as the manual says of any shared edit. | The check counts only the versions that were listed before. |
| 13000337 | `ADD FOREIGN KEY` opened a `foreign_key` conflict. | The column had a foreign key to another table, where its parent had taken a used key. The new parent can be the copy of the earlier row, so that conflict is intended. | The check allows exactly such a child. |
| 32000255 | The same, for a missing parent. | The foreign key had been dropped with that conflict open, which returns with it. | The check allows a reference that is older than the drop. |
| 32000203 | A resolution closed a `copied_and_deleted` conflict. | The reference lacked that rule. | The reference. |
| 32000320 | In some runs, the isolation check failed. | The reference listed a row's strays in the order of a map. | It sorts them. |
| 32000025, of sums | One revert undid a revert and its concurrent opposite, and gave another total. | The result depends on their order. The test's ledger took that of its own list. | It takes that of the clocks, as the product does. |
| 13000142 | A transaction opened a constraint's conflict. | It passed again before these fixes, and was not traced. | None. |

**Cost.** Two marks on each computed value that a revert puts back.

**Test.** `TestReferenceRegressions`, and the last case of `internal/testing/sim/testdata/policy_descendants`.
