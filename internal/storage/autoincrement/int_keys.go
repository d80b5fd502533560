package autoincrement

import (
	"cmp"
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

// minRemainingKeyCount is the number of keys below which a node claims its next range. Peers then usually know of a claim before it is used.
const minRemainingKeyCount = 50_000

// claimCache holds the claims of one settings generation.
type claimCache struct {
	areClaimsLoaded    bool
	settingsGeneration uint64
	allClaims          []claim
	// usableClaims lists, by sequence, the directory's claims that no other overlaps.
	usableClaims []claim
	// isKeySpaceFull is true if no range of minClaimLength is left.
	isKeySpaceFull bool
}

func (g *Generator) refreshClaimsLocked() error {
	generation := g.node.GetSettingsGeneration()
	if err := g.saveOwnershipLocked(); err != nil || g.areClaimsLoaded && generation == g.settingsGeneration {
		return err
	}
	claims, err := loadClaims(g.node)
	if err != nil {
		return err
	}
	g.claimCache = claimCache{areClaimsLoaded: true, settingsGeneration: generation, allClaims: claims}
	if g.ownsFounderRangeLocked() {
		g.usableClaims = []claim{{keyRange: keyRange{1, FounderRangeEnd}}}
	}
	for _, own := range claims {
		if own.owner == g.owner && !slices.ContainsFunc(claims, func(other claim) bool { return other.overlaps(own.keyRange) && other != own }) {
			g.usableClaims = append(g.usableClaims, own)
		}
	}
	slices.SortFunc(g.usableClaims, func(left, right claim) int { return cmp.Compare(left.sequence, right.sequence) })
	return nil
}

// getUnusedKeys returns the part of owned that is ahead of the cursor.
func (p position) getUnusedKeys(owned claim) keyRange {
	switch {
	case owned.sequence < p.claimSequence:
		return keyRange{}
	case owned.sequence == p.claimSequence:
		return keyRange{max(owned.start, p.lastIntKey+1), owned.end}
	default:
		return owned.keyRange
	}
}

// advancePastRowsLocked moves a cursor past the table's keys in the node's ranges. They can be copies from another table, and a gap
// between them is then the key of a deleted row.
func (g *Generator) advancePastRowsLocked(moved *cursor, request *Request) error {
	if err := g.refreshClaimsLocked(); err != nil {
		return err
	}
	for _, owned := range g.usableClaims {
		unused := moved.getUnusedKeys(owned)
		if unused.getLength() == 0 || request.IsBigint && owned.sequence > 0 {
			continue
		}
		if highestKey, err := request.FindHighestKey(unused.start, unused.end); err != nil {
			return err
		} else if highestKey != 0 {
			moved.claimSequence, moved.lastIntKey = owned.sequence, highestKey
		}
	}
	moved.hasReadTable = true
	return nil
}

func (g *Generator) takeIntKeysLocked(moved *cursor, request *Request) (keys Keys, err error) {
	if !request.ContinuesStatement || !g.areClaimsLoaded {
		if err := g.refreshClaimsLocked(); err != nil {
			return keys, err
		}
	}
	g.advancePastTakenKeysLocked(moved, request)
	hasRoom := func(owned claim) bool { return moved.getUnusedKeys(owned).getLength() >= request.Count }
	for !slices.ContainsFunc(g.usableClaims, hasRoom) {
		if isClaimed, err := g.claimRangeLocked(moved.position, request.Count); err != nil {
			return keys, err
		} else if !isClaimed {
			return g.takeUnclaimedKeysLocked(moved, request.Count)
		}
	}
	owned := g.usableClaims[slices.IndexFunc(g.usableClaims, hasRoom)]
	if keys.First = moved.getUnusedKeys(owned).start; keys.First <= moved.lastIntKey {
		keys.Warning = descendingWarning
	}
	moved.claimSequence, moved.lastIntKey = owned.sequence, keys.First+request.Count-1
	var remainingCount uint64
	for _, owned := range g.usableClaims {
		remainingCount += moved.getUnusedKeys(owned).getLength()
	}
	if remainingCount < minRemainingKeyCount && !request.IsBigint {
		_, err = g.claimRangeLocked(moved.position, 0)
	}
	return keys, err
}

// claimRangeLocked commits a claim of at least keyCount keys for a table whose cursor is at previous, unless there is no room for one.
func (g *Generator) claimRangeLocked(previous position, keyCount uint64) (isClaimed bool, _ error) {
	if g.isKeySpaceFull {
		return false, nil
	}
	space, spaceErr := loadKeySpace(g.node)
	randomNumber, err := readRandomNumber(g.node)
	if err := cmp.Or(spaceErr, err); err != nil {
		return false, err
	}
	var ownedCount uint64
	for _, owned := range g.usableClaims {
		if owned.sequence > 0 {
			ownedCount += owned.getLength()
		}
	}
	member := g.node.GetOptions().Node
	chosen, isFound := space.chooseClaim(member, previous.lastIntKey+1, max(minClaimLength, keyCount), min(ownedCount, maxClaimLength), randomNumber)
	if !isFound {
		g.isKeySpaceFull = keyCount <= minClaimLength
		return false, nil
	}
	chosen.owner, chosen.sequence = g.owner, max(chosen.sequence, previous.claimSequence+1)
	err = g.node.CommitSettings(store.CommitOptions{
		Kind: commit.KindMembership, Author: member, Settings: []commit.Setting{chosen.encodeSetting()},
		Message: fmt.Sprintf("Claim the AUTO_INCREMENT keys %d to %d", chosen.start, chosen.end-1),
	})
	if err != nil {
		return false, fmt.Errorf("claiming AUTO_INCREMENT keys: %w", err)
	}
	return true, g.refreshClaimsLocked()
}

// claimFirstRangeLocked implements Options.IsUpgraded.
func (g *Generator) claimFirstRangeLocked() (err error) {
	if !g.options.IsUpgraded {
		return nil
	}
	isOfMember := func(existing claim) bool { return existing.member == g.node.GetOptions().Node }
	if err = g.refreshClaimsLocked(); err == nil && !slices.ContainsFunc(g.allClaims, isOfMember) {
		_, err = g.claimRangeLocked(position{}, 0)
	}
	g.options.IsUpgraded = err != nil
	return err
}

// takeUnclaimedKeysLocked counts through all INT keys from a random start. A table uses only a small part of most claims.
func (g *Generator) takeUnclaimedKeysLocked(moved *cursor, keyCount uint64) (Keys, error) {
	if moved.lastUnclaimedKey == 0 {
		randomNumber, err := readRandomNumber(g.node)
		if err != nil {
			return Keys{}, err
		}
		moved.lastUnclaimedKey = randomNumber % intKeyLimit
	}
	if moved.lastUnclaimedKey+keyCount >= intKeyLimit {
		moved.lastUnclaimedKey = 0
	}
	moved.lastUnclaimedKey += keyCount
	return Keys{moved.lastUnclaimedKey - keyCount + 1, unclaimedWarning}, nil
}

// IsClaimed reports whether any member is known to have claimed key.
func (g *Generator) IsClaimed(key uint64) (bool, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := g.refreshClaimsLocked()
	return slices.ContainsFunc(g.allClaims, func(existing claim) bool { return existing.overlaps(keyRange{key, key + 1}) }), err
}
