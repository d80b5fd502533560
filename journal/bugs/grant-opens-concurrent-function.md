# A grant opens a concurrent function of the same name

The grants tester, a model, found it. It is open. Two nodes create different functions of one name. The earlier one stands, and runs as its definer under the grant that was given for the later one.

**Cause.** Only a drop makes a grant void.

**Fix.** None was tried, for lack of time. A grant records the `Origin` of its routine, so it could require that. But equal creations on two nodes can have different `Origin`s, of which replay keeps the first, and their grants must hold.

**Test.** `open/stale_grants/grant_opens_concurrent_function_of_same_name.py`, expected to fail.
