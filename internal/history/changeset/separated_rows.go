package changeset

import (
	"cmp"
	"slices"

	"meshdb/internal/model/schema"
)

// addSeparatedRows plans each merge.SeparatedEffect as an operation on the record of its row.
func (p *Plan) addSeparatedRows() error {
	var sources []plannedRecord
	for record := range p.iterateRecords {
		if len(record.separated) > 0 {
			sources = append(sources, *record)
		}
	}
	for _, source := range sources {
		for _, separated := range source.separated {
			operation := source.Operations[slices.IndexFunc(source.Operations, func(other EncodedOperation) bool { return other.Header.Dot == separated.Effect.Dot })]
			operation.Separated = &separated.Effect
			record := p.insertRecord(source.table, []byte(separated.ID.Key))
			record.Row = &Row{record.Key, append(slices.Clone(record.Operations), operation)}
			slices.SortFunc(record.Operations, func(left, right EncodedOperation) int { return cmp.Compare(left.position, right.position) })
			if err := p.getPlanner(record.table).planRecord(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// insertRecord is findRecord, but adds a missing record as a chunk of its own. No other record moves.
func (p *Plan) insertRecord(table *schema.Table, key []byte) *plannedRecord {
	index, position, isFound := p.searchRecord(table.ID, key)
	if isFound {
		return &p.chunks[index].records[position]
	} else if position > 0 {
		records := p.chunks[index].records
		p.chunks = slices.Replace(p.chunks, index, index+1, plannedChunk{table, records[:position]}, plannedChunk{table, records[position:]})
		index++
	}
	p.chunks = slices.Insert(p.chunks, index, plannedChunk{table, []plannedRecord{{Row: &Row{Key: key}, table: table}}})
	return &p.chunks[index].records[0]
}
