# An oracle of what authors meant

## Problem

The simulator compared the product with a second implementation of the same rules, so a wrong rule passed.

## Design

The oracle sees only tables and conflict details, around each request. Every value is unique and every row has a constant tag.
A request creates facts (a value on a row, a deletion or key update, a kept row, a child's parent) and ends only facts that its
node held and that it was entitled to end. Each live fact must be shown or in a conflict, on every node after every step.

It drives the nodes through SQL, because an operation of format 1 cannot express a key update. The same files therefore run on b727b5d.

## What it found after the known cases were fixed

| Area | Loss |
|---|---|
| Key updates | A restore of a parent, a deletion by resolution, `keep`, and the revert of a revert each forgot where a row had gone. A branch that moved a row twice recorded the key in between. A move dropped the mark of a computed value. |
| Drops | A losing value vanished when the winning one was edited concurrently with the drop. `keep` of a deletion discarded the values of a schema conflict. |
| Reverts | A revert removed an equal value that its target had left in place, or another resolution's deletion. Undoing two partial undos left a row without values. |
| Merges | A second merge removed the first one's pending value, or passed a key as an update. A branch's deletion overrode an affirmation. |
| Restores | A live version without values made a restored row all NULL. |
| References | Children in a dropped table went to a key's new row when the drop was undone. |

## What it accepts

These are the product's limits, and the oracle exempts them:

- Two concurrent inserts of one key are one row, whose columns conflict.
- Restoring a row under a key that it had left, or keeping two competing key updates, makes a second row. A deletion of one does
  not affect the other.
- A branch's deletion or key update that is already in effect on the node adds nothing, so a revert of the node's undoes both.
- An affirmation ends when its key passes to another row.
- A row that is given a key with shown children adopts late ones too.
- Deleting a row decides all of its conflicts that the user has listed.
- A value that a revert removed needs no schema conflict, even if a concurrent restore wrote it again before its column was dropped.

## Results and open failures

On b727b5d, 93 of 500 histories fail. Of the 50,000 seeds from 3,000,000, nine failed, and six still fail at 6a466db.
Replay one with `go test ./internal/sim -run '^TestIntentHistories$' -seed SEED -histories 1`.
The descriptions come from reading the traces. Whether the product or the oracle must change is undecided.

| Seed | History | Result |
|---|---|---|
| 3012891 | A patient moves to a key that others concurrently insert and delete. Its visit is then restored. | The restore brings back the other patient, and the visit refers to it without a conflict. |
| 3016053, 3022807, 3035492 | A row is deleted under one key while a revert restores it under another key that it once had. | The row is shown, and the deletion is in no conflict. |
| 3023970, 3040843 | A key update is reverted after a column was dropped. | The row's value of that column is missing from the schema conflicts. |
