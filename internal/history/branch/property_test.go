package branch

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

var historyCount = flag.Int("histories", 24, "number of random histories in TestRandomHistories")

// regressionSeeds are histories that have shown a fault.
var regressionSeeds = []int{
	74, 300, 388, 473, 529, 534, 545, 578, 740, 769, 794, 870, 930, 1027, 1064, 1104, 1192, 1220, 1433, 1446, 1648, 1707, 1728, 1801, 2035, 2169,
	3403, 3518, 3525, 3557, 3577, 3582, 3592, 3960, 4026, 4129, 4141, 4592, 4979, 6557, 8630, 9566,
	10689, 13368, 13564, 14762, 16398, 18713, 25021,
}

// TestRandomHistories mixes multi-row writes, reverts, branch merges, resolutions and garbage collection on
// three nodes, and checks each step against the promises. A subtest's name is its seed.
func TestRandomHistories(t *testing.T) {
	seeds := slices.DeleteFunc(slices.Clone(regressionSeeds), func(seed int) bool { return seed < *historyCount })
	for seed := range *historyCount {
		seeds = append(seeds, seed)
	}
	// Package testing keeps each parallel subtest until its parent ends, and with it the stores that its cleanup functions refer to.
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		group.Go(func() error {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				h := newRandomHistory(t, uint64(seed))
				for range 120 {
					h.runStep()
				}
				ht.Sync(t, h.nodes...)
			})
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

type randomHistory struct {
	t        *testing.T
	random   *rand.Rand
	nodes    []*storetest.Node
	managers []testManager
	// bases holds the commits of each node when its branch was created or refreshed.
	bases        []causal.Coverage
	hasCollected bool
}

func newRandomHistory(t *testing.T, seed uint64) *randomHistory {
	h := &randomHistory{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range 3 {
		now := time.Unix(int64(1e9+h.random.IntN(100)), 0)
		h.nodes = append(h.nodes, storetest.NewNode(t, fmt.Sprint("node", index), func(options *store.Options) {
			options.Now, options.MaxGroupedRowCount = func() time.Time { return now }, 3+100*index
		}))
	}
	h.nodes[0].ChangeSchema(ht.Schema)
	storetest.Sync(h.nodes...)
	for _, node := range h.nodes {
		manager := openTestManager(t, node)
		manager.create("work")
		h.managers, h.bases = append(h.managers, manager), append(h.bases, node.GetCoverage())
	}
	return h
}

func (h *randomHistory) runStep() {
	index := h.random.IntN(len(h.nodes))
	node, manager := h.nodes[index], h.managers[index]
	switch draw := h.random.IntN(100); {
	case draw < 28:
		h.writeRows(node)
	case draw < 38:
		manager.useBranch("work", func(branch *storetest.Node) { h.writeRows(branch) })
	case draw < 41:
		manager.useBranch("work", []func(*storetest.Node){h.revertCommits, h.resolveConflict}[h.random.IntN(2)])
	case draw < 47:
		before := readRows(h.t, node)
		manager.merge("work")
		h.requireEditsKept(node, before, 0, func(version merge.Version) bool { return h.bases[index].Covers(version.Dot) })
	case draw < 51:
		manager.refresh("work")
		manager.useBranch("work", func(branch *storetest.Node) { readRows(h.t, branch) })
		h.bases[index] = node.GetCoverage()
	case draw < 54:
		h.checkFastForward(index)
	case draw < 65:
		h.revertCommits(node)
	case draw < 69:
		h.checkRoundTrip(node)
	case draw < 82:
		h.resolveConflict(node)
	case draw < 83:
		// A node can pull only what its source has not pruned.
		ht.Sync(h.t, h.nodes...)
		node.CollectAll()
		ht.Sync(h.t, h.nodes...)
		h.hasCollected = true
	default:
		node.Pull(h.nodes[(index+1+h.random.IntN(2))%len(h.nodes)])
	}
}

// writeRows commits a few random changes. It returns the zero Dot if they break a constraint or cancel out.
func (h *randomHistory) writeRows(node *storetest.Node) causal.Dot {
	drawID := func() int { return h.random.IntN(3) }
	drawText := func() string { return string(rune('a' + h.random.IntN(4))) }
	dot, err := node.TryWrite(func(w *storetest.Writer) {
		for range 1 + h.random.IntN(4) {
			switch patient, visit := drawID(), drawID(); h.random.IntN(12) {
			case 0:
				w.Insert("patients", patient, drawText(), drawText(), drawText())
			case 1, 2:
				w.Insert("patients", patient, drawText(), drawText(), nil)
				w.Insert("visits", visit, patient, drawText())
				w.Insert("prescriptions", drawID(), visit, drawText(), drawID())
			case 3:
				w.Insert("tags", patient, []string{"a", "A"}[h.random.IntN(2)])
			case 4:
				w.Insert("referrals", drawID(), patient)
			case 5:
				deleteCascading(w, "patients", patient)
			case 6:
				deleteCascading(w, []string{"visits", "prescriptions"}[h.random.IntN(2)], visit)
			case 7:
				w.Update("visits", visit, "patient", patient)
			case 8:
				w.Update("prescriptions", drawID(), "dose", drawID())
			case 9:
				w.Insert("invoices", drawID(), drawText(), 1+drawID(), drawID())
			default:
				w.Update("patients", patient, []string{"name", "phone"}[h.random.IntN(2)], drawText())
			}
		}
	})
	if !errors.As(err, new(*store.ConstraintError)) {
		require.NoError(h.t, err)
	}
	return dot
}

func deleteCascading(w *storetest.Writer, tableName string, id int) {
	for _, key := range w.GetTable(tableName).ReferencedBy {
		for _, row := range w.ScanRows(key.Child, key.ChildIndex, store.GetPrefixRange(w.EncodeKey(tableName, id))) {
			switch childID := int(row[0] - '0'); key.Child.Name {
			case "tags":
				w.Remove("tags", []any{id, "a"})
			case "referrals":
				w.Update("referrals", childID, "patient", nil)
			default:
				deleteCascading(w, key.Child.Name, childID)
			}
		}
	}
	w.Remove(tableName, id)
}

// storedRow is a copy of a row's versions.
type storedRow struct {
	merge.Row
	table             *schema.Table
	id                merge.RowID
	isHiddenDuplicate bool
	// records is the row's history with its archived part.
	records []merge.Supersession
}

// readRows returns every row by the text of its table and ID, and requires that shown rows are whole, and that scans return them.
func readRows(t *testing.T, node *storetest.Node) map[string]*storedRow {
	view := node.AcquireView()
	defer view.Release()
	rows, readers := map[string]*storedRow{}, view.NewRowReaders()
	defer readers.Close()
	for _, table := range view.GetCatalog().Tables {
		require.NoError(t, view.ScanRows(table.ID, func(key []byte, stored *merge.Record) error {
			records, err := readers.GetHistory(table.ID, key, stored)
			var record merge.Record
			err = errors.Join(err, record.Decode(stored.Append(nil)))
			for _, generation := range record.ListGenerations() {
				row := record.SelectRow(generation)
				copied := &storedRow{Row: *row, table: table, id: merge.RowID{Key: string(key), Generation: generation}}
				holders, err := view.ListKeyHolders(table.ID, row.GetKey(key))
				require.NoError(t, err)
				rows[table.Name+string(copied.id.Append(nil))], copied.isHiddenDuplicate = copied, slices.Index(holders, copied.id) > 0
				for _, column := range table.Columns {
					require.False(t, row.IsShown() && column.IsStored && len(row.GetRegister(column.ID)) == 0, "%s.%s has no version",
						table.Name, column.Name)
				}
				for _, record := range records {
					own := merge.Supersession{By: record.By}
					for _, version := range record.Versions {
						if version.Value = slices.Clone(version.Value); version.Value == nil || version.Generation == generation {
							own.Versions = append(own.Versions, version)
						}
					}
					copied.records = append(copied.records, own)
				}
			}
			return err
		}))
		shownCount := 0
		for _, row := range rows {
			if row.table == table && row.IsVisible() && !row.isHiddenDuplicate {
				shownCount++
			}
		}
		require.Len(t, node.ListRows(table.Name), shownCount, "a scan of %s differs from its records", table.Name)
	}
	return rows
}

// findWinner returns the highest of edit and the versions that a commit superseded for which isUndone is true.
func (r *storedRow) findWinner(edit merge.Version, isUndone func(merge.Version) bool) *merge.Version {
	isRemoved := map[commit.Reference]bool{}
	for _, record := range r.records {
		for _, superseded := range record.Versions {
			isRemoved[superseded.GetReference()] = isRemoved[superseded.GetReference()] || isUndone(merge.Version{Stamp: record.By})
		}
	}
	ranked := merge.Row{Versions: []merge.Version{edit}}
	for _, record := range r.records {
		for _, superseded := range record.Versions {
			if superseded.Column == edit.Column && isRemoved[superseded.GetReference()] {
				ranked.AddVersion(superseded)
			}
		}
	}
	return &ranked.Versions[0]
}

// isUndoneWithRestore reports whether isUndone is true for the commit deletion, which deleted the row, and for a resolution or revert
// that restored the row and is its only presence version.
func (r *storedRow) isUndoneWithRestore(deletion causal.Dot, isUndone func(merge.Version) bool) bool {
	restore := r.Versions[0]
	return len(r.GetPresence()) == 1 && (restore.Kind == commit.KindResolution || restore.Kind == commit.KindRevert) && isUndone(restore) &&
		slices.ContainsFunc(r.records, func(record merge.Supersession) bool {
			return (record.By.Dot == restore.Dot || restore.Kind == commit.KindRevert) && slices.ContainsFunc(record.Versions, func(superseded merge.Version) bool {
				return superseded.Dot == deletion && superseded.Column == commit.PresenceColumn && isUndone(superseded) &&
					(restore.Kind == commit.KindResolution || superseded.Value != nil && superseded.IsDeletion() && superseded.Priority != commit.Pending)
			})
		})
}

// rowChange describes a failure of requireEditsKept.
type rowChange struct {
	name          string
	edit          merge.Version
	before, after *storedRow
	mayReplace    func(merge.Version) bool
}

func (c rowChange) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "row %q", c.name)
	for index, versions := range [][]merge.Version{{c.edit}, c.before.Versions, c.after.Versions} {
		for _, v := range versions {
			if v.Column == c.edit.Column || v.Column == commit.PresenceColumn {
				fmt.Fprintf(&text, "\n%s: column %d, generation %d, %s %s %s of origin %s, replaceable %t: %x", [...]string{"edit", "before", "after"}[index],
					v.Column, v.Generation, v.Priority, v.Kind, v.Dot, v.GetOrigin(), c.mayReplace(v), []byte(v.Value))
			}
		}
	}
	return text.String()
}

