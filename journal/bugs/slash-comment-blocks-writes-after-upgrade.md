# A trigger with a `//` comment blocked a database after the upgrade

A tester, a model, noted it, and it repeated on running nodes. Format 2 accepted `//` as a comment and stored it. After the upgrade such a trigger failed
every `INSERT` and `DELETE` in its database, also on a server to which a laptop had brought it. A view with one failed too.

**Cause.** The [fix of `//`](double-slash-drops-where-clause.md) applied to stored statements too, and a write parses all triggers of its database.

**Fix.** A stored `//` is read as `#`. A new statement is stored with its slashes apart, so it keeps its meaning. The catalog is unchanged.

**Test.** `TestSlashCommentsOfFormat2StayComments`.

**Cost.** One search of the text when an object is parsed; not measured.
