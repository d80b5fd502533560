# A branch's index or foreign key made its merge delete a kept row's children

The history tester, a model, found it on running nodes. A branch added an index that its foreign key then used, or the key itself, and deleted a
patient whom the node edited. The merge kept the patient and deleted the visits, with no conflict. A visit that the node added did not keep its patient.

**Cause.** The merge searched the index of the schema after its commit in the rows before it, where that index has no entries.

**Fix.** Removed children are [found without an index](merge-deletes-children-after-node-drops-foreign-key.md). The node's other children are found by the node's own index
on the same columns.

**Test.** `internal/testing/sim/testdata/kept_former_children`.

**Cost.** No format changed. Speed was not measured.
