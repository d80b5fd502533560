# A trigger from a dump made later dumps unloadable

The clients tester, a model, found it. Its statement was stored with its `/*!50003` markers, which the next dump nested.

The stored statement is now normalized, and so is an older one when it is read.

`TestObjectStoredAsWrittenWorks` shows it. No cost was measured.
