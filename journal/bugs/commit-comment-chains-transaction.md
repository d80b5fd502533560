# A comment made COMMIT begin a transaction

The review tester, a model, found it. After `COMMIT /* samples and chain of custody */`, an acknowledged autocommit write was lost.

vitess drops `AND CHAIN`, `WITH CONSISTENT SNAPSHOT` and `CONVERT TO`, so the session searched the raw text, which a procedure or `EXECUTE` does not have. The parser now records each in the tree.

`TestOnlyKeywordsChainTransaction`, `TestOnlyKeywordsTakeSnapshot` and `TestOnlyKeywordsConvertColumns` show it. No cost was measured.
