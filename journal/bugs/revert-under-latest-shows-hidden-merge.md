# Under `latest`, a revert showed a merged value instead of the prior one

The intent oracle found it (`-survey policies`, seed 42048736), and a developer, a model, repeated it on running nodes.

**Symptom.** An SQL write hid another node's later merged write. A third write replaced the first and was reverted. The cell showed the merged value, without a conflict.

**Cause.** The revert compared only the clocks, and so wrote the prior value below the merged one. A merged write loses even to an earlier SQL write.

**Fix.** A merged write that is older than the reverted one, and ranks below the prior value, stays hidden. Its copy gets the clock of the prior value; without that, the two were a needless conflict.

**Cost.** One more write in such a revert.

**Test.** That seed in `TestPolicyIntentHistories`, and `testdata/policy_copies`.
