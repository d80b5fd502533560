# A laptop that was referred during its start answered no SQL

**Found by** the operator tester, a model.

**Symptom.** It synced through the other laptop, and refused every statement as "catching up with its peers".

**Cause.** The start awaited the referral's dialer, whose link nothing examined. The wait of a restored node read the same state.

**Fix.** Each update of the topology examines the links of all dialers.

**Test.** `TestLinkOfAReferralAnswersStartupAndLossChecks`.

**Cost.** None.
