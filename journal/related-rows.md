# Related rows and preview details

Staff could not reach a patient's deleted visit, or a prescription that had been moved away, from her page. A foreign key's index has only shown rows.

| Option | Outcome |
|---|---|
| An index of former references | Not built: every merge of an update or deletion would write it, and collection would have to trim it. |
| Searching the log | Not built: a deletion's operation names versions, so each needs a read of its row as well. |
| Scanning the child table, and decoding only records whose flags say deleted or edited | Chosen. It costs writes nothing, but is linear in the table, so the page shows the indexed rows first. |

Former children are matched by the parent's present key. One that left before that key changed is missed, and one of an earlier row with the same key is listed.

A preview's values are only for accounts that may read every table, because calling `mesh_revert` does not imply `SELECT`. They are added after
the token is computed, so the token is the same through SQL and HTTP. The first version checked only the branch's grants for a merge, and so showed main's
values to an analyst who could read only the branch. It now checks both.

## Scoped nodes

The first browser test on a scoped laptop could not open a patient at all: `/history` refuses a row without a commit since the last sync, and the page, like every
row's label, was built on it. Changing the default would let a program take an empty list for the whole history. The console passes `partial`, and says what is missing.

## The date picker

The page sends one `AS OF` query for each table, level by level, so it needs no second reader of earlier states, and SQL checks the privileges. The cost is that it
follows the present names and keys.
