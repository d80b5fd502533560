# `restore` omitted children once the foreign key no longer cascaded

Found by the core tester, a model. A patient was deleted with `ON DELETE CASCADE`, and the key was then changed to `RESTRICT`. `restore`
returned no allergy.

**Cause.** Children were searched by the key's present action.

**Fix.** The same as for [an ORM's cascade](restore-omits-application-cascade.md): the action is not consulted.

**Test.** `internal/testing/sim/testdata/restores`, fourth scenario.

**Cost.** Not measured.
