# TypeORM's `synchronize` drops widened references

Found by the clients tester, a model. A column that refers to a generated key is declared `INT` and becomes `BIGINT`. TypeORM corrects a type by dropping the column and adding it again.

**Not changed.** The widening is documented, and [narrow keys collide](bug-django-autofield-key-out-of-range.md). The drop is the client's own statement, and can be reverted. The manual says how to declare the keys.
