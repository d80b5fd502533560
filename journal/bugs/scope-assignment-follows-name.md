# A laptop gets the scope of another invitation with its name

**Found by** the scopes, privileges and console testers, all models. An unused invitation moved a live laptop, and a new laptop got its revoked predecessor's patients from a server that lacked its assignment.

**Cause.** An assignment named only the member.

**Fix.** It names the invitation keys that it is for. A new certificate says that no other counts, so an assignment of format 4 cannot apply to it. A name has a scope only while all its unrevoked certificates have the same, and `invite` refuses to make them differ.

**Test.** `TestInvitationGivesOnlyItsOwnScope`, `TestAssignmentIsOnlyForItsCredentials`.
