# A returning row lost the conflict between two reverts of a difference

It was a lead in the random histories of the merges tester, a model. A developer, also a model, repeated it on running nodes.

**Symptom.** A cell had a `revert_and_its_undoing` conflict, and another node deleted the row concurrently. After `restore` the conflict was gone, although nobody had resolved it.

**Cause.** A returning row got only the latest state of each term.

**Fix.** A state that the deletion had not seen, and that contradicts the latest, is written again too. A state that the deletion removed is not: the row returns with the latest one.

**Cost.** One version in the cell.

**Test.** `restore_closes_conflict_of_contradicting_reverts.py`.
