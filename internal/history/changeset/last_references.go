package changeset

import (
	"slices"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/schema"
)

// allowLastReferences sets merge.ChangeLimits.LastReferenceKeys for the rows that a branch gave another parent and then deleted. It skips
// a reference if the merge does not deliver one of its parents, because a restore would not find that row.
func (p *Plan) allowLastReferences(planners *rowPlanners) error {
	for _, chunk := range p.chunks {
		for index := 0; index < len(chunk.rows) && len(chunk.table.ForeignKeys) > 0; index++ {
			if row := &chunk.rows[index]; row.omitsLastValues {
				if err := p.allowLastReferencesOf(row, planners); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (p *Plan) allowLastReferencesOf(row *plannedRow, planners *rowPlanners) error {
	for _, key := range row.table.ForeignKeys {
		if key.Parent == nil || !cascade.RefersToPrimaryKey(key) {
			continue
		}
		references, err := planners.listHeldValues(childSearch{key, true}, row.table, row.Key, cascade.EncodeReference)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(references, func(reference string) bool { return p.mayOmitRow(key.Parent, []byte(reference)) }) {
			row.limits.LastReferenceKeys = append(row.limits.LastReferenceKeys, key)
		}
	}
	return planners.planRow(row)
}

// mayOmitRow reports whether the branch put a row at key, and the merge leaves none there.
func (p *Plan) mayOmitRow(table *schema.Table, key []byte) bool {
	row := p.findRow(table.ID, key)
	return row != nil && !row.isShown && slices.ContainsFunc(row.Operations, func(encoded EncodedOperation) bool {
		presence, err := encoded.readPresence()
		return err != nil || presence != nil && !presence.IsDeletion()
	})
}
