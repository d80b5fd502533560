# The upgrade detached a working foreign key

Found by the history tester, a model. In format 2, one node added a foreign key while another dropped and created its parent, and the key bound
to the new table. After the upgrade, valid children failed with error 1452, and referenced parents could be deleted.

**Cause.** The rule that leaves a foreign key unbound if the drop's author had not seen it was applied to stored drops.

**Fix.** A drop of format 1 or 2, of the table or its database, releases every foreign key, and binds none by itself, as it did when it was made.

**Test.** `TestOnlyLegacyDropReleasesUnseenForeignKey` in `internal/model/schema`.

**Cost.** Children that passed to a recreated parent this way stay with it.
