# `separate` showed one value on both patients

The intent survey found it, with the mixed seed 150002395: one node chose Eve's values, another restored the row with both inserts, and Eve was then separated.

**Cause.** The chosen copy had the tags of both inserts, so it stayed with Dan.

**Fix.** A separation supersedes an outcome that repeats a moved value, if the row has another value to show.

**Test.** `TestMixedIntentRegressions`.