// requireEditsKept requires that each direct value in before is still there, and still shown if it was,
// unless mayReplace is true for it. A row with such a version must stay shown. undoneClock is that of the last reverted commit, or zero.
func (h *randomHistory) requireEditsKept(node *storetest.Node, before map[string]*storedRow, undoneClock causal.Clock, mayReplace func(merge.Version) bool) {
	after := readRows(h.t, node)
	for name, row := range before {
		for _, version := range row.Versions {
			if version.Priority != commit.Direct || version.Column == commit.PresenceColumn || mayReplace(version) {
				continue
			}
			register := after[name].GetRegister(version.Column)
			change := rowChange{name, version, row, after[name], mayReplace}
			hasValue := func(kept merge.Version) bool { return slices.Equal(kept.Value, version.Value) }
			deleted := row.findWinner(version, func(by merge.Version) bool { return row.isUndoneWithRestore(by.Dot, mayReplace) })
			isRestoredAgain := after[name].IsShown() && after[name].Versions[0].Dot != row.Versions[0].Dot
			switch isFirst := row.GetRegister(version.Column)[0].GetID() == version.GetID() && version.Generation == row.GetGeneration(); {
			case isFirst && row.IsShown() && isRestoredAgain && deleted.GetID() != version.GetID() && !mayReplace(*deleted):
				// Undoing a restore and its deletion gives the state before both, in which the edit had lost.
				require.Equal(h.t, deleted.Value, register[0].Value, "a deleted value did not return: %s", change)
				require.True(h.t, slices.ContainsFunc(register, hasValue), "an edit was lost: %s", change)
			case slices.ContainsFunc(after[name].Strays, func(stray merge.Version) bool { return stray.GetReference() == version.GetReference() }):
				// A merged separation had not seen the edit, which is in a conflict as if it had arrived later.
			case isFirst && row.IsShown() && len(after[name].GetSeparatedTags()) < len(row.GetSeparatedTags()) &&
				(row.findWinner(version, mayReplace).GetID() != version.GetID() || row.WithStrays().GetRegister(version.Column)[0].GetID() == register[0].GetID()):
				// Undoing a separation returns the value to which the edit had lost.
				require.True(h.t, slices.ContainsFunc(register, hasValue), "an edit was lost: %s", change)
			case isFirst && row.IsShown() && version.Column == commit.KeyColumn && after[name].isHiddenDuplicate && version.Clock < undoneClock:
				// A row that returns to its key outranks a direct claim, which had lost to it, only if that becomes pending.
				require.True(h.t, hasValue(register[0]), "a key was displaced: %s", change)
			case isFirst && row.IsShown():
				require.Equal(h.t, version, register[0], "an edit was displaced: %s", change)
			case isFirst && after[name].GetGeneration() == version.Generation && row.findWinner(version, mayReplace).GetID() == version.GetID():
				require.True(h.t, hasValue(register[0]), "an edit of a deleted row was displaced: %s", change)
			default:
				// Equal values agree, so one version can stand for several hidden ones.
				require.True(h.t, slices.ContainsFunc(register, hasValue), "an edit was lost: %s", change)
			}
			// Undoing a restore hides the edit that it had brought back, as the deletion had.
			isRestored := slices.ContainsFunc(row.GetPresence(), func(presence merge.Version) bool {
				return presence.Kind != commit.KindWrite && mayReplace(presence)
			})
			isOfPreviousRow := version.Generation < row.GetGeneration()
			require.True(h.t, !row.IsShown() || after[name].IsShown() || isRestored || isOfPreviousRow || version.Column == commit.SeparationColumn,
				"an edited row was hidden: %s", change)
		}
	}
}

