# An explicit `AUTO_INCREMENT` value was replaced by a generated key

**Found by** the workflows tester, a model.

**Symptom.** `'17.0'`, `'12-B'` and a JSON number got generated keys without a warning. A `DATE` became its Unix time.

**Cause.** The conversion of inserted values looked only for bare fields. The key's field is inside the library's `AutoIncrement`, which takes a failed conversion for 0.

**Fix.** The key is converted and checked like any other column, before that expression sees it.

**Test.** `TestExplicitKeysAreConvertedLikeOtherValues`, `TestRandomAssignmentsMatchMariaDB`.

**Cost.** `'12-B'` is refused in strict mode, as in MySQL.
