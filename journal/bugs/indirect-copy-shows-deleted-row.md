# An application's copy, and the copy of a copy, showed a deleted row

The first was a documented limit; the migrations tester, a model, found the second. A row that another node had deleted was shown in the new table, and only the dropped one had a conflict.

**Cause.** Only `INSERT ... SELECT` of unchanged keys marked a copy, and a mark named only the direct source.

**Fix.** Any insert is a copy if a live table with most of its column names has a row with its key and most of its values, and that row is older than the new table. A copy inherits its original's marks,
with a further role, because the deletions of the first migration name its own target and must not hide the second copy.

**Cost.** An insert into a table that resembles an older one reads up to two more rows, or more if the tables' names contain each other. The marks are not inherited for a key that was reused or updated.

**Tests.** `TestApplicationsCopyIsThatOfItsOriginal`, `TestSecondCopyHidesADeletedRow`.

**Open.** A copy under other keys, or with mostly other values, has no mark, so that of a deleted row is shown (`converted_copy_shows_deleted_row.py`). A `schema` conflict on the dropped table
lists the deletion. For a copy that a client converts, the stale node gets identical inputs in two cases, while another node deletes patient 1:

| Case | Input | Required |
|---|---|---|
| A migration gives patients 1 and 2 new keys and pseudonyms | `SELECT * FROM patients`; `INSERT INTO people VALUES (101, 'x7'), (102, 'c2')`; `DROP TABLE patients` | The copy of patient 1 is hidden or in a conflict |
| A client exports the patients, enters two other people, and drops the table | The same | Both rows are shown, without a conflict |

Even in the first case, the input does not say whether 101 or 102 is that copy.

That proof does not cover the script's `INSERT ... SELECT id + 100`, where the node computes each copy. A mark would have to hold the original's key, and a deletion would need an index to find it. There was no time to try that.
