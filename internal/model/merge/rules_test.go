package merge

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// concurrentWriteCases lists the writes of two replicas. Those of the laptop have the higher clocks.
var concurrentWriteCases = []struct {
	name           string
	clinic, laptop []string
	expected       string
}{
	{"different columns", []string{"name=Eve"}, []string{"phone=222"}, "name=Eve phone=222"},
	{"same value", []string{"phone=222"}, []string{"phone=222"}, "phone=222"},
	{"different values", []string{"phone=222"}, []string{"phone=333"}, "phone=333 !update:phone"},
	{"edit that is undone", []string{"phone=222"}, []string{"phone=333", "phone=111"}, "!update:phone"},
	{"columns of one group", []string{"drug=codeine"}, []string{"dose=250"}, "dose=250 !update:drug !update:dose"},
	{"maximum", []string{"visit=7"}, []string{"visit=3"}, "visit=7"},
	{"check", []string{"low=8"}, []string{"high=2"}, "low=8 high=2 !check"},
	{"deletion before update", []string{"delete"}, []string{"phone=222"}, "deleted !delete"},
	{"deletion after update", []string{"phone=222"}, []string{"delete"}, "deleted !delete"},
	{"two deletions", []string{"delete"}, []string{"phone=222", "delete"}, "deleted"},
	{"deletion and reinsertion", []string{"delete"}, []string{"delete", "name=Eve"}, "deleted !delete"},
	{"two reinsertions", []string{"delete", "name=Ben"}, []string{"delete", "name=Eve"}, "name=Eve !update:name"},
}

func TestConcurrentWrites(t *testing.T) {
	for _, test := range concurrentWriteCases {
		t.Run(test.name, func(t *testing.T) {
			clinic, laptop := newReplicas(t)
			clinic.writeAll(test.clinic)
			laptop.writeAll(test.laptop)
			requireMerged(test.expected, clinic, laptop)

			fingerprint := clinic.row.GetFingerprint()
			clinic.collectAll()
			require.Zero(t, clinic.row.History.GetSize())
			require.Equal(t, fingerprint, clinic.row.GetFingerprint())
			require.Equal(t, test.expected, clinic.describe(), "after collection")
		})
	}
}

func TestJoinEqualsApplyingCommits(t *testing.T) {
	for _, test := range concurrentWriteCases {
		for _, isCollected := range []bool{false, true} {
			clinic, laptop := newReplicas(t)
			clinic.writeAll(test.clinic)
			laptop.writeAll(test.laptop)
			joined := laptop.clone(laptop.epoch)
			laptop.pull(clinic)
			if isCollected {
				clinic.collectAll()
			}
			var delta RowDelta
			require.True(t, clinic.row.HasVersionOutside(joined.applied))
			require.NoError(t, delta.Extract(&clinic.row, joined.applied))
			require.NoError(t, joined.row.Join(&delta, joined.applied, clinic.applied))
			require.Equal(t, laptop.row.GetFingerprint(), joined.row.GetFingerprint(), test.name)
			require.Equal(t, test.expected, joined.describe(), test.name)
		}
	}
}

func TestJoinRefusesInvalidDelta(t *testing.T) {
	clinic, laptop := newReplicas(t)
	clinic.write("phone=222")
	for name, sets := range map[string]struct{ base, remote causal.Coverage }{
		"version outside the sender's commits": {laptop.applied, laptop.applied},
		"value omitted for a wrong base":       {clinic.applied, clinic.applied},
	} {
		var delta RowDelta
		require.NoError(t, delta.Extract(&clinic.row, sets.base))
		require.ErrorIs(t, laptop.clone(2).row.Join(&delta, laptop.applied, sets.remote), ErrInvalidDelta, name)
	}
}

func TestWriteClosesConflictOnlyWithCompetingValue(t *testing.T) {
	for cells, expected := range map[string]string{"phone=444": "phone=444 !update:phone", "phone=222": "phone=222"} {
		clinic, laptop := newReplicas(t)
		clinic.write("phone=222")
		laptop.write("phone=333")
		clinic.pull(laptop)
		clinic.write(cells)
		requireMerged(expected, clinic, laptop)
	}
}

