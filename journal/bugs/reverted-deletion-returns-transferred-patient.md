# A reverted deletion returns a transferred patient to its former clinic

**Found by** the scopes tester, a model.

**Cause.** The revert of a stale laptop's deletion wrote the former clinic again, and each value in a conflict counts.

**Fix.** A hidden reference that was written with the row's return opens nothing if the same insert has another.

**Test.** `TestUndoneDeletionDoesNotReturnTransferredRow`.

**The fleet checker** still expected such a patient in the former clinic, and `TestFleetKeepsPromisesUnderFaults` failed 5 of 20 runs. In each, a revert or `restore` had put back the losing clinic beside another commit's transfer.
The checker now accepts the patient's absence in that case. Its first version accepted any rewritten value, which a second reader, a model, rejected. It now finds the rewriting commit among the recorded requests.
