# A password change stalled all statements

Found by the access tester, a model. With 38,400 grants, five password changes delayed a node's edits by over a second.

**Cause.** Statements wait while all grants are loaded again, and each one that had waited then loaded them once more.

**Fix.** One load serves all waiters, and parsed grants are kept between loads. In three runs on a shared machine, the longest delay fell from 1.1 to 1.4 s to
about 0.5 s. Three more, beside other tests, took 0.3, 1.1 and 1.9 s. A load is still linear in the grants; roles keep them few.

**Still open.** In a later profile of 20 changes, the longest delay was 155 ms. A load took 60 ms of processor time: 21 to fold the signed records, 28 to find the
held grants and 10 to add them. All three would have to become incremental, which was not built. Letting statements use the old grants during a load was rejected: after a sync
has delivered a `REVOKE`, they would still have the access.

**Test.** `TestAccountsAreLoadedOnceForEachChange`.

**Cost.** Memory for each distinct grant, until the process ends.
