# Equal key updates under formats 1 and 3 open a conflict (open)

Open. The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The row is shown under its new key, beside a `delete` conflict for the old one.

**Cause.** Not traced.

**No fix was tried.**

`format_1_equal_key_update_conflicts.py` (now an upgrade note in the changelog) shows it.
