package membership

import (
	"crypto/ed25519"
	"crypto/rand"

	"meshdb/internal/model/commit"
)

// DescribeAbsentMember returns the settings that enrol a member whose key nobody has, and that revoke it if IsRevoked. A test of a
// large cluster commits them instead of running a join for each member. The identity is an administrator's.
func (i *Identity) DescribeAbsentMember(name string, isRevoked bool) []commit.Setting {
	invitationKey := generateKey()
	accepted := i.chain.extend(Certificate{Name: name, InvitationKey: getPublicKey(invitationKey), NodeKey: getPublicKey(generateKey())})
	leaf := accepted.GetLeaf()
	leaf.grantSignature = ed25519.Sign(i.key, accepted.getSignedText(leaf, stageGranted))
	leaf.acceptanceSignature = ed25519.Sign(invitationKey, accepted.getSignedText(leaf, StageAccepted))
	settings := DescribeEnrolment(accepted)
	if isRevoked {
		settings = append(settings, SignRecord(i, CategoryRevocation, revocation{ID: rand.Text(), Name: name, MinGeneration: 1}))
	}
	return settings
}
