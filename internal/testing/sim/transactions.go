package sim

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/sim/reference"
	"meshdb/internal/testing/sim/workload"
)

// transaction is a store transaction with what the reference needs to predict its commit.
type transaction struct {
	*store.Transaction
	base   *reference.State
	writes reference.WriteSet
}

func writeRows(target *store.Transaction, writes reference.WriteSet) (err error) {
	for id, values := range writes {
		if table := target.GetCatalog().Tables[id.Table]; values == nil {
			err = errors.Join(err, target.Delete(table, []byte(id.Key)))
		} else {
			err = errors.Join(err, target.Put(table, insertLazyContents(target, table, id, values)))
		}
	}
	return err
}

// insertLazyContents replaces each reference that values writes to a lazy column of the row id by its content, which a client would send.
func insertLazyContents(target *store.Transaction, table *schema.Table, id reference.RowID, values []value.Value) []value.Value {
	if !table.MayHoldReferences {
		return values
	}
	previous, _ := target.Get(table, []byte(id.Key)) // Put reports a read error
	values = slices.Clone(values)
	for position, written := range values {
		if written.IsReference() && table.Columns[position].Policy == schema.PolicyLazy && (previous == nil || !slices.Equal(previous[position], written)) {
			values[position] = workload.LazyContents[slices.IndexFunc(workload.LazyReferences, func(candidate value.Value) bool { return slices.Equal(candidate, written) })]
		}
	}
	return values
}

func (r *replica) beginTransaction(editCount int) *transaction {
	base := r.getCurrentState()
	begun := &transaction{r.Begin(), base, workload.GenerateWrites(r.random, base.Snapshot, editCount)}
	require.NoError(r.t, writeRows(begun.Transaction, begun.writes))
	return begun
}

// countAddedOperations bounds the operations besides those of the written keys: for adopted children, hidden duplicates and guards.
func (t *transaction) countAddedOperations() (operationCount int) {
	for parentID, after := range t.writes {
		if after == nil {
			operationCount += len(t.base.Holders[parentID])
		}
		for _, key := range t.base.Catalog.Tables[parentID.Table].ReferencedBy {
			lost, gained := cascade.EncodeReferenced(key, t.base.Rows[parentID]), cascade.EncodeReferenced(key, after)
			for childID, child := range t.base.Rows {
				if childID.Table != key.Child.ID || lost == gained || !key.RefersToUniqueKey() {
					continue
				}
				if referenced := cascade.EncodeReference(key, child); referenced != "" && (referenced == gained || referenced == lost && key.RefersToUniqueIndex()) {
					operationCount++
				}
			}
		}
	}
	return operationCount
}

// writeRandomRows commits a transaction at once.
func (r *replica) writeRandomRows() {
	r.commitTransaction(r.beginTransaction(chooseItem(r.random, 1, 1, 2, 3, 6)))
}

// commitTransaction commits, and checks the outcome against the reference, be it a commit or a refusal.
func (r *replica) commitTransaction(begun *transaction) {
	var options store.CommitOptions
	if r.drawChance(25) {
		options.AllowedConflicts = store.AllConstraintConflicts
	}
	for _, id := range slices.SortedFunc(maps.Keys(begun.writes), reference.CompareRowIDs) {
		r.logStep("  write %s = %v", begun.base.DescribeRow(id), begun.writes[id])
	}
	result, err := begun.Commit(context.Background(), options)
	r.logStep("commit, allowing %v: %v", options.AllowedConflicts, err)
	r.checkState()

	operations := begun.base.BuildOperations(begun.writes)
	var broken *store.ConstraintError
	switch {
	case errors.Is(err, store.ErrSerialization):
		r.paths["serialization failure"]++
		require.True(r.t, begun.base != r.getCurrentState(), "a transaction lost a race against no commit")
	case errors.As(err, &broken):
		r.paths["refused "+broken.Conflict.Kind.String()+" break"]++
		require.True(r.t, len(listOpenedBreaks(r.getCurrentState(), r.predictState(operations))) > 0 || r.hasOtherParent(begun, &broken.Conflict),
			"refused for %+v, which the reference does not open", broken.Conflict)
	case result.Commit.IsZero():
		require.NoError(r.t, err)
		require.Empty(r.t, operations, "%s: a transaction with changes made no commit", promiseDurability)
	default:
		r.checkOperations(begun.base, r.getCommit(result.Commit), operations)
		r.checkIsolation(begun, result.Commit)
		if options.AllowedConflicts == nil {
			before, after := r.getStatesAround(result.Commit)
			require.Empty(r.t, slices.DeleteFunc(listOpenedBreaks(before, after), func(opened reference.Conflict) bool { return isChildOfDeletedDuplicate(before, after, opened) }),
				"commit %s breaks a constraint", result.Commit)
		}
	}
}

