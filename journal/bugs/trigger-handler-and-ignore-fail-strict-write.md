# A handler or `IGNORE` in a trigger did not cover a conversion

The syntax tester, a model, found it on running nodes. The firing write failed with 1411 or 1292.

**Cause.** Only the outermost write turned a warning into an error, after its triggers had ended.

**Fix.** Each statement of a trigger reports its own.

**Test.** `TestHandlerAndIgnoreInTriggerCoverConversion`.

**Cost.** Not measured.
