# A laptop showed a visit under a later patient with the same key

**Found by** the scoped simulator, as a disclosure: the laptop added a result to that visit, which later went to the first patient's clinic.

**Cause.** Two visits had one key, and both were orphans. An author keeps its own orphan, so the laptop had its insert. The row's `foreign_key` conflict was that of the other insert's reference, so the laptop listed none,
and its visit joined the patient that had taken the key.

**Fix.** An author keeps an orphan only if it may read the shown reference.

**Cost.** The author of the other insert sees its orphan only once the collision is resolved.

**Test.** `TestAuthorShowsNoInsertOfCollisionUnderAnotherPatient`.
