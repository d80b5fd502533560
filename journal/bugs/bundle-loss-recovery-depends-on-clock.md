# A restored site's recovery depended on another node's clock

The fault tester, a model, found it on running nodes. After a whole exchange of bundles the site still refused SQL, because the writer was 10 minutes behind.

**Cause.** The writer's time was compared with the time of the loss.

**Fix.** A bundle that answers one written since the loss ends it too; see [the order of bundles](repeated-bundle-confirms-lost-commit.md).

**Test.** `TestAnswerEndsALossWhateverItsWritersClock`.

**Cost.** None.
