# A retype was refused for a value that it replaces

The migrations tester, a model, found that a version which `max` had hidden made a retype fail with error 1265. So did `'007'`, shown as 7, for `CHAR(1)`.

**Cause.** The retype did not supersede a hidden version that fits no new type. Selecting it was not enough, as a first attempt showed: a commit's opened conflicts were the sum of those that its schema change and its operations
open, without those that the operations close.

**Fix.** The retype supersedes that version. A schema commit with operations counts its conflicts again from its result.

**Cost.** That count reads the open conflicts, if the commit has opened any.

**Tests.** `TestValueThatMaximumHasHiddenRefusesNoRetype`, `TestSecondRetypeTestsTheConvertedValue`.