func (h *randomHistory) revertCommits(node *storetest.Node) {
	view := node.AcquireView()
	defer view.Release()
	commits, err := history.ListCommits(ctx, view, history.LogFilter{Limit: 12})
	require.NoError(h.t, err)
	commits = slices.DeleteFunc(commits, func(listed history.Commit) bool { return listed.Kind == "schema" })
	h.random.Shuffle(len(commits), func(i, j int) { commits[i], commits[j] = commits[j], commits[i] })
	commits = commits[:min(len(commits), max(1, h.random.IntN(4)))]
	var targets []causal.Dot
	var undoneClock causal.Clock
	for _, target := range commits {
		made, err := view.GetCommit(target.ID)
		require.NoError(h.t, err)
		targets, undoneClock = append(targets, target.ID), max(undoneClock, made.Clock)
	}
	before := readRows(h.t, node)
	if _, err = ht.TryRevert(node, targets...); err != nil {
		if !h.hasCollected || !errors.Is(err, merge.ErrContentCollected) {
			require.Regexp(h.t, "already reverted|ID is required", err.Error())
		}
		return
	}
	h.requireEditsKept(node, before, undoneClock, func(version merge.Version) bool {
		return slices.Contains(targets, version.Dot) || version.Column == commit.PresenceColumn && version.Value != nil && undoesRevertOf(view, version.Dot, targets)
	})
	if len(commits) == 1 && commits[0].Kind == "write" {
		h.requirePriorValuesHeld(node, targets[0])
	}
}

