package merge

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/schema/schematest"
	"meshdb/internal/model/value"
)

const testSchema = `CREATE TABLE patients (
	id INT PRIMARY KEY, name TEXT, phone TEXT,
	drug TEXT COMMENT 'mesh:group=dosage', dose INT COMMENT 'mesh:group=dosage',
	low INT, high INT, visit INT COMMENT 'mesh:merge=max', CHECK (low <= high))`

// initialCells is the row that newReplicas inserts.
const initialCells = "id=1 name=Ada phone=111 drug=aspirin dose=500 low=1 high=9 visit=1"

// testCommit is a commit with one operation.
type testCommit struct {
	Stamp
	operation commit.Operation
}

// replica holds one row and the commits applied to it.
type replica struct {
	t     testing.TB
	table *schema.Table
	epoch causal.Epoch
	// clock is shared by all replicas of a test, so a later commit has a higher clock.
	clock   *causal.Clock
	row     Record
	log     []testCommit
	applied causal.Coverage
}

// newReplicas returns two replicas that have applied the insertion of initialCells.
func newReplicas(t testing.TB) (clinic, laptop *replica) {
	table := schematest.GetTable(schematest.NewCatalog(t, testSchema), "patients")
	clinic = &replica{t: t, table: table, epoch: 1, clock: new(causal.Clock), applied: causal.Coverage{}}
	clinic.write(initialCells)
	return clinic, clinic.clone(2)
}

func (r *replica) clone(epoch causal.Epoch) *replica {
	cloned := &replica{t: r.t, table: r.table, epoch: epoch, clock: r.clock, log: slices.Clone(r.log), applied: maps.Clone(r.applied)}
	require.NoError(r.t, cloned.row.Decode(r.row.Append(nil)))
	return cloned
}

// apply passes the row through its encoding, as the store does.
func (r *replica) apply(applied testCommit) {
	r.row.Apply(&applied.operation, applied.Stamp)
	require.NoError(r.t, r.row.Decode(r.row.Append(nil)))
	r.log = append(r.log, applied)
	r.applied.Add(applied.Dot)
}

func (r *replica) pull(source *replica) {
	for _, offered := range source.log {
		if !r.applied.Covers(offered.Dot) {
			r.apply(offered)
		}
	}
}

func (r *replica) commitOperation(kind commit.Kind, operation commit.Operation) testCommit {
	*r.clock++
	made := testCommit{Stamp{causal.Dot{Epoch: r.epoch, Sequence: r.applied[r.epoch] + 1}, *r.clock, kind}, operation}
	r.apply(made)
	return made
}

func (r *replica) getValues() []value.Value {
	key := r.table.Columns[0].Type.AppendKey(nil, value.FromInteger(1))
	values, err := new(Projection).GetValues(r.table, key, r.getShownRow())
	require.NoError(r.t, err)
	return values
}

// write commits what SQL would for cells, which is "delete" or has the form "name=Ada dose=5". On a row that is
// not shown it is an insertion, whose other columns are those of initialCells.
func (r *replica) write(cells string) testCommit {
	before := r.getValues()
	after := slices.Clone(before)
	if cells == "delete" {
		after, cells = nil, ""
	} else if before == nil {
		after, cells = make([]value.Value, len(r.table.Columns)), initialCells+" "+cells
	}
	for cell := range strings.FieldsSeq(cells) {
		name, text, _ := strings.Cut(cell, "=")
		column := r.table.GetColumn(name)
		encoded, err := column.Type.Encode(text)
		require.NoError(r.t, err)
		after[r.table.GetPosition(column.ID)] = encoded
	}
	var operation commit.Operation
	var draft Draft
	if draft.Reset(r.table, &r.row, commit.KindWrite); before == nil {
		draft.Insert(Intent{}, after, true)
	} else if draft.SelectRow(r.getShownRow().GetGeneration()); after == nil {
		draft.Remove()
	} else {
		draft.Update(Intent{}, before, after)
	}
	require.True(r.t, draft.BuildOperation(&operation), "%q changes nothing", cells)
	return r.commitOperation(commit.KindWrite, operation)
}

