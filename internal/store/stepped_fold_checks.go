package store

import (
	"errors"
	"maps"
	"slices"

	"meshdb/internal/schema"
)

// This file checks the constraints of a steppedFold, from its index changes in memory or in the spill.

func (f *steppedFold) checkPendingChanges() (*foldedRows, error) {
	folded, err := f.combinePending()
	if err != nil {
		return nil, err
	}
	// A check reads only whether a row is shown, so the key changes can replace the spilled rows.
	writes := maps.Clone(folded.writes)
	for _, changed := range folded.tables {
		writes.addRun(getRowSpace(changed.table.ID), changed.getKeyChanges())
	}
	return folded, folded.checkConstraints(f.job.pool, f.job.result.after.withLayer(writes))
}

func (f *steppedFold) checkSpilledChanges() (*foldedRows, error) {
	if err := errors.Join(f.spillIndexChanges(), f.syncing.Wait()); err != nil {
		return nil, err
	}
	if err := f.spilled.mergeOverlaps(f.job.pool); err != nil {
		return nil, err
	}
	after := f.job.result.after
	after.spilled = f.spilled
	folded := &foldedRows{writes: layer{}, conflicts: f.conflicts}
	for _, group := range f.groupSpilledChanges(after.catalog) {
		folded.tables = make([]*tableChanges, len(group))
		err := f.job.pool.run(len(group), func(index int) (err error) {
			folded.tables[index], err = f.loadChanges(group[index])
			return err
		})
		if err != nil {
			return nil, err
		}
		if err := folded.checkConstraints(f.job.pool, after); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(f.spilled.tables, func(target space, _ []stagedRange) bool { return target.kind == kindKeyChange })
	return folded, nil
}

// getChangeSpace returns the space of the spill that has the changes of an index.
func getChangeSpace(table *schema.Table, index *schema.Index) space {
	if index == table.Primary {
		return space{kindKeyChange, uint64(table.ID)}
	}
	return getIndexSpace(table, index)
}

// spilledChanges is some of the changes to one index.
type spilledChanges struct {
	table   *schema.Table
	ordinal int // as in tableChanges.indexChanges
	source  stagedRange
}

// groupSpilledChanges divides the changes to constrained indexes into groups of bounded size. Each check
// recounts its value in the final state, so a group can end anywhere.
func (f *steppedFold) groupSpilledChanges(catalog *schema.Catalog) (groups [][]spilledChanges) {
	remainingBytes := 0
	for _, table := range ListTables(catalog) {
		for ordinal, index := range append(slices.Clip(table.Indexes), table.Primary) {
			if !index.Unique && !isIndexInForeignKey(table, index) {
				continue
			}
			for _, source := range f.spilled.tables[getChangeSpace(table, index)] {
				if remainingBytes <= 0 {
					groups, remainingBytes = append(groups, nil), f.job.store.options.getPendingIndexBytes()
				}
				groups[len(groups)-1] = append(groups[len(groups)-1], spilledChanges{table, ordinal, source})
				remainingBytes -= source.byteCount + source.entryCount*entryCostBytes
			}
		}
	}
	return groups
}

func (f *steppedFold) loadChanges(changes spilledChanges) (loaded *tableChanges, err error) {
	loaded = &tableChanges{table: changes.table, indexChanges: slices.Repeat([]*run{{}}, len(changes.table.Indexes)+1)}
	loaded.indexChanges[changes.ordinal], err = f.spilled.loadTable(changes.source)
	return loaded, err
}
