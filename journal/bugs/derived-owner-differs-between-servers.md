# Two servers with equal commits send a scope different markers

**Found by** a survey of `TestPromisesHoldWithCrossReferences`, seed 1077. A laptop's record differed from its server's selection, in the owner of a deletion marker. No row or conflict differed.

**Cause.** A laptop resolved a `delete` conflict without knowing the row's owner. A server derives a missing owner from the tombstone, and sent it to the deletion's author. Another server had collected that tombstone.

**Fix.** A derived owner is sent only if it has a root value of the scope.

**Test.** That seed.
