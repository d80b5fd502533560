# A separated patient stays in the clinic that had transferred her

**Found by** a survey of `TestPromisesHoldUnderFaults`, seed 434. The oracle had an allowance for it.

**Cause.** A transfer that is concurrent with `separate` is a stray in the old record. Membership read only the separated row, so the former clinic went on receiving her values, and the new one got none.

**Rejected.** Showing the stray in the separated row would make a row a function of two records, in every merge, index and state sync.

**Fix.** The selector reads the strays of the former record, which replace the references that the separation copied. The first version still failed the seed: the transfer's author had then deleted the patient, which superseded
the stray. A late deletion now removes a copied reference with another value than it records. It grants nothing, because it can be older than a transfer of the separated row. A transfer of the separated row with a later clock ends the late one, which a tester of the fix, a model, found missing. The allowance is gone.

**Cost.** The row shows its former clinic, in the new clinic's scope, until the conflict is resolved. After such a deletion no scope has the row until then.

**Test.** That seed, and `TestTransferConcurrentWithSeparationChangesScopes`.
