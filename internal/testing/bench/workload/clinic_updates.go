package workload

import (
	"iter"
	"slices"
)

const (
	// UpdateWriterCount is the number of nodes that write the transactions of GenerateUpdates.
	UpdateWriterCount = 600
	// replacementShare of the edits delete a row and insert a sibling, so 91% of the operations are updates.
	replacementShare = 0.062
	// homeWriterShare of a patient's transactions come from one node.
	homeWriterShare = 0.9
	updateSkew      = 0.8
)

// GenerateUpdates yields an endless backlog, mostly of updates, for the base rows of options. Each transaction comes
// with the index of its writer, and changes a row at most once. The number of rows stays constant.
func GenerateUpdates(options ClinicOptions) iter.Seq2[int, []Operation] {
	return func(yield func(int, []Operation) bool) {
		g, isParent := newGenerator("", options), map[*clinicTable]bool{}
		for _, table := range g.tables {
			isParent[table.parent] = true
		}
		for {
			patient := DrawSkewed(g.random, len(g.patientRows), updateSkew)
			writerIndex := patient % UpdateWriterCount
			if g.random.Float64() >= homeWriterShare {
				writerIndex = g.random.IntN(UpdateWriterCount)
			}
			if operations := g.drawPatientEdits(patient, isParent); len(operations) > 0 && !yield(writerIndex, operations) {
				return
			}
		}
	}
}

func (g *generator) drawPatientEdits(patient int, isParent map[*clinicTable]bool) (operations []Operation) {
	var edited []rowIndex
	for range 1 + DrawSkewed(g.random, 10, 0.75) {
		rows := g.patientRows[patient]
		rank, isReplacement := DrawSkewed(g.random, len(rows), updateSkew), g.random.Float64() < replacementShare
		if isReplacement {
			rank = g.random.IntN(len(rows))
		}
		index, table := rows[rank], g.getTable(rows[rank])
		if slices.Contains(edited, index) || isReplacement && isParent[table] {
			continue
		}
		if edited = append(edited, index); !isReplacement {
			operations = append(operations, Operation{Action: Update, Table: table.Table, Key: g.getKey(index), Cells: g.drawUpdatedCells(table)})
			continue
		}
		sibling := g.addRow(table, g.rows[index].parent, 0)
		g.patientRows[patient] = rows
		rows[rank], edited = sibling, append(edited, sibling)
		insertion := Operation{Action: Insert, Table: table.Table, Key: g.getKey(sibling)}
		for position, text := range g.drawRow(g.valueSource, sibling) {
			insertion.Cells = append(insertion.Cells, Cell{Position: position, Value: text})
		}
		operations = append(operations, Operation{Action: Delete, Table: table.Table, Key: g.getKey(index)}, insertion)
	}
	return operations
}

func (g *generator) drawUpdatedCells(table *clinicTable) (cells []Cell) {
	for range 1 + DrawSkewed(g.random, 3, 0.9) {
		position := table.mutablePositions[g.random.IntN(len(table.mutablePositions))]
		column := table.Columns[position]
		if column.Kind == kindOptional {
			column.Kind = KindText
		}
		cells = append(cells, Cell{Position: position, Value: g.drawMutableValue(g.valueSource, column)})
	}
	return cells
}
