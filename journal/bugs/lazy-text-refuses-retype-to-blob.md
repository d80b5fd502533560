# A lazy `TEXT` column could not become a `BLOB`

**Found by** a tester, a model. The `ALTER` failed with error 1265, although the same values without the policy convert.

**Cause.** No reference was ever converted, since a node can lack its content.

**Fix.** Text and its binary string have the same bytes, so only the reference's kind changes. The other direction stays refused: only the content tells whether it is valid text, and every node must decide alike.

**Tests.** `TestTextReferenceConvertsLikeItsContent` and `lazy_text_refuses_retype_to_blob.py`.
