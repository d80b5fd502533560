# A wait for replicas timed out beside large transactions

The stress tester, a model, found it. A link had one holder query at a time, and remembered the answer for one epoch. Each large transaction starts an epoch, whose waiters kept replacing the query of earlier ones.

A link now has a query and an answer for each epoch, up to 1,024. `TestHolderQueriesOfSeveralEpochsAreAllAnswered` shows it. The messages are unchanged, but several may be outstanding in protocol 3.

**Cost.** Not measured.
