# TypeORM's `synchronize` drops widened references

Found by the clients tester, a model. A column that refers to a generated key is declared `INT` and becomes `BIGINT`. TypeORM corrects a type by dropping the column and adding it again.

**Not changed.** The widening is documented, and [narrow keys collide](django-autofield-key-out-of-range.md). The drop is the client's own statement, and can be reverted. The manual says how to declare the keys.

A reviewer, a model, who did not write the change, confirmed that the tester's script expects too much, because it passes only if a column with 53-bit values is
reported as `INT` or an explicit `DROP COLUMN` keeps them, and one revert of its three statements returned the reference on a running node.
