# A scoped `repair` replaced a photo by one that no node had

**Found by** the laptops tester, a model, in the change that makes `repair` repeat other nodes' lost updates. The only server replaced a photo after its backup, and was restored. A laptop that had the
row but not the photo committed the reference again, and reads of the row then failed on every node.

**Cause.** The repair did not test that the node held the bytes.

**Fix.** It omits that commit's writes to the row, so the caption of the lost photo does not describe the earlier one, and reports the commit. A lost insert is still repeated, since it replaces nothing.

**Test.** `TestScopedRepairRepeatsNoUpdateWhoseLazyValueIsLost`.

The repair has since stopped repeating [other nodes' updates](scoped-repair-undoes-lost-deletions.md) at all, so that check was removed.
