# `repair` without a peer repeats an edit that the peer has reverted (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

It is what [keeping the clock](repair-without-peer-repeats-received-edit.md) left. A revert has a lower priority than the copy, so the reverted value is shown, in an `update` conflict.

Two ways were considered and not built. A merge rule that cancels the copy with its original needs to know that the revert superseded the original, which collection forgets.
A commit that withdraws the copy once the original arrives would be the first row change that a sync writes by itself.

`repair_without_peer_repeats_reverted_edit.py` in `test/knownbugs` shows it.

**Failed attempt.** A prototype wrote the copies with the priority of reverts and merges. The script still showed the reverted value, in a conflict, so it was discarded.

**State under format 5.** A model ran the removed script `repair_without_peer_repeats_reverted_edit.py` again, and the fault no longer shows.