// undoesRevertOf reports whether the commit dot has put one of targets in effect again, so that a row which it shows is that target's.
func undoesRevertOf(view *store.View, dot causal.Dot, targets []causal.Dot) bool {
	made, err := view.GetCommit(dot)
	return err == nil && slices.ContainsFunc(made.Settings, func(setting commit.Setting) bool {
		return len(setting.Value) == 0 && slices.ContainsFunc(targets, func(target causal.Dot) bool { return setting.Key == history.RevertKeyPrefix+target.String() })
	})
}

// requirePriorValuesHeld requires that each value that target replaced is now shown or in a conflict, in its own row or one separated from it.
func (h *randomHistory) requirePriorValuesHeld(node *storetest.Node, target causal.Dot) {
	rows := readRows(h.t, node)
	for name, row := range rows {
		versions := slices.Concat(row.Versions, row.Strays)
		for _, tag := range row.GetSeparatedTags() {
			if separated := rows[row.table.Name+string(merge.GetSeparatedRowID(row.id, tag).Append(nil))]; separated != nil {
				versions = append(versions, separated.Versions...)
			}
		}
		for _, record := range row.records {
			for _, prior := range record.Versions {
				require.True(h.t, record.By.Dot != target || prior.Value == nil || prior.IsLastValue() || row.table.GetPosition(prior.Column) < 0 ||
					slices.ContainsFunc(versions, func(held merge.Version) bool {
						return held.Column == prior.Column && slices.Equal(held.Value, prior.Value)
					}), "the prior value of column %d in row %q was lost", prior.Column, name)
			}
		}
	}
}

