# A resolution on another node than its listing discarded an unseen version

**Found by** a reviewer of the manual's exceptions, a model.

**Symptom.** A conflict was listed on one node and kept on another that held a third value, which vanished.

**Cause.** A node without a record of a listing checked nothing.

**Fix.** A client's resolution by ID is then refused, unless it has a revision or a preview token, discards no value, or the row's history
shows that the conflict has never held other versions. A bulk resolution without any listing states a policy, and still applies.

**Failed attempts.** Refusing every unlisted resolution would also refuse the common conflict of two edits, where no listing can have
differed.

**Test.** `TestUnlistedConflictIsResolvedOnlyIfItNeverChanged`.

**Cost.** A program that lists on one node and resolves on another can be refused, and must pass `revisions`.

**Check by a new tester, a model.** A conflict that an ordinary write had closed, and two new values had opened again, passed for one that
never changed. A history record that replaces two versions of a cell now rules that out (`TestUnlistedConflictThatOpenedAgainIsRefused`).
