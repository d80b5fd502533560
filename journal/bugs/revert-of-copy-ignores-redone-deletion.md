# The revert of a copy ignored a deletion that a revert had repeated

The history tester, a model, found it on running nodes. A copy was deleted, that was reverted, and the revert was reverted. The migration's revert then returned the row with no conflict.

**Cause.** The check for deleted copies skipped every deletion by a revert.

**Fix.** It counts them.

**Test.** The scenario `reverts_of_copies`.

**Cost.** After the revert of the copying commit alone, a revert that names it again beside the drop is refused too. That of the drop alone is not.
