package repair

import (
	"cmp"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/store"
)

// A salvaged commit can have written under a type that the target lacks, because the retype is lost or held elsewhere. A column is read without
// conversion unless its catalog says that it can hold other types, so such a value would make each scan of the table fail.

// allowTypeMismatches commits schema.Catalog.AllowOtherTypes for each column that salvaged gives a value outside its type. That is a commit of
// its own, because a schema change would give the rewritten commit another kind.
func (r *rewriter) allowTypeMismatches(salvaged *salvagedCommit) error {
	ownChanges, err := schema.DecodeChanges(salvaged.Header.Schema)
	if err != nil {
		return err
	}
	transaction := r.target.Begin()
	defer transaction.Rollback()
	before := transaction.GetCatalog()
	after := before.Replay([]schema.Record{{Clock: causal.MaxClock, Changes: ownChanges}})
	changes := map[schema.ID]schema.Change{}
	for row, operation := range salvaged.Operations {
		for _, column := range listUnfitColumns(operation, after.Tables[row.Table], []byte(row.Key)) {
			if change, isNeeded := before.AllowOtherTypes(row.Table, column); isNeeded {
				changes[change.ID] = change
			}
		}
	}
	if len(changes) == 0 {
		return nil
	}
	transaction.AddSchemaChanges(slices.SortedFunc(maps.Values(changes), func(left, right schema.Change) int { return cmp.Compare(left.ID, right.ID) }))
	_, err = transaction.Commit(r.target.ctx, store.CommitOptions{
		Author: "repair", Message: "Values of commit " + salvaged.Header.Dot.String() + " do not fit their columns", AllowedConflicts: store.AllConstraintConflicts,
	})
	return err
}

// restoreLazyPolicies gives the policy lazy to each column in which salvaged writes a reference, and that has never had it.
func (r *rewriter) restoreLazyPolicies(salvaged *salvagedCommit) error {
	transaction := r.target.Begin()
	defer transaction.Rollback()
	changes, catalog := []schema.Change{}, transaction.GetCatalog()
	isChanged := map[*schema.Column]bool{}
	for row, operation := range salvaged.Operations {
		for _, write := range operation.Writes {
			table := catalog.Tables[row.Table]
			if table == nil || !write.Value.IsReference() {
				continue
			} else if column := merge.FindColumn(table, write.Column); column != nil && !column.MayHoldReferences && !isChanged[column] {
				// A column of another type shows the value as one that does not fit.
				columnChanges, _ := schema.SetPolicy(table, column, schema.PolicyLazy)
				changes, isChanged[column] = append(changes, columnChanges...), true
			}
		}
	}
	slices.SortFunc(changes, func(left, right schema.Change) int {
		return cmp.Or(cmp.Compare(left.Table, right.Table), cmp.Compare(left.Column, right.Column))
	})
	for _, change := range changes {
		// An index whose drop is lost too refuses the policy. That must not stop the salvage of all other edits.
		_ = transaction.ChangeSchema(change)
	}
	_, err := transaction.Commit(r.target.ctx, store.CommitOptions{Author: "repair", Message: "Commit " + salvaged.Header.Dot.String() + " has lazy values"})
	return err
}

// listUnfitColumns returns the columns of table, which can be nil, whose written value or part of key needs a conversion or does not fit.
func listUnfitColumns(operation *evidence.Operation, table *schema.Table, key []byte) (unfit []commit.ColumnID) {
	if table == nil {
		return nil
	}
	checkValue := func(column *schema.Column, written value.Value) {
		if coerced, fits := column.Type.Coerce(written); !fits || !slices.Equal(coerced, written) {
			unfit = append(unfit, column.ID)
		}
	}
	for _, write := range operation.Writes {
		if column := merge.FindColumn(table, write.Column); column != nil {
			checkValue(column, write.Value)
		} else if owner := merge.FindColumn(table, write.Column.GetOwner()); owner != nil && !owner.MayHaveTerms {
			unfit = append(unfit, owner.ID) // the commit that set the policy sum is lost
		} else if write.Column == commit.PresenceColumn {
			// The key of a deletion has no spelling, and so need not decode.
			if values, err := new(merge.Projection).GetHiddenValues(table, key, &merge.Row{Versions: []merge.Version{{Value: write.Value}}}); err == nil {
				for _, position := range table.Primary.Positions {
					checkValue(table.Columns[position], values[position])
				}
			}
		}
	}
	return unfit
}
