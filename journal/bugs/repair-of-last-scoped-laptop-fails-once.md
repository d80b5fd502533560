# The repair of the last scoped laptop fails once

**Found by** the scopes tester, a model.

**Cause.** At the end of its loss, a server closes the links of peers that wait for a witness. The empty store with which `repair` asks for held commits looked like one.

**Fix.** A temporary peer keeps its link. A call that loses its link names the cause.

**Test.** The script `repair_of_last_laptop_fails_once`.
