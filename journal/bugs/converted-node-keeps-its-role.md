# A node that changed between scoped and full kept its role in the roster

**Found by** the operator tester, a model.

**Symptom.** It could apply no bundle, was listed with its former role, and servers refused its photos to scoped laptops.

**Cause.** Enrolments of one generation were ranked by role alone.

**Fix.** An invitation that changes the role carries a signed count of conversions, which ranks first. Raising the generation instead would let an
unredeemed invitation outlast a revocation. A node that was converted under format 4 must be invited once more.

**Test.** `TestLatestConversionDecidesTheRole`.

**Cost.** A suffix in such certificates, which earlier releases refuse.
