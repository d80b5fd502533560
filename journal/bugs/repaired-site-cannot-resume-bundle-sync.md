# A repaired site could not answer its hub

The operator tester, a model, found it on running nodes. `bundle write` failed with "unknown member", and the hub's bundles did not fit the empty store.

**Cause.** The enrolments were lost with the store, and the certificate chain in a bundle was verified but not kept.

**Fix.** The node keeps each writer's chain, and encrypts to it unless it is revoked.

**Test.** `TestNodeAnswersABundleWriterWhoseEnrolmentItLacks`.

**Cost.** A local key for each writer.
