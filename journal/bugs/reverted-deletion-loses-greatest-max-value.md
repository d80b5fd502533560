# A reverted deletion lost a `max` column's greatest value

Found by the user tester, a model. A row was deleted and the deletion reverted. A smaller concurrent value then replaced the greatest.

**Cause.** A `max` column skips a value that a revert put back beside a direct one, which is right only for the revert of an update.

**Fix.** The revert of a deletion marks the value, unless an edit on the node has replaced it, and a marked value is not skipped. The mark
is the computed flag, which a `max` column does not otherwise use. An offline edit that deliberately lowered the value now yields to it, as
after `restore`.

**Rejected.** Writing the value as `direct` needs no new rule, but the simulator rightly takes every direct version for an edit that no
revert may remove.

**Test.** `internal/testing/sim/testdata/revert_origins`, sixth scenario.

**Cost.** A rule of semantics version 3. Reverts made earlier have no mark, and show what they did.
