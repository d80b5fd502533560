package autoincrement

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// An invitation proposes the first range of its member, so that members who enrol through disconnected servers get distinct ones.
// The range is a function of the invitation's public key. In a small cluster it has slots, and each server enrols into another one, so that
// two directories which redeem one invitation through disconnected servers get distinct ranges too.

// proposalPrefix, with a member's name, is the local key of the range that its latest invitation proposes.
const proposalPrefix = "keys/proposal/"

// maxProposalAttemptCount ends the search in a key space that is nearly full. An empty one takes startFractionDivisor attempts on average.
const maxProposalAttemptCount = 4096

// enrolmentOffsetLimit bounds the keys that an enrolment omits at the start of its proposal. Two directories that redeem one invitation
// through other, disconnected servers then count from different keys, until a sync shows that their claims overlap.
const enrolmentOffsetLimit = minClaimLength / 8

const (
	slotCount = 8
	// One in slottedKeyDivisor invitation keys proposes slots. An earlier release has checked only the first slot of such a key.
	slottedKeyDivisor = 16
	// maxSlottedServerCount is the number of servers whose slots the inviter makes distinct. That takes 625 attempts on average.
	maxSlottedServerCount  = 5
	maxSlottedAttemptCount = 4 * maxProposalAttemptCount
	// maxSlottedReservationCount, of claims and proposals, limits the slots to a quarter of the key space.
	maxSlottedReservationCount = 1024
)

func getProposal(invitationKey []byte) keyRange {
	hash := xxhash.Sum64(invitationKey)
	start := FounderRangeEnd + hash%(intKeyLimit-FounderRangeEnd-minClaimLength+1)
	if end := start + slotCount*minClaimLength; hash>>32%slottedKeyDivisor == 0 && end <= intKeyLimit {
		return keyRange{start, end}
	}
	return keyRange{start, start + minClaimLength}
}

// getSlot returns the part of the proposal of invitationKey that an enrolment through server claims.
func getSlot(invitationKey []byte, server string) keyRange {
	proposal := getProposal(invitationKey)
	start := proposal.start + xxhash.Sum64String(string(invitationKey)+server)%(proposal.getLength()/minClaimLength)*minClaimLength
	return keyRange{start, start + minClaimLength}
}

func hasDistinctSlots(invitationKey []byte, servers []string) bool {
	slots := map[keyRange]bool{}
	for _, server := range servers {
		slots[getSlot(invitationKey, server)] = true
	}
	return len(slots) == len(servers)
}

func loadProposals(node *store.Store) (proposals []keyRange, _ error) {
	stored, err := node.ListLocal(proposalPrefix)
	for _, encoded := range stored {
		reader := wire.NewReader(encoded)
		start := reader.ReadUvarint()
		proposals = append(proposals, keyRange{start, start + max(minClaimLength, reader.ReadUvarint())})
	}
	return proposals, err
}

// ProposeRange calls generateInvitationKey until it returns a public key that proposes an unreserved range, and records that for member.
// servers lists the other nodes through which member can join, the likeliest first. The caller serializes its calls.
func ProposeRange(node *store.Store, member string, servers []string, generateInvitationKey func() []byte) error {
	space, err := loadKeySpace(node)
	if err != nil {
		return err
	}
	length, attemptCount := uint64(slotCount*minClaimLength), maxSlottedAttemptCount
	if servers = servers[:min(len(servers), maxSlottedServerCount)]; len(servers) < 2 || len(space.claims)+len(space.proposals) >= maxSlottedReservationCount {
		length, attemptCount, servers = minClaimLength, maxProposalAttemptCount, nil
	}
	starts := space.listStarts(FounderRangeEnd, length)
	for range attemptCount {
		key := generateInvitationKey()
		proposal := getProposal(key)
		if proposal.getLength() == length && slices.ContainsFunc(starts, keyRange{proposal.start, proposal.start + 1}.overlaps) && hasDistinctSlots(key, servers) {
			return node.SetLocal(proposalPrefix+member, binary.AppendUvarint(binary.AppendUvarint(nil, proposal.start), length), false)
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
	proposal := getSlot(invitationKey, node.GetOptions().Node)
	if chosen.owner = owner; slices.ContainsFunc(space.proposals, func(own keyRange) bool { return own.start == getProposal(invitationKey).start }) {
		// The inviter has checked chosen as it checked the proposal, which a disconnected server can have given to another directory.
		return []commit.Setting{chosen.encodeSetting()}, node.SetLocal(proposalPrefix+member, nil, false)
	} else if !slices.ContainsFunc(space.claims, func(existing claim) bool { return existing.overlaps(proposal) }) {
		chosen.keyRange = keyRange{proposal.start + owner%enrolmentOffsetLimit, proposal.end}
	}
	return []commit.Setting{chosen.encodeSetting()}, nil
}
