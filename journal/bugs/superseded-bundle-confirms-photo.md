# An overtaken bundle confirmed a photo that its server had lost

**Found by** the `record` tester, a model. A server wrote a bundle, was restored, and wrote another. A laptop applied them in the opposite order, and then omitted its only copy from its bundles.

**Cause.** A superseded bundle confirmed no commit, but still confirmed values.

**Fix.** Both follow one decision.

**Test.** `TestSupersededBundleConfirmsNoValue`.
