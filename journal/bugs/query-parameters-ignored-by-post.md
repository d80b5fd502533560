# Endpoints ignored misplaced inputs

**Found by** the review tester and the second clients tester, both models.

**Symptom.** `POST /revert?dry_run=true` committed, `POST /query?branch=trial` wrote the node, and a revocation ignored `dry_run` in its
body.

**Cause.** Only JSON bodies that an endpoint read were checked.

**Fix.** A request other than GET is refused for a query parameter that its endpoint does not take, and an endpoint without inputs refuses
members in its body.

**Test.** `TestEndpointsRefuseInputsThatTheyDoNotTake`.

**Cost.** A client that sends unused parameters is refused.
