package derive

import (
	"errors"
	"slices"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file runs the second fold of forwarding.go for a SteppedFold, from the claim changes in its spill.

func getClaimSpace(table *schema.Table) kv.Space {
	return kv.Space{Kind: kindClaimChange, ID: uint64(table.ID)}
}

// updateForwarding keeps the rewritten records in memory while they fit, because spilling them rewrites all spilled rows of their tables.
func (f *SteppedFold) updateForwarding() error {
	if err := f.workers.Wait(); err != nil || !f.hasClaims.Load() {
		return err
	} else if err := errors.Join(f.spillIndexChanges(), f.syncing.Wait()); err != nil {
		return err
	}
	after := f.result.After
	after.Spilled, f.forwardedRows = f.spilled, kv.Layer{}
	var spilledRows []kv.StagedRange // must not overlap the rows of the spill while those are read
	spillRows := func() error {
		ranges, err := f.spilled.WriteLayer(f.pool, f.forwardedRows)
		spilledRows, f.forwardedRows = append(spilledRows, ranges...), kv.Layer{}
		return err
	}
	for _, table := range f.listClaimedTables() {
		err := f.scanClaimGroups(table, func(changes *kv.Run, groups [][]kv.Entry) error {
			if err := f.runForwardingTasks(after, planTableForwarding(f.result.After, table, changes, groups)); err != nil {
				return err
			} else if _, byteCount := f.forwardedRows.Measure(); byteCount <= f.size.getPendingIndexBytes() {
				return nil
			}
			return spillRows()
		})
		if err != nil {
			return err
		}
	}
	if len(spilledRows) == 0 {
		return nil
	}
	err := spillRows()
	f.spilled.AddRanges(spilledRows)
	return err
}

func (f *SteppedFold) listClaimedTables() []*schema.Table {
	return slices.DeleteFunc(ListTables(f.result.After.Catalog), func(table *schema.Table) bool {
		return len(f.spilled.Tables[getClaimSpace(table)]) == 0
	})
}

// scanClaimGroups removes the claim changes of table from the spill, and visits them in parts. A present key is in one part.
func (f *SteppedFold) scanClaimGroups(table *schema.Table, visit func(changes *kv.Run, groups [][]kv.Entry) error) error {
	space := getClaimSpace(table)
	if err := f.spilled.MergeSpaces(f.pool, []kv.Space{space}); err != nil {
		return err
	}
	sources, carried := f.spilled.Tables[space], new(kv.Run)
	delete(f.spilled.Tables, space)
	for index, source := range sources {
		loaded, err := f.spilled.LoadTable(source)
		if err != nil {
			return err
		}
		changes := kv.CombineRuns(carried, loaded)
		groups := groupByPresentKey(changes)
		if carried.Reset(); index+1 < len(sources) { // the last group can continue
			for _, entry := range groups[len(groups)-1] {
				carried.Add(changes.GetKey(entry), changes.GetValue(entry))
			}
			groups = groups[:len(groups)-1]
		}
		if err := visit(changes, groups); err != nil {
			return err
		}
	}
	return nil
}

func (f *SteppedFold) runForwardingTasks(after State, planned []FoldTask) error {
	for tasks := range slices.Chunk(planned, f.pool.Size) {
		outputs, err := runFoldTasks(f.pool, after, tasks)
		if err != nil {
			return err
		}
		for target, runs := range takeRowWrites(outputs) {
			f.forwardedRows[target] = append(f.forwardedRows[target], runs...)
		}
		for index := range outputs {
			f.pendingBytes.Add(int64(outputs[index].measure()))
		}
		f.pending = append(f.pending, &stepOutput{tasks: outputs})
		if err := f.limitPendingBytes(); err != nil {
			return err
		}
	}
	return nil
}
