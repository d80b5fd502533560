package peer

import (
	"crypto/ed25519"
	"crypto/rand"

	"meshdb/internal/model/commit"
)

// DescribeAbsentMember returns the settings that enrol a member whose key nobody has, and that revoke it if isRevoked. A test of a
// large cluster commits them instead of running a join for each member. The identity is an administrator's.
func (i *Identity) DescribeAbsentMember(name string, isRevoked bool) []commit.Setting {
	invitationKey := generateKey()
	accepted := i.chain.extend(certificate{name: name, invitationKey: getPublicKey(invitationKey), nodeKey: getPublicKey(generateKey())})
	leaf := accepted.getLeaf()
	leaf.grantSignature = ed25519.Sign(i.key, accepted.getSignedText(leaf, stageGranted))
	leaf.acceptanceSignature = ed25519.Sign(invitationKey, accepted.getSignedText(leaf, stageAccepted))
	settings := []commit.Setting{commit.NewImmutableSetting(categoryEnrolment, accepted.encode()), {Key: getEnrolmentKey(leaf), Value: accepted.encode()}}
	if isRevoked {
		settings = append(settings, signRecord(i, categoryRevocation, revocation{ID: rand.Text(), Name: name, MinGeneration: 1}))
	}
	return settings
}
