# Equal key updates under formats 1 and 3 open a conflict (open)

Open. The operator tester, a model, noted it as a lead, and it repeated on running nodes.
The row is shown under its new key, beside a `delete` conflict.

**Cause.** Format 1 wrote a deletion and an insert. The other node's key version is an edit of the deleted row.

**Failed attempt.** The upgrade [records the likely destination](format-1-key-update-returns-deleted-row.md) in the deletion. A prototype counted a key version with that destination as no edit, and passed the script.
But when the laptop changed the key again before its first sync, from 5 to 7, the server's update to 5 was lost without a conflict. The new row is another record, of which the rule cannot know.
A needless conflict is the lesser fault, so the rule was not kept.

`format_1_equal_key_update_conflicts.py` shows it.