// isChildOfDeletedDuplicate reports whether opened is the foreign_key conflict of an unchanged reference to a UNIQUE value that several rows
// shared in before, of which after has deleted one, keeps one, and has given none another value.
func isChildOfDeletedDuplicate(before, after *reference.State, opened reference.Conflict) bool {
	key, isDeleted, isKept := findForeignKey(before, opened), false, false
	if key == nil || !key.RefersToUniqueIndex() || cascade.EncodeReference(key, before.Rows[opened.Row]) != opened.Value {
		return false
	}
	for id, values := range before.Rows {
		if id.Table != key.Parent.ID || cascade.EncodeReferenced(key, values) != opened.Value {
			continue
		} else if after.Rows[id] == nil {
			isDeleted = true
		} else if isKept = true; cascade.EncodeReferenced(key, after.Rows[id]) != opened.Value {
			return false
		}
	}
	return isDeleted && isKept
}

// hasOtherParent reports whether begun writes the reference of broken, whose value has passed to other rows since
// the snapshot. predictState has no marks, and so cannot show that.
func (r *replica) hasOtherParent(begun *transaction, broken *store.Conflict) bool {
	table, keyID, referenced := broken.Table.ID, schema.ID(broken.Subject), string(broken.ConstraintValue)
	id := reference.RowID{Table: table, Key: string(broken.RowKey)}
	if begun.writes[id] == nil || !slices.ContainsFunc(begun.base.Catalog.Tables[table].ForeignKeys, func(key *schema.ForeignKey) bool {
		return key.ID == keyID && cascade.EncodeReference(key, begun.base.Rows[id]) != referenced
	}) {
		return false
	}
	seen := begun.base.ListParentIdentities(table, keyID, referenced)
	return len(seen) > 0 && !slices.ContainsFunc(r.getCurrentState().ListParentIdentities(table, keyID, referenced), func(identity uint32) bool {
		return slices.Contains(seen, identity)
	})
}

// predictState returns the replica's state if it committed operations now.
func (r *replica) predictState(operations []commit.Operation) *reference.State {
	predicted := &commit.Commit{Header: commit.Header{Dot: causal.Dot{Epoch: 1, Sequence: 1}, Clock: math.MaxUint64}}
	for index := range operations {
		predicted.Body = commit.AppendOperation(predicted.Body, &operations[index])
	}
	return r.computeState(append(r.selectCommits(r.durable), predicted))
}

func (r *replica) checkOperations(base *reference.State, made *commit.Commit, expected []commit.Operation) {
	var actual []commit.Operation
	for operation, err := range commit.ReadOperations(made.Body) {
		require.NoError(r.t, err)
		// The reference predicts neither marks nor acceptances. A wrong one shows as a conflict, or to package intent.
		actual = append(actual, commit.Operation{Table: operation.Table, Key: operation.Key, Supersedes: slices.Clone(operation.Supersedes), Writes: slices.Clone(operation.Writes)})
	}
	require.Equal(r.t, base.NormalizeOperations(expected), base.NormalizeOperations(actual), "the operations of commit %s", made.Dot)
}

// checkIsolation requires that a commit overwrote no change after its snapshot, and that its writes are shown.
func (r *replica) checkIsolation(begun *transaction, dot causal.Dot) {
	before, after := r.getStatesAround(dot)
	for id, values := range begun.writes {
		row := append(slices.Clone(begun.base.Holders[id]), id)[0]
		require.Equal(r.t, begun.base.Versions[row], before.Versions[row], "commit %s overwrote a change of %s after its snapshot",
			dot, before.DescribeRow(id))
		if begun.base.Catalog == after.Catalog {
			require.Equal(r.t, values, after.Rows[id], "row %s after commit %s", after.DescribeRow(id), dot)
		}
	}
}

// changeSchema runs a random migration, which the replica may refuse.
func (r *replica) changeSchema() {
	if len(r.durable) == 0 {
		return
	}
	ddl, held := r.definition.ChooseMigration(r.random), r.durable
	dot, err := r.TryChangeSchema(ddl)
	r.logStep("%s: %v", ddl, err)
	require.NotErrorIs(r.t, err, kv.ErrCorrupt)
	r.checkState()
	if !dot.IsZero() {
		r.paths["schema change"]++
		before, after := r.getStatesAround(dot)
		for _, opened := range listOpenedBreaks(before, after) {
			// A drop takes over the conflicts that were open in what it drops.
			isDropped := opened.Kind == reference.KindSchema && after.Catalog.Tables[opened.Row.Table].GetPosition(commit.ColumnID(opened.Subject)) < 0
			wasInConflict := slices.ContainsFunc(slices.Collect(maps.Keys(before.Conflicts)), func(open reference.Conflict) bool {
				holdsValue := open.Kind == reference.KindUpdate || open.Kind == reference.KindSchema
				return open.Row == opened.Row && (open.Kind == reference.KindDelete || open.Kind == reference.KindUnique && open.Subject == uint64(before.Catalog.Tables[open.Row.Table].Primary.ID) ||
					holdsValue && (opened.Subject == 0 || open.Subject == opened.Subject))
			})
			// It has not seen a local write that committed while it ran.
			isUnseen := false
			for column, register := range before.Versions[opened.Row] {
				isUnseen = isUnseen || (opened.Subject == 0 || opened.Subject == uint64(column)) &&
					slices.ContainsFunc(register, func(version reference.Version) bool { return !held.Covers(version.ID.Dot) })
			}
			require.True(r.t, isDropped && (wasInConflict || isUnseen) || isChildOfReusedKey(before, after, opened) || r.isFormerOrphan(dot, after, opened) || isOrphanOfFormerParent(before, after, opened),
				"commit %s breaks a constraint of %s", dot, after.DescribeRow(opened.Row))
		}
	}
}