// resolveAll closes the conflicts by ordinary means, since the exact checks below assume that there are none.
func (h *randomHistory) resolveAll(node *storetest.Node) bool {
	for attempt := 0; attempt < 20 && len(node.ListConflicts()) > 0; attempt++ {
		h.resolveConflict(node)
	}
	return len(node.ListConflicts()) == 0
}

// checkRoundTrip requires that reverting the latest commits gives the earlier tables, and reverting that
// the later ones.
func (h *randomHistory) checkRoundTrip(node *storetest.Node) {
	if !h.resolveAll(node) {
		return
	}
	before, storedBefore := ht.ListAllRows(node), readRows(h.t, node)
	targets := slices.DeleteFunc([]causal.Dot{h.writeRows(node), h.writeRows(node), h.writeRows(node)}, causal.Dot.IsZero)
	if len(targets) == 0 {
		return
	}
	after := ht.ListAllRows(node)
	revert := ht.Revert(h.t, node, targets...).Commit
	require.Equal(h.t, before, ht.ListAllRows(node))
	if conflicts := ht.ListConflicts(h.t, node); len(conflicts) > 0 {
		tables := []string{conflicts[0].Table, resolutionStep{t: h.t}.decodeDetail(conflicts[0]).ParentTable}
		h.t.Fatalf("the revert opened %s; before its targets:%s\nafter it:%s", node.DescribeConflicts(),
			describeRows(storedBefore, nil, tables), describeRows(readRows(h.t, node), storedBefore, tables))
	}
	ht.Revert(h.t, node, revert)
	require.Equal(h.t, after, ht.ListAllRows(node))
	require.Empty(h.t, node.DescribeConflicts())
}

// checkFastForward requires that a node without edits of its own equals its branch after every merge, and
// that a revert undoes the last one.
func (h *randomHistory) checkFastForward(index int) {
	node, manager := h.nodes[index], h.managers[index]
	if !h.resolveAll(node) {
		return
	}
	manager.create("copy")
	var before, expected map[string][]string
	var merged causal.Dot
	for range 3 {
		manager.useBranch("copy", func(branch *storetest.Node) {
			for range 4 {
				h.writeRows(branch)
			}
			expected = ht.ListAllRows(branch)
		})
		before, merged = ht.ListAllRows(node), manager.merge("copy").Commit
		require.Equal(h.t, expected, ht.ListAllRows(node))
		require.Empty(h.t, node.DescribeConflicts())
	}
	if !merged.IsZero() {
		ht.Revert(h.t, node, merged)
		require.Equal(h.t, before, ht.ListAllRows(node))
	}
	require.NoError(h.t, manager.Delete(ctx, "copy", false))
}

