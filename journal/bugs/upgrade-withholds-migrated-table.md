# The upgrade removes a migrated table from the scopes

**Found by** the laptops tester, a model, in the first fix of the owner keys.

**Cause.** The new rules also judged the migrations of format 4, which had passed the owner key to the next one.

**Fix.** A drop says that it is of format 5. One of format 4 passes an owner key, a root column and a shared table's rule on as it did.

**Cost.** A table that such a migration gave to the wrong key stays with it until an administrator names another.

**Open.** The upgrade still withholds a table whose tied key refers to a `UNIQUE` column, or leads through a `shared` or `full_only` table. Following the other key is the leak itself.

**Test.** The script `upgrade_removes_migrated_table_from_scopes`.
