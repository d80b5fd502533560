package autoincrement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func openGenerator(t *testing.T, node *storetest.Node, options Options) *Generator {
	generator, err := Open(node.Store, options)
	require.NoError(t, err)
	return generator
}

func newRequest(count uint64) Request {
	return Request{
		Table: 1, Count: count, IsTaken: func(uint64) (bool, error) { return false, nil }, FindHighestKey: func(_, _ uint64) (uint64, error) { return 0, nil },
	}
}

func generateKeys(t *testing.T, generator *Generator, request Request) Keys {
	keys, err := generator.GenerateKeys(request)
	require.NoError(t, err)
	return keys
}

func commitClaims(t *testing.T, node *storetest.Node, ranges ...keyRange) {
	for _, claimed := range ranges {
		require.NoError(t, node.CommitSettings(store.CommitOptions{Settings: []commit.Setting{claim{keyRange: claimed, member: "other"}.encodeSetting()}}))
	}
}

func countClaims(t *testing.T, node *storetest.Node) int {
	claims, err := loadClaims(node.Store)
	require.NoError(t, err)
	return len(claims)
}

func TestClaimsAscendGrowAndPrecedeTheirUse(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	generator := openGenerator(t, node, Options{})
	first := generateKeys(t, generator, newRequest(minClaimLength-minRemainingKeyCount)).First
	require.Equal(t, 1, countClaims(t, node))
	require.Less(t, first, uint64(FounderRangeEnd+intKeyLimit/startFractionDivisor))
	last := generateKeys(t, generator, newRequest(1)).First
	require.Equal(t, 2, countClaims(t, node))
	for range 1000 {
		keys := generateKeys(t, generator, newRequest(100_000))
		require.True(t, keys.First > last && keys.First+100_000 <= intKeyLimit && keys.Warning == "", keys)
		last = keys.First + 99_999
	}
	require.Less(t, countClaims(t, node), 20)
}

func TestClaimDoesNotWaitForExclusiveTransaction(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	exclusive, err := node.BeginExclusive(t.Context())
	require.NoError(t, err)
	defer exclusive.Rollback()
	generateKeys(t, openGenerator(t, node, Options{}), newRequest(1))
	require.Equal(t, 1, countClaims(t, node))
}

func TestOverlappedClaimIsAbandoned(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	generator := openGenerator(t, node, Options{})
	first := generateKeys(t, generator, newRequest(1)).First
	commitClaims(t, node, keyRange{first + minClaimLength - 1, first + 2*minClaimLength})
	require.GreaterOrEqual(t, generateKeys(t, generator, newRequest(1)).First, first+2*minClaimLength)
}

func TestFullKeySpaceFallsBackWithWarnings(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	generator := openGenerator(t, node, Options{})
	first := generateKeys(t, generator, newRequest(1)).First
	commitClaims(t, node, keyRange{first, intKeyLimit})
	lower := generateKeys(t, generator, newRequest(1))
	require.Less(t, lower.First, first)
	require.Equal(t, descendingWarning, lower.Warning)
	require.Equal(t, Keys{First: lower.First + 1}, generateKeys(t, generator, newRequest(1)))

	commitClaims(t, node, keyRange{FounderRangeEnd, intKeyLimit})
	require.Equal(t, unclaimedWarning, generateKeys(t, generator, newRequest(1)).Warning)
	generator.cursors[1].lastUnclaimedKey = intKeyLimit - 2
	require.EqualValues(t, 1, generateKeys(t, generator, newRequest(2)).First)
}

func TestScatteredKeysDoNotExhaustKeySpace(t *testing.T) {
	generator := openGenerator(t, storetest.NewNode(t, "laptop"), Options{})
	request := newRequest(5000)
	request.IsTaken = func(key uint64) (bool, error) { return key%10 == 0, nil }
	_, err := generator.GenerateKeys(request)
	require.ErrorIs(t, err, ErrNoKeys)
	request.Count = 3
	require.Empty(t, generateKeys(t, generator, request).Warning)
}

func TestInvitationsGiveDistinctRangesThroughDisconnectedServers(t *testing.T) {
	const memberCount = 300 // random ranges would overlap in about 10 pairs
	administrator, server := storetest.NewNode(t, "administrator"), storetest.NewNode(t, "server")
	var settings []commit.Setting
	var invitationKey []byte
	attemptCount := 0
	for index := range memberCount {
		member := fmt.Sprint("laptop", index)
		require.NoError(t, ProposeRange(administrator.Store, member, []string{"server", "other"}, func() []byte {
			attemptCount++
			invitationKey = fmt.Append(nil, attemptCount)
			return invitationKey
		}))
		claimed, err := ClaimForEnrolment(server.Store, member, invitationKey, []byte(member))
		require.NoError(t, err)
		settings = append(settings, claimed...)
	}
	require.NoError(t, server.CommitSettings(store.CommitOptions{Settings: settings}))
	repeated, err := ClaimForEnrolment(server.Store, "laptop0", invitationKey, []byte("laptop0"))
	require.NoError(t, err)
	require.Empty(t, repeated)
	lastMember := fmt.Sprint("laptop", memberCount)
	settings, err = ClaimForEnrolment(server.Store, lastMember, invitationKey, []byte(lastMember)) // its proposal is taken
	require.NoError(t, err)
	require.NoError(t, server.CommitSettings(store.CommitOptions{Settings: settings}))

	for index := range memberCount + 1 {
		require.NoError(t, server.SetLocal(ownershipKey, nil, false)) // the store stands for that of each member
		generateKeys(t, openGenerator(t, server, Options{NodeKey: fmt.Append(nil, "laptop", index), IsFirstStart: true}), newRequest(1))
	}
	require.Equal(t, memberCount+1, countClaims(t, server), "a member could not use the claim of its enrolment")
}

