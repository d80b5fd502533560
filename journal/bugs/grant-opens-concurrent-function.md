# A grant opened a concurrent function of the same name

The grants tester, a model, found it. Two nodes created different functions of one name. The earlier one stood, and ran as its definer under the grant that was given for the later one. So did a procedure, as its caller.

**Cause.** Only a drop made a grant void.

**Fix.** A grant is also void while the routine for which it was given is live, and hidden by one of another `Origin` and another text or definer (`Catalog.HidesRoutine`). Requiring the `Origin` alone would
also void the grants of equal creations on two nodes, of which replay keeps the first. No stored data changed.

**Cost.** The account is denied until the grant is given again, or its routine stands.

**Test.** `TestGrantDoesNotCoverConcurrentRoutine`, and `fixed/grant_opens_concurrent_function_of_same_name.py`.
