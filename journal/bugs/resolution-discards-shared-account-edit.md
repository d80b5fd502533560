# A resolution discarded a later edit of the same account

**Found by** an earlier audit under load, by a model.

**Symptom.** With every client logged in as `root`, a `delete` removed a value that another client had written after the listing.

**Cause.** All commits of the account on the node counted as seen.

**Fix.** Only those of the same connection do. Another commit of the account is accepted if it is a resolution, or if none of its values is
discarded.

**Test.** `TestResolutionKeepsLaterEditOfSharedAccount`.

**Cost.** A client that edits on one connection and deletes on another must list again.
