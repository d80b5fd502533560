# A response that was not sent counted as a listing

Found by the console's developer, a model, in the code. After a `CALL` that `limit` truncated, or a `POST /query` that failed at a later statement, a resolution
discarded an allergy that nobody was shown. A dropped connection and a procedure that failed after its `SELECT` did the same.

**Cause.** Each statement recorded its listing when it ended, also one inside a procedure. `POST /query` recorded it only for the account, so a colleague's query stood for a login's.

**Fix.** A listing yields a `ListingReceipt`, which holds no snapshot. A procedure's result set passes its listings to the `CALL`. The API records receipts for the login, after it has
sent all but the last 4 KiB of the response: recording after the last byte would race with the client's next request. A query of a login starts with that login's listings.

**Cost.** A script in one `POST /query` that selects conflicts and then resolves one is checked against the previous listing. A response that is lost in the socket's buffer still counts; `revisions` and preview tokens cover that.

**Tests.** `TestAListingCountsOnlyIfItsResponseIsSent`, `TestQueriesOfALoginUseItsOwnListings`.