func TestUpgradedMemberClaimsOnceBeforeItsFirstCommit(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	for expectedCount := range 2 {
		generator := openGenerator(t, node, Options{IsUpgraded: true})
		require.Equal(t, expectedCount, countClaims(t, node))
		require.NoError(t, generator.PrepareCommit(false))
		require.Equal(t, 1, countClaims(t, node))
	}
}

func TestReusedInvitationGivesDistinctFirstKeys(t *testing.T) {
	generateFirstKey := func(nodeKey string) uint64 {
		server := storetest.NewNode(t, "server")
		settings, err := ClaimForEnrolment(server.Store, "laptop", []byte("invitation"), []byte(nodeKey))
		require.NoError(t, err)
		require.NoError(t, server.CommitSettings(store.CommitOptions{Settings: settings}))
		return generateKeys(t, openGenerator(t, server, Options{NodeKey: []byte(nodeKey), IsFirstStart: true}), newRequest(1)).First
	}
	require.NotEqual(t, generateFirstKey("first disk"), generateFirstKey("second disk"))
}

func TestInviterAndDisconnectedServerGiveOneInvitationDistinctRanges(t *testing.T) {
	inviter, server := storetest.NewNode(t, "inviter"), storetest.NewNode(t, "server")
	var invitationKey []byte
	require.NoError(t, ProposeRange(inviter.Store, "laptop", []string{"server"}, func() []byte {
		invitationKey = append(invitationKey, 1)
		return invitationKey
	}))
	enrolThrough := func(node *storetest.Node, nodeKey string) keySpace {
		settings, err := ClaimForEnrolment(node.Store, "laptop", invitationKey, []byte(nodeKey))
		require.NoError(t, err)
		require.NoError(t, node.CommitSettings(store.CommitOptions{Settings: settings}))
		space, err := loadKeySpace(node.Store)
		require.NoError(t, err)
		return space
	}
	first, second := enrolThrough(inviter, "first disk"), enrolThrough(server, "second disk")
	require.False(t, first.claims[0].overlaps(second.claims[0].keyRange))
	require.Empty(t, first.proposals)
}

func TestNewBigintTableContinuesAboveTheKeysOfOtherTables(t *testing.T) {
	node, request := storetest.NewNode(t, "laptop"), newRequest(1)
	request.IsBigint = true
	var lastKey uint64
	for range 10 {
		generator := openGenerator(t, node, Options{})
		for range 3 {
			request.Table++
			key := generateKeys(t, generator, request).First
			require.Greater(t, key, lastKey)
			lastKey = key
		}
		generator.Close()
	}
}

func TestInterleavedCursorSurvivesRestart(t *testing.T) {
	node := storetest.NewNode(t, "laptop")
	request := newRequest(2)
	request.Interleaving, request.FindHighestTakenKey = Interleaving{Increment: 10, Offset: 3}, func() (uint64, error) { return 0, nil }
	generator := openGenerator(t, node, Options{})
	require.EqualValues(t, 3, generateKeys(t, generator, request).First)
	require.NoError(t, generator.PrepareCommit(true))
	require.EqualValues(t, 23, generateKeys(t, openGenerator(t, node, Options{}), request).First)
}

func TestDisconnectedServersGiveEachInvitationDistinctRanges(t *testing.T) {
	inviter, names := storetest.NewNode(t, "inviter"), []string{"north", "south", "east", "west", "centre"}
	var servers []*storetest.Node
	for _, name := range names {
		servers = append(servers, storetest.NewNode(t, name))
	}
	attemptCount := 0
	for index := range 20 {
		member := fmt.Sprint("laptop", index)
		require.NoError(t, ProposeRange(inviter.Store, member, names, func() []byte {
			attemptCount++
			return fmt.Append(nil, attemptCount)
		}))
		for disk, server := range servers {
			settings, err := ClaimForEnrolment(server.Store, member, fmt.Append(nil, attemptCount), fmt.Append(nil, member, "/", disk))
			require.NoError(t, err)
			require.NoError(t, server.CommitSettings(store.CommitOptions{Settings: settings}))
		}
	}
	var claims []claim
	for _, server := range servers {
		enrolled, err := loadClaims(server.Store)
		require.NoError(t, err)
		for _, added := range enrolled {
			require.False(t, slices.ContainsFunc(claims, func(other claim) bool { return other.overlaps(added.keyRange) }), "claim %v", added)
			claims = append(claims, added)
		}
	}
	require.Len(t, claims, 20*len(servers))
}

func TestInvitationsOfSeveralHundredMembersHaveSlots(t *testing.T) {
	inviter, attemptCount := storetest.NewNode(t, "inviter"), 0
	for index := range 600 {
		require.NoError(t, ProposeRange(inviter.Store, fmt.Sprint("laptop", index), []string{"north", "south"}, func() []byte {
			attemptCount++
			return fmt.Append(nil, attemptCount)
		}))
		key := fmt.Append(nil, attemptCount)
		require.False(t, getSlot(key, "north").overlaps(getSlot(key, "south")), "invitation %d", index)
	}
}
