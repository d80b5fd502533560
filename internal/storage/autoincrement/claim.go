package autoincrement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

const (
	// FounderRangeEnd ends the founder's range, which starts at 1. Claims lie between it and intKeyLimit.
	FounderRangeEnd = 1 << 26
	intKeyLimit     = 1 << 31

	minClaimLength, maxClaimLength = 1 << 16, 1 << 24
	// A claim starts in the lowest 1/startFractionDivisor of the unclaimed starts. A larger fraction would leave less room for
	// ascending claims, and a smaller one would make concurrent claims overlap more often.
	startFractionDivisor = 8

	claimCategory = "keys"
)

// ClaimKeyPrefix starts the keys of the settings that a node needs to generate INT keys.
var ClaimKeyPrefix = commit.GetImmutablePrefix(claimCategory)

// keyRange holds the keys from start up to, but not including, end.
type keyRange struct{ start, end uint64 }

func (r keyRange) overlaps(other keyRange) bool { return r.start < other.end && other.start < r.end }

func (r keyRange) getLength() uint64 { return r.end - min(r.start, r.end) }

// claim is an immutable setting that gives a range of INT keys, in all tables, to one data directory.
type claim struct {
	keyRange
	// sequence orders the claims of member. The founder's range has zero.
	sequence uint64
	// owner distinguishes the directories of member; see ownership.
	owner  uint64
	member string
}

func (c claim) encodeSetting() commit.Setting {
	var encoded []byte
	for _, number := range []uint64{c.start, c.getLength(), c.sequence, c.owner} {
		encoded = binary.AppendUvarint(encoded, number)
	}
	return commit.NewImmutableSetting(claimCategory, wire.AppendBytes(encoded, c.member))
}

// loadClaims returns the claims of all members. It omits a malformed one, since an error for an immutable setting would be permanent.
func loadClaims(node *store.Store) ([]claim, error) {
	view := node.AcquireView()
	defer view.Release()
	return readClaims(view)
}

func readClaims(view *store.View) (claims []claim, err error) {
	err = view.ScanSettings(ClaimKeyPrefix, func(_ string, version store.SettingVersion) {
		reader := wire.NewReader(version.Value)
		start := reader.ReadUvarint()
		decoded := claim{keyRange{start, start + reader.ReadUvarint()}, reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadString()}
		if reader.Finish() == nil && FounderRangeEnd <= start && start < decoded.end && decoded.end <= intKeyLimit {
			claims = append(claims, decoded)
		}
	})
	return claims, err
}

// keySpace is what a node knows to be reserved: all claims, and the proposals of its own invitations.
type keySpace struct {
	claims    []claim
	proposals []keyRange
}

func loadKeySpace(node *store.Store) (space keySpace, err error) {
	if space.claims, err = loadClaims(node); err == nil {
		space.proposals, err = loadProposals(node)
	}
	return space, err
}

// listStarts returns, in ascending order, the starts from minStart at which a claim of length keys can be made.
func (s keySpace) listStarts(minStart, length uint64) (starts []keyRange) {
	reserved := append(slices.Clone(s.proposals), keyRange{intKeyLimit, intKeyLimit})
	for _, listed := range s.claims {
		reserved = append(reserved, listed.keyRange)
	}
	slices.SortFunc(reserved, func(left, right keyRange) int { return cmp.Compare(left.start, right.start) })
	for _, next := range reserved {
		if minStart+length <= next.start {
			starts = append(starts, keyRange{minStart, next.start - length + 1})
		}
		minStart = max(minStart, next.end)
	}
	return takeKeys(starts, countKeys(starts)/startFractionDivisor+1)
}

// chooseClaim returns an unreserved range of minLength to length keys, above minStart and the claims of member if there is one.
func (s keySpace) chooseClaim(member string, minStart, minLength, length, randomNumber uint64) (chosen claim, isFound bool) {
	chosen = claim{member: member, sequence: 1}
	for _, earlier := range s.claims {
		if earlier.member == member {
			minStart, chosen.sequence = max(minStart, earlier.end), max(chosen.sequence, earlier.sequence+1)
		}
	}
	for _, lowerBound := range []uint64{max(minStart, FounderRangeEnd), FounderRangeEnd} {
		for triedLength := 2 * max(length, minLength); triedLength > minLength; {
			triedLength = max(triedLength/2, minLength)
			if starts := s.listStarts(lowerBound, triedLength); len(starts) > 0 {
				starts = takeKeys(starts, randomNumber%countKeys(starts)+1)
				chosen.start = starts[len(starts)-1].end - 1
				chosen.end = chosen.start + triedLength
				return chosen, true
			}
		}
	}
	return chosen, false
}

func countKeys(ranges []keyRange) (keyCount uint64) {
	for _, counted := range ranges {
		keyCount += counted.getLength()
	}
	return keyCount
}

// takeKeys truncates ranges, in place, to their first keyCount keys.
func takeKeys(ranges []keyRange, keyCount uint64) []keyRange {
	for index := range ranges {
		if keyCount <= ranges[index].getLength() {
			ranges[index].end = ranges[index].start + keyCount
			return ranges[:index+1]
		}
		keyCount -= ranges[index].getLength()
	}
	return ranges
}

func readRandomNumber(node *store.Store) (uint64, error) {
	var random [8]byte
	err := node.ReadRandom(random[:])
	return binary.BigEndian.Uint64(random[:]), err
}
