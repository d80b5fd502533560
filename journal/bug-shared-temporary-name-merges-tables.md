# Two migrations through one temporary name get one table (open)

A merge tester, a model, noted it, and it repeated on running nodes. Two nodes each create an equal table `tmp`, fill it and rename it differently. One table has the rows of both, and a `schema` conflict
holds the other rename. With a column, the two values of each row are in an `update` conflict.

Equal creations count once, so that a migration can run on several nodes. Only the later renames tell that these differ, and the rows already name the table by then. No fix was attempted.
`shared_temporary_name_merges_tables.py` in `test/knownbugs` shows it.
