# `restore` discarded an edit that gave a child another parent with the same key

The wide intent oracle found it, in seed 52947. One node exchanged two parents' keys and assigned a child to the new holder of its old key, while another deleted the first parent with
that child. `restore` returned both, gave the child its parent's new key, and left the assignment in no conflict.

**Cause.** The assignment had the value that the restored child showed, so writing the new key superseded it.

**Fix.** The restore writes that reference again as a pending version, in an `update` conflict.

**Test.** The scenario `resolutions_of_shifted_rows`, and the seed in `TestWideIntentRegressions`.

**Cost.** One more read of such a child; not measured.
