# Reverting any commit with one set of rules

## Problem

The single-row model that the design started from reverts three things: an insert, an update and a delete. The product
must also revert reverts, branch merges and resolutions, several of them as one commit, with one operation per row.

## Options

| Option | Outcome |
|---|---|
| An inverse per commit kind | Not built. A resolution or a multi-commit revert can be an insert, a delete and an update of one row at once, so the kind does not say what to undo. |
| Compose the targets into one net change, then invert it | Not built. The targets need not be adjacent, so an edit between two of them would vanish from the composition. |
| Classify by effect, and apply inverses one by one to a draft of the row | Chosen. |

An effect is the versions that an operation superseded and wrote. Its presence register gives four classes: insertion,
deletion, deletion of a row that was already deleted (what `keep` writes), and update. A draft gives its versions the
epoch zero and a clock above all others, so the second inverse sees the first as "a value put back by a revert", which
the rules already expect. The commit's operation is the difference between draft and row. Branch merges and resolutions
use the same draft.

Prior values come from the row's history, not from the commit, so commits stay small on the wire.

## What the property test found

The scenario tests passed at once. `TestRandomHistories` (three nodes, 120 steps, foreign keys) then failed on 290 of
1,500 seeds. All causes were guesses of mine about rules that the model does not cover:

| Wrong guess | Symptom | Fix |
|---|---|---|
| A revert's version with the target's value always stands for the target's own. | Undoing a pending write, which writes nothing back, also removed the cell's only real version: a shown row without a value. | Such an undo removes only the target's own versions. |
| Repeating a deletion need only supersede the expected ones. | With none superseded, the operation looked like a first deletion. | It supersedes every deletion by a revert or resolution. |
| A restore marks each surviving edit by writing `pending`. | If the survivor was pending itself, reverting the restore saw it as a later edit and did not reopen the conflict. | An older pending version is not an edit. |
| A parent with a child must stay. | A UNIQUE value can move to another row, or be shared; the parent stayed with a needless conflict. | Only the last holder of a value stays. |
| A deletion spells the key as the row did. | After a combined revert, a case-insensitive key came back in the other spelling. | The spelling comes from the superseded version. |

After the fixes, 3 of 4,000 seeds still failed "reverting a resolution reopens its conflict". There the check was too strict:
undoing the restore showed a child's competing reference, so the parent rightly stayed with a pending deletion. The check
now accepts exactly that outcome. With garbage collection added, 2,500 seeds pass. Writing overlaps as `direct` fails all 24
default seeds, and ignoring edits before a deletion fails 12.

## Two rules that met

"A row with a shown child gets a pending deletion" and "reverting a resolution reopens its conflict" contradict each
other for the restore of a missing parent: the orphan is a shown child. When every target is a resolution, only children
whose reference is newer than it keep the parent.

## Schema commits

The inverse of a creation is a drop, and an ordinary drop covers every row that its node has, so it would hide later
data without a conflict. The revert scans the table first and refuses. That at first also refused the revert of a
revert of `DROP TABLE`, since the restored rows belong to other commits. Now a drop that repeats an undone one counts
only writes newer than the restore, and reuses the original's coverage, plus the reverts since, so its conflicts reopen as well.

## Local commits during a revert

A revert plans on a snapshot while small local commits continue. Their writes are direct and the revert's are not, so an
overlap is a conflict with the edit shown, without any lock. Only a deletion hides an edit. Locking the deleted rows fixes
that, but a 100,000-row deletion among 3,000,000 rows at 300 edits/s would lose almost every race (about five hits in half a
second, by arithmetic), and an exclusive transaction would stall the node for the whole revert. The first version therefore
locked at most 4,096 deletions, and beyond that hid the edit in a `delete` conflict. Now all are locked, and a retry reserves
its rows; [code-audit.md](code-audit.md) has the reasoning.

## Speed

100,000 rows of 3,000,000, `GOMAXPROCS=4`, 300 edits/s, on a 32-core machine whose load average from other work was 45 to 80.
Each figure is the mean of three, from three runs.

| Revert of | Time, ms | Longest edit wait, ms |
|---|---|---|
| an update, 5,000 cells edited since | 665, 656, 654 | 50, 66, 84 |
| an insert, 5,000 rows edited since | 844, 751, 631 | 130, 100, 63 |
| a cascading delete | 1,308, 830, 894 | 415, 59, 54 |
| nothing (the machine's own noise) | | 60, 20, 15 |

A blocking profile put nearly all of the edits' wait in the fsync of the write-ahead log, not in a lock. The waits above
100 ms have not been measured again on a quiet machine. A row's history of over 1,000 versions takes 18 to 25 ms, and a scan
of 10,000,000 commit headers 1.5 to 1.7 s.

Wall time was too noisy to compare changes, so these are CPU times per revert, from profiles:

- Decoding each row's whole history, archive included, to find one record cost 0.2 s for the update and 0.8 s for the
  delete. Searching the inline records into a reused buffer costs 0.06 s for the update.
- Finding dependent rows indexed all 100,000 changed parents on one core, 0.18 s. Indexing the few candidate children instead
  took it off the profile.

Dependent rows are found from the cheaper side. Reading the children of 100,000 patients is most of the database, and reading
the log since a month-old one-row commit is most of the log, so neither search serves alone.
