# A referred laptop uploaded and read no lazy values

**Found by** the operator tester, a model.

**Symptom.** While its clinic's server was down, its photos stayed on it alone, and its reads of other photos failed, although a server was in reach.

**Cause.** It closed its link to the server, and a laptop passes on no values.

**Fix.** It also links to a server while it has values to upload, reads one, or waits for holders, and for a minute afterwards.

**Test.** `TestReferredLaptopUploadsLazyValues`, `TestReferredLaptopFetchesLazyValues`.

**Cost.** During that time commits can cross the clinic's link once more. The first read waits for a connection.
