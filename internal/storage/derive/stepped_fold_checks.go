package derive

import (
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file checks the constraints of a SteppedFold, from its index changes in memory or in the spill.

func (f *SteppedFold) checkPendingChanges() (*FoldedRows, error) {
	folded, err := f.combinePending()
	if err != nil {
		return nil, err
	}
	after, readsRows := f.result.After, f.lacksCounts
	for tableID, counts := range f.counts {
		readsRows = readsRows || after.IsScoped || counts.Colliding > 0 && len(after.Catalog.Tables[tableID].ReferencedBy) > 0
	}
	if readsRows {
		if after.Spilled = f.spilled; f.syncing.Wait() != nil {
			return nil, f.Wait()
		}
		return folded, folded.checkConstraints(f.pool, after.withLayer(folded.writes))
	}
	// Without a collision or a verdict, a check reads only whether a row is shown, and its marks, so the key changes can replace the spilled rows.
	writes := maps.Clone(folded.writes)
	for _, changed := range folded.Tables {
		writes.AddRun(kv.GetRowSpace(changed.table.ID), changed.getKeyChanges())
	}
	return folded, folded.checkConstraints(f.pool, f.result.After.withLayer(writes))
}

func (f *SteppedFold) checkSpilledChanges() (*FoldedRows, error) {
	if err := errors.Join(f.spillIndexChanges(), f.syncing.Wait()); err != nil {
		return nil, err
	}
	if err := f.spilled.MergeOverlaps(f.pool); err != nil {
		return nil, err
	}
	after := f.result.After.withLayer(f.forwardedRows)
	after.Spilled = f.spilled
	folded := &FoldedRows{pool: f.pool, writes: kv.Layer{}, conflicts: f.conflicts, isInSteps: true, trustsVerdicts: f.TrustsVerdicts}
	for _, group := range f.groupSpilledChanges(after.Catalog) {
		folded.Tables = make([]*TableChanges, len(group))
		err := f.pool.Run(len(group), func(index int) (err error) {
			folded.Tables[index], err = f.loadChanges(group[index])
			return err
		})
		if err != nil {
			return nil, err
		}
		if err := folded.checkConstraints(f.pool, after); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(f.spilled.Tables, func(target kv.Space, _ []kv.StagedRange) bool { return target.Kind == kindKeyChange })
	return folded, nil
}

// getChangeSpace returns the space of the spill that has the changes of an index.
func getChangeSpace(table *schema.Table, index *schema.Index) kv.Space {
	if index == table.Primary {
		return kv.Space{Kind: kindKeyChange, ID: uint64(table.ID)}
	}
	return kv.GetIndexSpace(table, index)
}

func isConstrained(table *schema.Table, index *schema.Index) bool {
	return index.Unique || isIndexInForeignKey(table, index)
}

// spilledChanges is some of the changes to one index.
type spilledChanges struct {
	table   *schema.Table
	ordinal int // as in TableChanges.IndexChanges
	source  kv.StagedRange
}

// groupSpilledChanges divides the changes to constrained indexes into groups of bounded size. Each check
// recounts its value in the final state, so a group can end anywhere.
func (f *SteppedFold) groupSpilledChanges(catalog *schema.Catalog) (groups [][]spilledChanges) {
	remainingBytes := 0
	for _, table := range ListTables(catalog) {
		for ordinal, index := range append(slices.Clip(table.Indexes), table.Primary) {
			if !isConstrained(table, index) {
				continue
			}
			for _, source := range f.spilled.Tables[getChangeSpace(table, index)] {
				if remainingBytes <= 0 {
					groups, remainingBytes = append(groups, nil), f.size.getPendingIndexBytes()
				}
				groups[len(groups)-1] = append(groups[len(groups)-1], spilledChanges{table, ordinal, source})
				remainingBytes -= source.ByteCount + source.EntryCount*kv.EntryCostBytes
			}
		}
	}
	return groups
}

func (f *SteppedFold) loadChanges(changes spilledChanges) (loaded *TableChanges, err error) {
	loaded = &TableChanges{table: changes.table, IndexChanges: slices.Repeat([]*kv.Run{{}}, len(changes.table.Indexes)+1)}
	loaded.IndexChanges[changes.ordinal], err = f.spilled.LoadTable(changes.source)
	return loaded, err
}