// resolveConflict applies a random action. It must close its conflict and break no constraint, except as resolutionStep explains, and its
// revert must reopen the conflict.
func (h *randomHistory) resolveConflict(node *storetest.Node) {
	conflicts := ht.ListConflicts(h.t, node)
	if len(conflicts) == 0 {
		return
	}
	open := conflicts[h.random.IntN(len(conflicts))]
	h.requireListedByKey(node, conflicts, open)
	request := conflict.Request{Action: open.Actions[h.random.IntN(len(open.Actions))]}
	if versions := ht.ListVersions(h.t, open); len(versions) > 0 {
		request.Version = versions[h.random.IntN(len(versions))].ID
	}
	if request.Action == conflict.ActionSeparate {
		request.Key = fmt.Appendf(nil, "[%d]", 1000+h.random.IntN(10))
	}
	before, resolved := readRows(h.t, node), ht.ReadConflictState(h.t, node.Store, open)
	result, err := conflict.Resolve(ctx, node.Store, open.ID, request)
	if errors.Is(err, history.ErrRefused) {
		require.True(h.t, h.hasCollected || !strings.Contains(err.Error(), "cannot be restored"), "%v", err)
		return
	}
	require.NoError(h.t, err)
	after := readRows(h.t, node)
	defer func() {
		if h.t.Failed() {
			tables := []string{open.Table, resolutionStep{t: h.t}.decodeDetail(open).ParentTable}
			h.t.Logf("before the resolution of %s:%s\nit changed:%s\nits revert changed:%s", open.RowName,
				describeRows(before, nil, tables), describeRows(after, before, tables), describeRows(readRows(h.t, node), after, tables))
		}
	}()
	for _, remaining := range ht.ListConflicts(h.t, node) {
		step := resolutionStep{h.t, open, request, conflicts, before}
		require.False(h.t, ht.ReadConflictState(h.t, node.Store, remaining).IsUnresolved(resolved, request), "%s of %s left open: %s", request.Action, open.Kind, open.Detail)
		require.True(h.t, remaining.Kind != "foreign_key" && remaining.Kind != "unique" || isOpen(conflicts, remaining.ID) || step.explainsViolation(remaining, after),
			"%s of %s opened %s: %s", request.Action, open.Kind, remaining.Kind, remaining.Detail)
	}
	if h.random.IntN(4) == 0 {
		ht.Revert(h.t, node, result.Commit)
		reopened := ht.ListConflicts(h.t, node)
		// If a referral's reference is in conflict, undoing its restore shows the competing one. The parent
		// then stays, with a pending deletion, as under any revert.
		isParentKept := open.Kind == "foreign_key" && hasConflict(conflicts, "update", "referrals") && hasConflict(reopened, "delete", "patients")
		require.True(h.t, isOpen(reopened, open.ID) || isParentKept, "%s of %s %s did not reopen: %s",
			request.Action, open.Kind, open.RowName, open.Detail)
	}
}

// describeRows returns the versions of the rows of tables that differ from those in previous.
func describeRows(rows, previous map[string]*storedRow, tables []string) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		if row := rows[name]; slices.Contains(tables, row.table.Name) && (previous[name] == nil || previous[name].GetFingerprint() != row.GetFingerprint()) {
			fmt.Fprintf(&text, "\n%s %x/%d:", row.table.Name, row.id.Key, row.id.Generation)
			for _, v := range row.WithStrays().Versions {
				fmt.Fprintf(&text, " [%d=%x %s %s %s of %s %x]", v.Column, []byte(v.Value), v.Priority, v.Kind, v.Dot, v.GetOrigin(), v.Marks.GetList())
			}
		}
	}
	return text.String()
}

func hasConflict(conflicts []conflict.Conflict, kind, table string) bool {
	return slices.ContainsFunc(conflicts, func(open conflict.Conflict) bool { return open.Kind == kind && open.Table == table })
}

