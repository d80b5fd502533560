# `restore` is refused for a deletion that format 2 collected

Found by the history tester, a model. A laptop that held a deleted row's values received its marker after the upgrade, and could not restore it.

**Cause.** Markers of format 1 and 2 have no checksum of the versions that the deletion removed.

**Not changed.** Such a marker is the same whether or not the row was updated while the laptop was away, and no node has those commits any more.
Accepting the laptop's values would bring back outdated ones without a conflict, which is `restore-after-deletion-marker-returns-stale-value.md`.
The refusal loses nothing: `history` shows the values, and an `INSERT` returns the row to its children. `docs/concepts/retention.md` says so.

Another model confirmed that the refusal is right: with an update before the deletion, format 2 restored the outdated value. `TestLocalValuesAreRestoredOnlyIfTheMarkerHasTheirChecksum`
shows the refusal.

**Cost.** Such a row must be inserted again by hand.
