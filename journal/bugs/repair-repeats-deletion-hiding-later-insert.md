# `repair` repeats a deletion, which hides a later insert (format 3)

[Row identity](../row-identity-redesign.md) fixed this, except for a bundle that arrives after the repair (`late_bundle_hides_salvaged_insert.py`). The entry describes the earlier rules.

The operator tester, a model, found it. A site sends a deletion by bundle, and a new row takes the key. The site loses an earlier commit, so `repair` gives the deletion a new ID.
The new row is then hidden on every node, in a `delete` conflict that holds it.

**Cause.** The original and its copy are concurrent. The insert supersedes only one of them, and the other hides it.

Two rules were considered and not built. If a copied deletion did not hide a later generation, or a rewritten insert ignored earlier deletions, a deleted row would be shown
after a concurrent `REPLACE` whenever the original was never sent, which is the usual case. An exact rule must know that the original was applied and superseded.
That needs the commit set in each fold and join, as does [the repeated edit](repair-without-peer-repeats-reverted-edit.md).

`repair_repeats_deletion_hiding_later_insert.py` in `test/knownbugs` shows it.

**State under format 5.** A model ran the removed script `repair_repeats_deletion_hiding_later_insert.py` again, and the fault no longer shows. After `repair --allow-partial`, the later insert stays shown.
