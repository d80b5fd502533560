# `restore` of one hidden row showed another

The record tester, a model, found it on running nodes. Two patients had one key in turn. One node deleted each while another gave each a new key. `restore` of one showed both.

**Cause.** The resolution superseded every removal under the old key, so nothing suppressed the other row.

**Fix.** `Draft.KeepDeletionOf` keeps the removals that suppress only other rows.

**Test.** The first four scenarios of `restored_key_holders`.

**Cost.** No format changed. Speed was not measured.
