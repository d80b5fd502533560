# A laptop's unsent visit lost its patient without a conflict

**Found by** the record tester, a model. A laptop added a visit while the server deleted, renumbered or transferred the patient. After a sync with a colleague, or a server's bundle, it showed the visit without its patient, or under
the patient who had taken the key, and listed no conflict. A new patient with that key adopted the visit, and a cleanup of orphans deleted it.

**Cause.** A scoped node takes an absent parent for an outside one unless a verdict says otherwise. A download has no verdict for a reference that only the tail has written.

**Fix.** Such a reference is a `foreign_key` conflict while the node lacks its parent. `derive` knows the tail, so the rule also holds for a colleague that gets the commit after the download, and for `verify`. A download that
includes the commit checks the open conflicts again. Unless the node has the parent's record, it cannot tell a deletion from a transfer: it then refuses a resolution, and an insert of the parent's key.

The simulator then found two siblings. A download replaced the parent's insert by another with its key, which the laptop showed as the visit's patient; that is a conflict too now. And a downloaded child was not listed
if the tail had deleted a renumbered parent, or changed its key.

**Rejected.**

| Rule | Counterexample |
|---|---|
| Compare the reference with the markers and moved rows at its key. | A transfer, a second key update and a `UNIQUE` value leave nothing there. |
| Refuse the download until the tail is uploaded. | One transfer would stop two laptops from syncing until they reach a server. |
| Add verdicts during the install. | The colleague gets the commit later. |

**Cost.** After a transfer, the laptop lists a conflict that no full node has, until its next sync with a server. So does a row that it loads with an outside parent without `foreign_key_checks`.
A download on a node with a tail reads each row that is in a `foreign_key` conflict.

**Open.** The reverse: the tail deletes a parent of which its author lacked a child. That child is listed only if the parent's record is under the referenced key, so not after a concurrent key update, or for a `UNIQUE` value.
Nothing stored leads from that value to the tombstone. Its `delete` conflict does, but the same merge job writes that after it has checked the children. `unsent_deletion_leaves_child_unlisted.py` shows it.

**Tests.** `TestReferenceOfTailIsListedWhileItsParentIsAbsent`, `TestNewRowDoesNotAdoptUnsentChildOfEvictedParent`, `TestOutsideReferenceThatTheTailOnlyKeepsIsNoConflict`. The simulator now requires a conflict of each laptop's row without its parent.
