# A revert narrowed a column under a later value

Found by the history tester, a model. The value showed as NULL, and a conflict held it.

**Cause.** Only the inverses that drop something were checked against later data.

**Fix.** A merge's revert leaves the wide type, and that of a schema commit is refused. The value must survive the round trip: the first version let `'00742'` become 742, as the SQL tester, a model, showed.
It also kept a type that the restored values did not fit, which blanked them; that revert now restores the type, and a conflict holds the later value. So it does if the prior default may not fit: the rules tester, a model, got an invalid definition.

**Test.** The scenario `reverts_of_migrations`.

**Cost.** That refusal, and a scan of the table for each narrowing; not measured.
