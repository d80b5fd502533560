# A merge whose deletion was withheld discarded the edit of a deleted child

The intent oracle found it (`-survey policies`, seed 12027007). A visit was given to another patient while a node deleted it, so a `delete` conflict held the edit. A branch that had only the edit deleted that patient.
The merge withheld her deletion, but the visit's cascade took effect and closed its conflict.

**Cause.** The plan read no reference from a deleted row, so it did not relate the child to the patient.

**Fix.** It reads the values that the conflict holds.

**Test.** That seed in `TestPolicyIntentHistories`.
