# A cut join could not be repeated through another member

The fleet tester, a model, found it. The node stored its key only after the member's reply. When the reply was cut, the repeated `join` presented a new key, and every other member answered that the invitation was used.

The node now stores a seed before it dials, derives the key from that and the invitation, and removes the seed once it has its identity, or when no member can have enrolled it. `TestCutJoinKeepsItsKeyForAnyMember` shows it. It costs one small file and its fsync.
