# Related rows and preview details

Staff could not reach a patient's deleted visit, or a prescription that had been moved away, from her page. A foreign key's index has only shown rows.

| Option | Outcome |
|---|---|
| An index of former references | Not built: every merge of an update or deletion would write it, and collection would have to trim it. |
| Searching the log | Not built: a deletion's operation names versions, so each needs a read of its row as well. |
| Scanning the child table, and decoding only records whose flags say deleted or edited | Chosen. It costs writes nothing, but is linear in the table, so the page shows the indexed rows first. |

With 1,000,000 visits, of which 60,000 were edited or deleted, a patient's present visits took 2.1, 1.1 and 0.8 ms over HTTP, and the scan 0.93, 0.81 and 0.92 s
(load average about 100).

The first version matched former children by the parent's present key. That missed those that left before the key changed, and listed another patient's deleted visits
under a new patient with her key. They are now matched by each key that the parent had, and by the identity in their reference marks, as a foreign key's verdict is.

A preview's values are only for accounts that may read every table, because calling `mesh_revert` does not imply `SELECT`. They are added after
the token is computed, so the token is the same through SQL and HTTP. The first version checked only the branch's grants for a merge, and so showed main's
values to an analyst who could read only the branch. It now checks both.

## Scoped nodes

The first browser test on a scoped laptop could not open a patient at all: `/history` refuses a row without a commit since the last sync, and the page, like every
row's label, was built on it. Changing the default would let a program take an empty list for the whole history. The console passes `partial`, and says what is missing.

## The date picker

The page sends one `AS OF` query for each table, level by level, so it needs no second reader of earlier states, and SQL checks the privileges. The cost is that it
follows the present names and keys.
