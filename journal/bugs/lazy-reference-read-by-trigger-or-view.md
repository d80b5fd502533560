# A trigger or a view read the reference of a lazy value

**Found by** the values tester, a model.

**Symptom.** In `REPLACE` or an upsert, a view's condition or a trigger's `HAVING` tested the text `<lazy text, ...>`, so `REPLACE` deleted a row outside the view. Conversely, a trigger on the table `photos` fetched the column `photo`, which failed offline.

**Cause.** The values to load were those whose column's name occurred in the trigger's printed text. That lacks the hidden clauses, includes every other name, and does not exist for a view's condition.

**Fix.** A program loads the fields that it reads, which its compiler has recorded.

**Rejected.** Loading at every unwrap: the library compares the whole row of an upsert, which would then need every value.

**Test.** `TestTriggersLoadOnlyTheLazyValuesThatTheyRead`, `TestConditionsOnAnExistingRowReadItsLazyValues`.

**Cost.** None.
