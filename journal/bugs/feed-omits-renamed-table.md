# The change feed omitted a renamed table for a limited account

An account had `SELECT` on `visits` alone. After `RENAME TABLE visits TO archive`, its feed skipped that table's unread changes and the deletions
of the rename, with status 200. Its copy kept the old rows, beside those of a new `visits`. Also, `tables=a&tables=b` omitted `b`.

**Cause.** Earlier rows need `SELECT` on the present name too, and a table that failed that check counted as not selected.

**Fix.** A requested table whose changes are withheld gives 410, so the consumer copies again. Sending the deletions instead would show
rows that `AS OF` refuses. Repeated `tables` parameters are joined.

**Test.** `TestChangeFeedExpiresWhenATableGetsAnUnreadableName`.
