# Unicode collations omit expansions

A reviewer, a model, found it on running nodes. `Strasse` does not find `Straße`, and is no duplicate of it.

**Cause.** The library gives each character one weight.

**Failed attempt.** A prototype expanded `ß` in keys and comparisons, and the script passed on a new store. On a store of format 2 with the primary keys `Große`, `Straße` and `Strasse`, it lost data: `Große` could no longer be found, updated or deleted, its child became a `foreign_key` conflict, and the update of `Straße` overwrote `Strasse`. `verify` reported nothing. It was discarded.

**Why no migration.** A commit names a row by the weights of its primary key, under the hash chain, and the weights do not give the text back. An offline node or a bundle can deliver such commits after any migration, and two existing rows would have to become one.

**Not tried.** Indexes are rebuilt at an upgrade, so they alone could expand. But a foreign key's index must have the encoding of its parent's primary key, and a comparison would then depend on the index that the plan chose. A whole fix could keep the old weights as the row's identity, and serve lookups, order, uniqueness and foreign keys from a hidden unique index with expansions.

**Fix.** [Two versions of each such collation](../collation-versions.md).

**Test.** `TestEveryOperatorUsesCollationVersionOfColumn`.
