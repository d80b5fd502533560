# The upgrade brought back a dropped table under the live one's name

Found by the history tester, a model. In format 2, a stale node repeated a reverted `DROP`, which applied. The table was created again and
used. After the upgrade, its name showed the dropped rows, and the live table had a conflict name. A column behaved alike.

**Cause.** The rule that skips the repetition of an undone drop was applied to stored drops, on whose effect later commits depend.

**Fix.** The rule leaves out a drop of format 1 or 2, which has no `SeenChanges`. The drop of an empty database now stores an empty list, so
that it is not taken for one. The change itself decides, so nodes agree whenever they upgrade.

**Test.** `TestOnlyLegacyDropRepeatsAfterItsRestore` in `internal/model/schema`.

**Cost.** A node that has not upgraded can still undo a revert of format 1 or 2 by repeating the drop, but [no later one](format-2-laptop-drop-undoes-revert.md).
