# Two explicit keys above 2^40 collided without their children

The identity tester, a model, found it with `MAX(id) + 1` in a `BIGINT AUTO_INCREMENT` column. One patient's visit joined the other, in no conflict, and `separate` was not offered.

**Cause.** An insert of any such key got no tag, as if it had been generated.

**Fix.** The transaction records every key that it generates, and only those go without a tag.

**Cost.** Imported rows with large keys have tags, as those with small keys do.

**Test.** `testdata/key_groups`.
