# A server did not count the only copy of a revoked laptop's photo

**Found by** the `record` tester, a model. A laptop uploaded a photo, and was lost and revoked. Its server said "Only here: nothing", although the other server lacked the photo.

**Cause.** Only a writer pins a value.

**Fix.** When a member is revoked or replaced, each server that has had a contact with it pins the held values of its writes as unconfirmed, and so offers them.

Another tester showed a server that fetched such a value only after the revocation, so each arrival of one pins it too (`value_fetched_after_revocation_is_not_counted.py`).
That does not cover a writer whose name is in use again: nothing tells its commits from its successor's.

**Cost.** One scan of the lazy tables on those servers, and the other servers hash those values once. Bundles carry them until one is answered.

**Test.** `TestServerCountsTheValuesOfARevokedWriter`.
