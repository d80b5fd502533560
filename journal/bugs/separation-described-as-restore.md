# A separation read "Restored" and "no value → not recorded"

Found by the console tester, a model. `meshdb show` also listed the moved values as discarded.

**Cause.** Every insert of a resolution was taken for a restore, and every superseded value for a discarded one.

**Fix.** The outcomes `separated` and `split` follow from the new row's birth key and the separation marker. A split row lists only the values that left it.

**Test.** `TestConsoleDescribesASeparation`.
