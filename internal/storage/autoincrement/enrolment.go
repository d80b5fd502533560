package autoincrement

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// An invitation proposes the first range of its member, so that members who enrol through disconnected servers get distinct ones.
// The range is a function of the invitation's public key.

// proposalPrefix, with a member's name, is the local key of the start that its latest invitation proposes.
const proposalPrefix = "keys/proposal/"

// maxProposalAttemptCount ends the search in a key space that is nearly full. An empty one takes startFractionDivisor attempts on average.
const maxProposalAttemptCount = 4096

// enrolmentOffsetLimit bounds the keys that an enrolment omits at the start of its proposal. Two directories that redeem one invitation
// through other, disconnected servers then count from different keys, until a sync shows that their claims overlap.
const enrolmentOffsetLimit = minClaimLength / 8

func getProposal(invitationKey []byte) keyRange {
	start := FounderRangeEnd + xxhash.Sum64(invitationKey)%(intKeyLimit-FounderRangeEnd-minClaimLength+1)
	return keyRange{start, start + minClaimLength}
}

func loadProposals(node *store.Store) (proposals []keyRange, _ error) {
	stored, err := node.ListLocal(proposalPrefix)
	for _, encoded := range stored {
		start, _ := binary.Uvarint(encoded)
		proposals = append(proposals, keyRange{start, start + minClaimLength})
	}
	return proposals, err
}

// ProposeRange calls generateInvitationKey until it returns a public key that proposes an unreserved range, and records that for member.
// The caller serializes its calls.
func ProposeRange(node *store.Store, member string, generateInvitationKey func() []byte) error {
	space, err := loadKeySpace(node)
	if err != nil {
		return err
	}
	starts := space.listStarts(FounderRangeEnd, minClaimLength)
	for range maxProposalAttemptCount {
		if start := getProposal(generateInvitationKey()).start; slices.ContainsFunc(starts, keyRange{start, start + 1}.overlaps) {
			return node.SetLocal(proposalPrefix+member, binary.AppendUvarint(nil, start), false)
		}
	}
	return nil
}

// ClaimForEnrolment returns the settings by which the enrolment of member claims the range that invitationKey proposes, or another
// if that is taken or node made the invitation. There are none if nodeKey has a claim, or the key space is full.
func ClaimForEnrolment(node *store.Store, member string, invitationKey, nodeKey []byte) ([]commit.Setting, error) {
	space, err := loadKeySpace(node)
	owner := getInitialOwner(nodeKey)
	if err != nil || slices.ContainsFunc(space.claims, func(existing claim) bool { return existing.owner == owner }) {
		return nil, err
	}
	randomNumber, err := readRandomNumber(node)
	chosen, isFound := space.chooseClaim(member, 0, minClaimLength, minClaimLength, randomNumber)
	if err != nil || !isFound {
		return nil, err
	}
	proposal := getProposal(invitationKey)
	if chosen.owner = owner; slices.Contains(space.proposals, proposal) {
		// The inviter has checked chosen as it checked the proposal, which a disconnected server can have given to another directory.
		return []commit.Setting{chosen.encodeSetting()}, node.SetLocal(proposalPrefix+member, nil, false)
	} else if !slices.ContainsFunc(space.claims, func(existing claim) bool { return existing.overlaps(proposal) }) {
		chosen.keyRange = keyRange{proposal.start + owner%enrolmentOffsetLimit, proposal.end}
	}
	return []commit.Setting{chosen.encodeSetting()}, nil
}