// isChildOfReusedKey reports whether opened is the needless conflict of test/knownbugs/testdata/open/moved_rows/second_foreign_key_opens_conflict.py:
// the commit adds a second foreign key to the child's columns, both parents are shown, and the first is not the first row with its key.
func isChildOfReusedKey(before, after *reference.State, opened reference.Conflict) bool {
	key := findForeignKey(after, opened)
	if key == nil || !key.HasMoved() || findForeignKey(before, opened) != nil || key.Parent == nil || key.ParentIndex != key.Parent.Primary {
		return false
	}
	former := key.FormerTargets[len(key.FormerTargets)-1]
	first, second := reference.RowID{Table: former.Table, Key: opened.Value}, reference.RowID{Table: key.Parent.ID, Key: opened.Value}
	return former.IsPrimaryKey && former.DropClock == causal.MaxClock && len(after.Holders[second]) > 0 &&
		len(before.Holders[first]) > 0 && before.Holders[first][0] != first
}

// isFormerOrphan reports whether opened is the conflict of a foreign key that dot has added again, and the child was an orphan at its drop and has
// not changed its reference since.
func (r *commitRegistry) isFormerOrphan(dot causal.Dot, after *reference.State, opened reference.Conflict) bool {
	key := findForeignKey(after, opened)
	if key == nil || key.PreviousDropClock == 0 || slices.ContainsFunc(key.Columns, func(column schema.ColumnReference) bool {
		register := after.Versions[opened.Row][column.ID]
		return len(register) > 0 && register[0].Writer.Clock > key.PreviousDropClock
	}) {
		return false
	}
	return r.hadConflictBefore(dot, key.PreviousDropClock, opened)
}

// hadConflictBefore reports whether the ancestors of dot with a clock below clock give the row of opened a foreign_key conflict with the same value.
func (r *commitRegistry) hadConflictBefore(dot causal.Dot, clock causal.Clock, opened reference.Conflict) bool {
	coverage := causal.Coverage{}
	for _, held := range r.commits {
		if held.Clock < clock && r.ancestors[dot].Covers(held.Dot) {
			coverage.Add(held.Dot)
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Keys(r.getState(coverage).Conflicts)), func(open reference.Conflict) bool {
		return open.Kind == reference.KindForeignKey && open.Row == opened.Row && open.Value == opened.Value
	})
}

// isOrphanOfFormerParent reports whether opened is the conflict of a foreign key that after has moved, and the child had one with the same
// value under the former parent table.
func isOrphanOfFormerParent(before, after *reference.State, opened reference.Conflict) bool {
	key := findForeignKey(after, opened)
	return key != nil && key.HasMoved() && slices.ContainsFunc(slices.Collect(maps.Keys(before.Conflicts)), func(open reference.Conflict) bool {
		former := findForeignKey(before, open)
		return former != nil && open.Row == opened.Row && open.Value == opened.Value && former.HasSameColumns(key) &&
			former.Parent != nil && former.Parent.ID == key.FormerTargets[len(key.FormerTargets)-1].Table
	})
}

// findForeignKey returns the subject of open, or nil if that is no foreign_key conflict.
func findForeignKey(state *reference.State, open reference.Conflict) *schema.ForeignKey {
	for _, key := range state.Catalog.Tables[open.Row.Table].ForeignKeys {
		if open.Kind == reference.KindForeignKey && uint64(key.ID) == open.Subject {
			return key
		}
	}
	return nil
}

// writeSetting commits a replicated setting. A large one makes its segment span several messages, and
// exceed a new link's credit.
func (r *replica) writeSetting() {
	if len(r.durable) == 0 {
		return
	}
	setting := commit.Setting{Key: chooseItem(r.random, "first", "second"), Value: make([]byte, chooseItem(r.random, 0, 8, 70<<10))}
	_, err := r.drawStream().Read(setting.Value)
	require.NoError(r.t, err)
	_, err = r.Begin().Commit(context.Background(), store.CommitOptions{Settings: []commit.Setting{setting}})
	require.NoError(r.t, err)
	r.checkState()
}