func TestRevert(t *testing.T) {
	for _, test := range []struct {
		name string
		// The last of writes is reverted. The reverting replica has seen laterEdit, and not offlineEdit.
		writes                 []string
		laterEdit, offlineEdit string
		expected               string
	}{
		{name: "update", writes: []string{"name=Eve phone=222"}, expected: ""},
		{name: "update edited since", writes: []string{"name=Eve phone=222"}, laterEdit: "phone=333", expected: "phone=333 !update:phone"},
		{name: "update edited offline", writes: []string{"name=Eve phone=222"}, offlineEdit: "phone=333", expected: "phone=333 !update:phone"},
		{name: "update of a row deleted since", writes: []string{"phone=222"}, laterEdit: "delete", expected: "deleted !delete"},
		{name: "insertion", writes: []string{"delete", "name=Eve"}, expected: "deleted"},
		{name: "insertion edited since", writes: []string{"delete", "name=Eve"}, laterEdit: "phone=333", expected: "name=Eve phone=333 !delete"},
		{name: "insertion edited offline", writes: []string{"delete", "name=Eve"}, offlineEdit: "phone=333", expected: "deleted !delete"},
		{name: "deletion", writes: []string{"phone=222", "delete"}, expected: "phone=222"},
		{name: "deletion of a row inserted since", writes: []string{"delete"}, laterEdit: "name=Eve", expected: "name=Eve !unique"},
	} {
		t.Run(test.name, func(t *testing.T) {
			clinic, laptop := newReplicas(t)
			clinic.writeAll(test.writes)
			target := clinic.log[len(clinic.log)-1]
			laptop.pull(clinic)
			clinic.writeAll(strings.Fields(test.laterEdit))
			laptop.writeAll(strings.Fields(test.offlineEdit))
			clinic.revert(target)
			requireMerged(test.expected, clinic, laptop)
		})
	}
}

func TestConcurrentRevertsAgreeAndCanBeReverted(t *testing.T) {
	clinic, laptop := newReplicas(t)
	target := clinic.write("phone=222")
	laptop.pull(clinic)
	alone := clinic.clone(3)
	clinic.revert(target)
	laptop.revert(target)
	requireMerged("", clinic, laptop)

	alone.revert(alone.revert(target))
	require.Equal(t, "phone=222", alone.describe())
}

func TestResolutionAndItsRevert(t *testing.T) {
	chooseClinic := func(name string) func(*replica, *Draft) {
		return func(r *replica, draft *Draft) {
			require.NoError(r.t, draft.Choose(r.table.GetColumn(name), commit.VersionID{Dot: causal.Dot{Epoch: 1, Sequence: 2}}, r.getTimeline()))
		}
	}
	deleteRow := func(_ *replica, draft *Draft) { draft.Delete() }
	restoreRow := func(r *replica, draft *Draft) {
		require.NoError(r.t, draft.Restore(new(r.getTimeline().GetRowTombstone(r.table, 0)), true))
	}
	for _, test := range []struct {
		name, clinic, laptop string
		resolve              func(*replica, *Draft)
		expected             string
	}{
		{"choose", "phone=222", "phone=333", chooseClinic("phone"), "phone=222"},
		{"choose in a group", "drug=codeine", "dose=250", chooseClinic("dose"), "drug=codeine"},
		{"delete a shown row", "phone=222", "phone=333", deleteRow, "deleted"},
		{"keep a deletion", "delete", "phone=333", deleteRow, "deleted"},
		{"restore", "delete", "phone=333", restoreRow, "phone=333"},
	} {
		t.Run(test.name, func(t *testing.T) {
			clinic, laptop := newReplicas(t)
			clinic.write(test.clinic)
			laptop.write(test.laptop)
			clinic.pull(laptop)
			unresolved := clinic.describe()
			resolution := clinic.commitDraft(commit.KindResolution, func(draft *Draft) { test.resolve(clinic, draft) })
			requireMerged(test.expected, clinic, laptop)
			laptop.revert(resolution)
			requireMerged(unresolved, clinic, laptop)
		})
	}
}

