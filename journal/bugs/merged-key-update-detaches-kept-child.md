# A merged key update detaches a kept child (format 3)

[Row identity](../row-identity-redesign.md) fixed this. The entry describes the earlier rules.

The history tester, a model, found it on running nodes. A merge keeps a deleted parent and its child's reference. The branch changes the child's key, and the next merge detaches it.

**Cause,** from reading the code. The row under the new key has the branch's NULL, and the old key's deletion supersedes the pending version.

No fix was attempted. `merged_key_update_detaches_kept_child.py` in `test/knownbugs` shows it.

**State under format 5.** A model ran the removed script `merged_key_update_detaches_kept_child.py` again, and the fault no longer shows.