// requireListedByKey requires that the filter for the key of open selects those of conflicts that have that key.
func (h *randomHistory) requireListedByKey(node *storetest.Node, conflicts []conflict.Conflict, open conflict.Conflict) {
	view := node.AcquireView()
	defer view.Release()
	listing, err := conflict.List(ctx, view, conflict.Filter{Table: open.Table, RowKey: string(open.Key)}, history.Page{})
	require.NoError(h.t, err)
	var expectedIDs, actualIDs []string
	for _, other := range conflicts {
		if strings.EqualFold(other.String(), open.String()) {
			expectedIDs = append(expectedIDs, other.ID)
		}
	}
	for _, listed := range listing.Conflicts {
		actualIDs = append(actualIDs, listed.ID)
	}
	require.ElementsMatch(h.t, expectedIDs, actualIDs, "the conflicts of %s", open.RowName)
}

func isOpen(conflicts []conflict.Conflict, id string) bool {
	return slices.ContainsFunc(conflicts, func(open conflict.Conflict) bool { return open.ID == id })
}

// resolutionStep is a resolution, with the conflicts and rows before it.
type resolutionStep struct {
	t         *testing.T
	resolved  conflict.Conflict
	request   conflict.Request
	conflicts []conflict.Conflict
	rows      map[string]*storedRow
}

type constraintDetail struct {
	Cause, Constraint string
	ParentTable       string `json:"parent_table"`
	Values            json.RawMessage
}

func (s resolutionStep) decodeDetail(open conflict.Conflict) (detail constraintDetail) {
	require.NoError(s.t, json.Unmarshal(open.Detail, &detail))
	return detail
}

func (s resolutionStep) hadDuplicate(opened conflict.Conflict) bool {
	return slices.ContainsFunc(s.conflicts, func(other conflict.Conflict) bool {
		return strings.EqualFold(other.String(), opened.String()) && s.decodeDetail(other).Constraint == "PRIMARY"
	})
}

// explainsViolation reports whether opened, a new unique or foreign_key conflict, is a documented result of the resolution.
func (s resolutionStep) explainsViolation(opened conflict.Conflict, after map[string]*storedRow) bool {
	detail := s.decodeDetail(opened)
	hasRow := func(table string, key json.RawMessage, isSelected func(previous, row *storedRow) bool) bool {
		for id, row := range after {
			name, err := history.NameRow(row.table, []byte(row.id.Key), &row.Row)
			if err == nil && row.table.Name == table && bytes.EqualFold(name.Key, key) && row.IsShown() && isSelected(s.rows[id], row) {
				return true
			}
		}
		return false
	}
	hasReturned := func(table string, key json.RawMessage) bool {
		return hasRow(table, key, func(previous, _ *storedRow) bool { return previous == nil || !previous.IsShown() })
	}
	hasReceivedVersions := opened.Table == s.resolved.Table && hasRow(opened.Table, opened.Key, func(previous, row *storedRow) bool {
		return value.IsNullKey([]byte(row.id.Key)) && (previous == nil || previous.GetFingerprint() != row.GetFingerprint())
	})
	isResolvedRow, isResolvedParent := strings.EqualFold(opened.String(), s.resolved.String()), detail.ParentTable == s.resolved.Table
	switch s.request.Action {
	case conflict.ActionSeparate: // both rows show values that had lost, a child can mean both, and its own inserts can now differ
		return isResolvedRow || isResolvedParent || hasReturned(opened.Table, opened.Key) || hasReceivedVersions || detail.Cause == "concurrent_inserts" ||
			opened.Kind == "unique" && opened.Table == s.resolved.Table && detail.Constraint != "PRIMARY"
	case conflict.ActionRestore: // a row returns with a collision, as the child of one, or to a key that has another row
		return detail.Constraint == "PRIMARY" && (isResolvedRow || hasReturned(opened.Table, opened.Key)) || s.resolved.Kind == "unique" && (isResolvedRow || isResolvedParent) ||
			detail.Cause == "concurrent_inserts" && (isResolvedRow || hasReturned(opened.Table, opened.Key) || hasReturned(detail.ParentTable, detail.Values))
	case conflict.ActionDelete:
		return detail.Cause == "concurrent_inserts" && s.hadDuplicate(opened)
	case conflict.ActionKeep: // it changes nothing that is shown
		return false
	}
	return detail.Cause == "concurrent_inserts" && (opened.Table == s.resolved.Table || isResolvedParent) // the chosen value joins a child to an insert that its author had not seen
}