func TestDeletionMarkerCannotBeRestored(t *testing.T) {
	clinic, _ := newReplicas(t)
	deletion := clinic.write("delete")
	require.True(t, IsTombstoneEncoding(clinic.row.Append(nil)))
	clinic.collectAll()
	require.False(t, IsTombstoneEncoding(clinic.row.Append(nil)))

	var draft Draft
	draft.Reset(clinic.table, &clinic.row, commit.KindResolution)
	require.ErrorIs(t, draft.Restore(new(clinic.getTimeline().GetRowTombstone(clinic.table, 0)), true), ErrContentCollected)
	require.ErrorIs(t, clinic.getTimeline().LoadEffect(new(Effect), &deletion.operation, deletion.Stamp), ErrContentCollected)
}

func TestMergeBranch(t *testing.T) {
	for _, test := range []struct {
		name         string
		branch, node []string
		expected     string
	}{
		{"undone change", []string{"name=Eve phone=222", "name=Ada"}, []string{"name=Ben"}, "name=Ben phone=222 !update:name"},
		{"cell edited on the node", []string{"name=Eve phone=222"}, []string{"phone=333"}, "name=Eve phone=333 !update:phone"},
		{"deletion", []string{"delete"}, nil, "deleted"},
		{"deletion of a row edited on the node", []string{"delete"}, []string{"phone=333"}, "phone=333 !delete"},
		{"update of a row deleted on the node", []string{"phone=222"}, []string{"delete"}, "deleted !delete"},
	} {
		t.Run(test.name, func(t *testing.T) {
			node, branch := newReplicas(t)
			state := BranchState{Held: branch.applied, Base: maps.Clone(branch.applied), Merged: maps.Clone(branch.applied)}
			node.writeAll(test.node)
			branch.writeAll(test.branch)
			change := BranchChange{State: &state, Table: branch.table, Before: new(Record), After: &branch.row, Timeline: branch.getTimeline()}
			require.NoError(t, branch.getTimeline().Rewind(change.Before, state.IsUnmerged))
			node.commitPlan(commit.KindMerge, func(planner *Planner) { planner.MergeBranch(&change) })
			require.Equal(t, test.expected, node.describe())
		})
	}
}

// A marker of format 1 or 2 has a zero clock in place of its checksum.
func TestLocalValuesAreRestoredOnlyIfTheMarkerHasTheirChecksum(t *testing.T) {
	for _, test := range []struct {
		name        string
		clinic      []string
		hasChecksum bool
		expectedErr error
	}{
		{"unchanged row", []string{"delete"}, true, nil},
		{"updated row", []string{"phone=222", "delete"}, true, ErrContentCollected},
		{"unchanged row, format 2", []string{"delete"}, false, ErrContentCollected},
		{"updated row, format 2", []string{"phone=222", "delete"}, false, ErrContentCollected},
	} {
		t.Run(test.name, func(t *testing.T) {
			clinic, laptop := newReplicas(t)
			laptop.write("name=Eve")
			clinic.writeAll(test.clinic)
			clinic.collectAll()
			if !test.hasChecksum {
				clinic.row.Versions[0].Clock = 0
			}
			var delta RowDelta
			require.NoError(t, delta.Extract(&clinic.row, laptop.applied))
			require.NoError(t, laptop.row.Join(&delta, laptop.applied, clinic.applied))
			require.Equal(t, "deleted !delete", laptop.describe())

			var draft Draft
			draft.Reset(laptop.table, &laptop.row, commit.KindResolution)
			require.ErrorIs(t, draft.Restore(new(laptop.getTimeline().GetRowTombstone(laptop.table, 0)), true), test.expectedErr)
			require.Equal(t, test.expectedErr == nil, draft.GetRow().IsShown())
		})
	}
}
