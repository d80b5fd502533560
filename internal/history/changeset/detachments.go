package changeset

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// separatePendingDetachments is separateDeletions for a reference that the node has changed too, as its deletion of the parent does. The
// branch's NULL gets its transaction as the origin, unless that has removed a row of the parent table.
func (p *Plan) separatePendingDetachments(planners *rowPlanners) error {
	removals := map[*schema.Table]map[causal.Dot]bool{}
	for _, chunk := range p.chunks {
		for _, key := range chunk.table.ForeignKeys {
			for index := range chunk.rows {
				row := &chunk.rows[index]
				if key.Parent == nil || !row.clearsReference(key) || !row.writesPendingNull(key) {
					continue
				}
				writers, err := p.listRemovals(row, key)
				if err == nil && removals[key.Parent] == nil {
					removals[key.Parent] = p.collectRemovals(key.Parent)
				}
				if err == nil && len(writers) > 0 && !removals[key.Parent][writers[len(writers)-1]] {
					err = row.separateDetachment(key, writers[len(writers)-1], planners)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// separateRefreshedDetachments gives an effective NULL its transaction as the origin, if only other transactions have removed rows of the
// parent table. A refresh combines them in one commit, which separatePendingDetachments would take for a cascade in the next merge.
func (p *Plan) separateRefreshedDetachments(key *schema.ForeignKey, planners *rowPlanners) error {
	isRemoval, tracer := p.collectRemovals(key.Parent), referenceTracer{planners: planners, key: key}
	if len(isRemoval) == 0 {
		return nil
	}
	for child := range p.iterateRows(key.Child.ID) {
		if !child.clearsReference(key) || child.removesRow || child.writesPendingNull(key) {
			continue
		}
		writers, err := p.listRemovals(child, key)
		if err != nil {
			return err
		} else if len(writers) == 0 || slices.ContainsFunc(writers, func(writer causal.Dot) bool { return isRemoval[writer] }) {
			continue
		}
		former, err := tracer.readFormerReference(child)
		if err == nil && former != "" { // or else a write of its group has repeated the view's NULL
			err = child.separateDetachment(key, writers[len(writers)-1], planners)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writesPendingNull reports whether the planned operation has a pending NULL in the first column of key.
func (r *plannedRow) writesPendingNull(key *schema.ForeignKey) bool {
	for operation, err := range commit.ReadOperations(r.operation) {
		return err == nil && slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
			return write.Column == key.Columns[0].ID && write.Priority == commit.Pending && write.Value.IsNull()
		})
	}
	return false
}

// collectRemovals returns the commits that can have removed a row of table.
func (p *Plan) collectRemovals(table *schema.Table) map[causal.Dot]bool {
	isRemoval := map[causal.Dot]bool{}
	for row := range p.iterateRows(table.ID) {
		for _, encoded := range row.Operations {
			if encoded.mayRemoveRow() {
				isRemoval[encoded.Header.Dot] = true
			}
		}
	}
	return isRemoval
}
