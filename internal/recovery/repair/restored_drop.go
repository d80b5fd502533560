package repair

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/derive"
)

// A merge omits a branch's writes to a table or column that the branch has dropped, so the node lacks them. If an unmerged
// commit undoes that drop, its replacement makes those writes.

// addOmittedWork adds to each salvaged commit of a branch the writes under the merged drops that it undoes.
func (p *plan) addOmittedWork() error {
	if len(p.merged) == 0 {
		return nil
	}
	mergesByDropped := map[droppedObject]causal.Dot{}
	for _, salvaged := range slices.Concat(sortCausally(p.merged), sortCausally(p.salvaged)) {
		if len(salvaged.Header.Schema) == 0 {
			continue
		}
		changes, err := schema.DecodeChanges(salvaged.Header.Schema)
		if err != nil {
			return err
		}
		isMerged := p.merged[salvaged.Header.Dot] != nil
		for _, change := range changes {
			if change.Kind == schema.KindRestoreTable || change.Kind == schema.KindRestoreColumn {
				restored := droppedObject{change.Table, change.Column}
				if mergeCommit, isDropped := mergesByDropped[restored]; isDropped && !isMerged {
					p.copyOmittedWrites(salvaged, mergeCommit, change.Table, change.Column)
				}
				delete(mergesByDropped, restored)
			} else if isMerged {
				for table := range change.Seen {
					mergesByDropped[droppedObject{table, change.Column}] = p.replacements[salvaged.Header.Dot]
				}
			}
		}
	}
	return nil
}

// copyOmittedWrites adds to restore the current writes to table, or to its column unless that is zero, of the commits that
// mergeCommit merged.
func (p *plan) copyOmittedWrites(restore *salvagedCommit, mergeCommit causal.Dot, table commit.TableID, column commit.ColumnID) {
	type version struct {
		key       string
		reference commit.Reference
	}
	isSuperseded := map[version]bool{}
	for _, salvaged := range slices.Concat(sortCausally(p.merged), sortCausally(p.salvaged)) {
		for row, operation := range salvaged.Operations {
			for reference := range operation.Supersedes {
				if row.Table == table {
					isSuperseded[version{row.Key, reference}] = true
				}
			}
		}
	}
	restore.Operations = maps.Clone(restore.Operations) // the evidence owns the original
	for dot, merged := range p.merged {
		if p.replacements[dot] != mergeCommit {
			continue
		}
		restore.lacksOmittedWork = restore.lacksOmittedWork || !merged.HasHeader || len(merged.Operations) < merged.Header.OperationCount
		for row, operation := range merged.Operations {
			if row.Table != table {
				continue
			}
			current := &evidence.Operation{Supersedes: maps.Clone(operation.Supersedes), Writes: map[commit.Reference]commit.Write{}}
			isOmitted := func(id commit.ColumnID) bool { return column == 0 || id == column }
			maps.DeleteFunc(current.Supersedes, func(reference commit.Reference, _ bool) bool { return !isOmitted(reference.Column.GetOwner()) })
			for reference, write := range operation.Writes {
				if isOmitted(reference.Column.GetOwner()) && !isSuperseded[version{row.Key, reference}] {
					current.Writes[reference] = write
				}
			}
			if len(current.Writes) > 0 {
				restore.addOperation(row, current)
			}
		}
	}
}

func (c *salvagedCommit) addOperation(row derive.RowID, added *evidence.Operation) {
	if existing := c.Operations[row]; existing != nil {
		united := &evidence.Operation{Supersedes: maps.Clone(existing.Supersedes), Writes: maps.Clone(existing.Writes)}
		maps.Copy(united.Supersedes, added.Supersedes)
		maps.Copy(united.Writes, added.Writes)
		c.Operations[row] = united
		return
	}
	c.Operations[row] = added
	c.Header.OperationCount++
}