func (r *replica) writeAll(writes []string) {
	for _, cells := range writes {
		r.write(cells)
	}
}

func (r *replica) commitDraft(kind commit.Kind, addSteps func(*Draft)) testCommit {
	var draft Draft
	draft.Reset(r.table, &r.row, kind)
	addSteps(&draft)
	var operation commit.Operation
	require.True(r.t, draft.BuildOperation(&operation))
	return r.commitOperation(kind, operation)
}

func (r *replica) commitPlan(kind commit.Kind, addSteps func(*Planner)) testCommit {
	var planner Planner
	planner.Reset(r.table, r.row.BirthKey, &r.row, kind, nil)
	addSteps(&planner)
	var operation commit.Operation
	require.True(r.t, planner.BuildOperation(&operation))
	return r.commitOperation(kind, operation)
}

func (r *replica) getHistory() []Supersession {
	records, err := DecodeHistory(nil, r.row.History.Append(nil))
	require.NoError(r.t, err)
	return records
}

func (r *replica) getTimeline() *Timeline { return new(NewTimeline(&r.row, r.getHistory())) }

func (r *replica) revert(target testCommit) testCommit {
	var effect Effect
	require.NoError(r.t, r.getTimeline().LoadEffect(&effect, &target.operation, target.Stamp))
	return r.commitPlan(commit.KindRevert, func(planner *Planner) { require.NoError(r.t, planner.Revert(&RevertTarget{Effect: effect})) })
}

func (r *replica) collectAll() {
	collector := Collector{Expired: r.applied}
	retained, _ := collector.FilterRecords(&r.row, r.getHistory())
	collector.FinishCollection(&r.row, retained, false)
	require.NoError(r.t, r.row.Decode(r.row.Append(nil)))
}

// describe returns "deleted" or the cells that differ from initialCells, followed by the conflicts, as in
// "phone=222 !update:phone".
func (r *replica) describe() string {
	var parts []string
	values := r.getValues()
	if values == nil {
		parts = append(parts, "deleted")
	}
	for position, shown := range values {
		cell := r.table.Columns[position].Name + "=" + strings.Trim(shown.String(), `"'`)
		if !slices.Contains(strings.Fields(initialCells), cell) {
			parts = append(parts, cell)
		}
	}
	for _, open := range r.listConflicts() {
		name := "!" + open.Kind.String()
		if open.Kind == ConflictUpdate {
			name += ":" + FindColumn(r.table, commit.ColumnID(open.Subject)).Name
		}
		parts = append(parts, name)
	}
	return strings.Join(parts, " ")
}

// requireMerged syncs two replicas, and requires that both have the same versions and the expected description.
func requireMerged(expected string, left, right *replica) {
	left.t.Helper()
	left.pull(right)
	right.pull(left)
	require.Equal(left.t, left.row.Versions, right.row.Versions)
	require.Equal(left.t, expected, left.describe())
}

// getShownRow returns the live row that ranks highest, or an empty one.
func (r *replica) getShownRow() *Row {
	shown := new(Row)
	for _, generation := range r.row.ListGenerations() {
		if row := r.row.SelectRow(generation); row.IsShown() && (!shown.IsShown() || CompareKeyRanks(row.GetKeyRank(), shown.GetKeyRank()) < 0) {
			shown = row
		}
	}
	return shown
}

// listConflicts returns those of all rows, with a unique conflict for each hidden duplicate.
func (r *replica) listConflicts() (conflicts []Conflict) {
	for _, generation := range r.row.ListGenerations() {
		switch row := r.row.SelectRow(generation); {
		case !row.IsShown():
			conflicts = row.AppendConflicts(conflicts, r.table, nil)
		case generation == r.getShownRow().GetGeneration():
			conflicts = row.AppendConflicts(conflicts, r.table, r.getValues())
		default:
			conflicts = append(conflicts, Conflict{Kind: ConflictUnique})
		}
	}
	return conflicts
}
