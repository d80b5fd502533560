# A backup copied a damaged identity

The second operator tester, a model, damaged the `identity` of a running node. `verify` and `backup` succeeded, and neither the backup nor the
node could start again. The file was copied without being parsed, and never checked.

Both commands now compare it with the identity in memory, and write it again if it differs. A backup takes the identity and the token from
memory. `TestDamagedIdentityOfAServedNodeIsWrittenAgain` in `test/e2e` shows it. The fix has no cost.
