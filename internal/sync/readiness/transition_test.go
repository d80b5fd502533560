package readiness

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
)

func TestRestoredServerNeedsWitness(t *testing.T) {
	cluster := Cluster{IsServer: true, OtherMembers: map[string]bool{"clinic": true, "laptop": false}}
	laptop, lost := CaughtUp{Member: "laptop", Cluster: cluster}, []causal.Dot{{Epoch: 7, Sequence: 2}}
	restoredClinic := CaughtUp{Member: "clinic", HasLostCommits: true, Cluster: cluster}
	for name, test := range map[string]struct {
		events  []Event
		isReady bool
	}{
		"no peer":                   {nil, false},
		"stale laptop":              {[]Event{laptop}, false},
		"restored server":           {[]Event{restoredClinic}, false},
		"old bundle of a server":    {[]Event{CaughtUp{Member: "clinic", PrecedesLoss: true, Cluster: cluster}}, false},
		"report after the catch-up": {[]Event{CaughtUp{Member: "clinic", Cluster: cluster}, LossReported{Member: "laptop", Commits: lost}}, false},
		"server":                    {[]Event{CaughtUp{Member: "clinic", Cluster: cluster}}, true},
		"laptop with later commits": {[]Event{LossReported{Member: "laptop", Commits: lost}, laptop}, false},
		"every member":              {[]Event{laptop, restoredClinic}, true},
		"operator":                  {[]Event{LossAccepted{}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			loss := Loss{Reason: "it started from a backup", NeedsSync: true, NeedsWitness: true}
			initial := State{Loss: new(loss)}
			state := initial.Apply(PeersAsked{})
			for _, event := range test.events {
				state = state.Apply(event)
			}
			if err := state.Apply(CommitsReturned{}).Check(StoreCondition{}); test.isReady {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, loss.Reason)
			}
			require.Equal(t, loss, *initial.Loss, "Apply changed its receiver")
		})
	}
}

func TestLaptopIsAWitnessOnlyAfterEveryServer(t *testing.T) {
	report := LossReported{Member: "laptop", Commits: []causal.Dot{{Epoch: 7, Sequence: 2}}}
	for name, initial := range map[string]State{
		"backup":         {Loss: &Loss{NeedsSync: true, NeedsWitness: true}},
		"disk image":     {},
		"emptied laptop": {HasStartedEmpty: true},
	} {
		t.Run(name, func(t *testing.T) {
			isRecovered := func(members map[string]bool, peers ...string) bool {
				state := initial.Apply(report).Apply(report)
				for _, peer := range peers {
					state = state.Apply(CaughtUp{Member: peer, HasLostCommits: strings.HasPrefix(peer, "restored"), Cluster: Cluster{OtherMembers: members}})
				}
				return state.Apply(CommitsReturned{}).Loss == nil
			}
			members := map[string]bool{"laptop": false, "absent": false}
			require.Equal(t, name == "disk image", isRecovered(members, "laptop"))
			members["restored"] = true
			require.False(t, isRecovered(members, "laptop", "absent"))
			require.Equal(t, name == "disk image", isRecovered(members, "laptop", "restored"))
			require.True(t, isRecovered(members, "laptop", "restored", "absent"))
			members["clinic"] = true
			require.False(t, isRecovered(members, "laptop", "restored"))
			require.True(t, isRecovered(members, "laptop", "clinic"))
		})
	}
}

func TestOnlyServerNeedsEveryFullNode(t *testing.T) {
	cluster := Cluster{IsServer: true, OtherMembers: map[string]bool{"present": false, "absent": false, "scoped": false}, ScopedMembers: map[string]bool{"scoped": true}}
	for name, state := range map[string]State{
		"backup":      {Loss: &Loss{NeedsSync: true, NeedsWitness: true}},
		"disk image":  {},
		"empty store": {HasStartedEmpty: true},
	} {
		state = state.Apply(LossReported{Member: "present", Commits: []causal.Dot{{Epoch: 7, Sequence: 2}}}).Apply(CaughtUp{Member: "present", Cluster: cluster})
		require.NotNil(t, state.Apply(CommitsReturned{}).Loss, name)
		require.Nil(t, state.Apply(CaughtUp{Member: "absent", Cluster: cluster}).Apply(CommitsReturned{}).Loss, name)
	}
}

func TestReplacementNeedsNoServerForTheCommitsOfItsPredecessor(t *testing.T) {
	report := LossReported{Member: "laptop", Commits: []causal.Dot{{Epoch: 7, Sequence: 2}}}
	caughtUp := CaughtUp{Member: "laptop", Cluster: Cluster{IsReplacement: true, OtherMembers: map[string]bool{"laptop": false, "clinic": true}}}
	isRecovered := func(initial State) bool {
		return initial.Apply(report).Apply(caughtUp).Apply(CommitsReturned{}).Loss == nil
	}
	require.True(t, isRecovered(State{}))
	require.True(t, isRecovered(State{HasStartedEmpty: true}))
	require.False(t, isRecovered(State{Loss: &Loss{NeedsSync: true, NeedsWitness: true}}), "its backup")
}

func TestCheckNamesTheFirstObstacle(t *testing.T) {
	state, damage := State{Loss: &Loss{Reason: "a file is damaged"}}, errors.New("the manifest is unreadable")
	require.Equal(t, damage, state.Check(StoreCondition{Damage: damage, IsEmpty: true}))
	require.ErrorContains(t, state.Check(StoreCondition{IsEmpty: true}), "first copy")
	require.ErrorContains(t, state.Check(StoreCondition{}), "accept-loss")
	require.ErrorContains(t, State{}.Check(StoreCondition{}), "catching up")
}

func TestReturnedCommitsCountAfterALaterBundle(t *testing.T) {
	cluster := Cluster{IsServer: true, OtherMembers: map[string]bool{"current": false, "stale": false, "scoped": false}, ScopedMembers: map[string]bool{"scoped": true}}
	for _, hasReturnedCommits := range []bool{false, true} {
		state := State{Loss: &Loss{NeedsSync: true, NeedsWitness: true}}.Apply(CaughtUp{Member: "current", HasReturnedCommits: hasReturnedCommits, Cluster: cluster})
		require.Equal(t, hasReturnedCommits, state.Apply(CaughtUp{Member: "stale", Cluster: cluster}).Apply(CommitsReturned{}).Loss == nil)
	}
}
