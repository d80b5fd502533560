# `restore` after `repair` omits an unreadable child (open)

The operations tester, a model, found it. A deletion cascades to a child, whose tombstone is unreadable on a laptop and collected on its peer.
After `repair --peer`, `restore` returns the parent alone and closes the conflict. It is a regression of keeping the history that a peer has collected: earlier versions refuse the `restore`.

**Probable cause.** `checkChildrenKnown` refuses only if the deletion is pruned. `repair` keeps the deletion in the log, although one of its rows has only a marker.

**Failed attempt.** Making `checkChildrenKnown` refuse for every commit through the epoch's `Pruned`, kept or not, did not change the script's result.

`restore_after_repair_omits_unreadable_child.py` in `test/knownbugs` shows it.
