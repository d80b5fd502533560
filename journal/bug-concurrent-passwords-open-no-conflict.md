# Concurrent passwords open no conflict (open)

An audit, by a model, listed it. Grants and drops merge towards less access, but of two new passwords the later stands unreported.

**Cause.** An account record has an order and no causal context, and conflicts are derived from rows and schema changes only.

**Not tried.** It needs a new kind of conflict, which only an administrator could list and resolve, and which must not show a hash. Salts would also make two equal passwords conflict.

**Test.** `concurrent_passwords_open_no_conflict.py`, expected to fail.
