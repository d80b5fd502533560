package repair

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
)

// A merge omits a branch's writes to a table or column that the branch has dropped, so the node lacks them. If an unmerged
// commit undoes that drop, its replacement makes those writes.

// addOmittedWork adds to each salvaged commit of a branch the writes under the merged drops that it undoes.
func (r *storeRepair) addOmittedWork() error {
	if len(r.merged) == 0 {
		return nil
	}
	mergesByDropped := map[droppedObject]causal.Dot{}
	for _, salvaged := range slices.Concat(sortCausally(r.merged), sortCausally(r.salvaged)) {
		if len(salvaged.header.Schema) == 0 {
			continue
		}
		changes, err := schema.DecodeChanges(salvaged.header.Schema)
		if err != nil {
			return err
		}
		isMerged := r.merged[salvaged.header.Dot] != nil
		for _, change := range changes {
			if change.Kind == schema.KindRestoreTable || change.Kind == schema.KindRestoreColumn {
				restored := droppedObject{change.Table, change.Column}
				if mergeCommit, isDropped := mergesByDropped[restored]; isDropped && !isMerged {
					r.copyOmittedWrites(salvaged, mergeCommit, change.Table, change.Column)
				}
				delete(mergesByDropped, restored)
			} else if isMerged {
				for table := range change.Seen {
					mergesByDropped[droppedObject{table, change.Column}] = r.replacements[salvaged.header.Dot]
				}
			}
		}
	}
	return nil
}

// copyOmittedWrites adds to restore the current writes to table, or to its column unless that is zero, of the commits that
// mergeCommit merged.
func (r *storeRepair) copyOmittedWrites(restore *salvagedCommit, mergeCommit causal.Dot, table commit.TableID, column commit.ColumnID) {
	type version struct {
		key       string
		reference commit.Reference
	}
	isSuperseded := map[version]bool{}
	for _, salvaged := range slices.Concat(sortCausally(r.merged), sortCausally(r.salvaged)) {
		for row, operation := range salvaged.operations {
			for reference := range operation.supersedes {
				if row.Table == table {
					isSuperseded[version{row.Key, reference}] = true
				}
			}
		}
	}
	for dot, merged := range r.merged {
		if r.replacements[dot] != mergeCommit {
			continue
		}
		restore.lacksOmittedWork = restore.lacksOmittedWork || !merged.hasHeader || len(merged.operations) < merged.header.OperationCount
		for row, operation := range merged.operations {
			if row.Table != table {
				continue
			}
			current := &salvagedOperation{maps.Clone(operation.supersedes), map[commit.Reference]commit.Write{}}
			isOmitted := func(id commit.ColumnID) bool { return column == 0 || id == column }
			maps.DeleteFunc(current.supersedes, func(reference commit.Reference, _ bool) bool { return !isOmitted(reference.Column) })
			for reference, write := range operation.writes {
				if isOmitted(reference.Column) && !isSuperseded[version{row.Key, reference}] {
					current.writes[reference] = write
				}
			}
			if len(current.writes) > 0 {
				restore.addOperation(row, current)
			}
		}
	}
}

func (c *salvagedCommit) addOperation(row derive.RowID, added *salvagedOperation) {
	if existing := c.operations[row]; existing != nil {
		maps.Copy(existing.supersedes, added.supersedes)
		maps.Copy(existing.writes, added.writes)
		return
	}
	c.operations[row] = added
	c.header.OperationCount++
}
