package workload

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
)

const (
	overlapStreamID streamID = 1 + iota
	serverStreamID
	firstLaptopStreamID
)

const (
	maximumTransactionSize = 10
	patientSkewExponent    = 0.8
	deleteShare            = 0.08
	updateShare            = 0.50
	// parentSearchLimit bounds the walk over a busy patient's children.
	parentSearchLimit = 200
)

type encodedTransaction []encodedOperation

func getLaptopName(index int) string { return fmt.Sprintf("laptop%02d", index+1) }

func (g *generator) writeStreams() error {
	laptopOverlaps := make([][]encodedTransaction, g.options.LaptopCount)
	var serverOverlaps []encodedTransaction
	if g.scopes != nil {
		laptopOverlaps[0], serverOverlaps = g.createTransfers()
	}
	for laptop := range laptopOverlaps {
		partner := g.findOverlapPartner(laptop)
		if partner >= 0 && partner < laptop {
			g.workload.LaterLaptops = append(g.workload.LaterLaptops, getLaptopName(laptop))
			continue
		}
		for _, overlap := range g.createOverlaps() {
			laptopOverlaps[laptop] = append(laptopOverlaps[laptop], overlap.laptop)
			if partner >= 0 {
				laptopOverlaps[partner] = append(laptopOverlaps[partner], overlap.partner)
			} else if serverOverlaps = append(serverOverlaps, overlap.partner); g.scopes != nil {
				g.scopes.MissedOperationCount += len(overlap.partner)
			}
		}
	}
	for laptop, overlaps := range laptopOverlaps {
		if err := g.writeStream(getLaptopName(laptop), firstLaptopStreamID+streamID(laptop), g.options.LaptopBacklog, overlaps); err != nil {
			return err
		}
	}
	return g.writeStream(ServerStream, serverStreamID, g.options.Backlog, serverOverlaps)
}

// writeStream writes operationCount operations, with overlaps spread evenly among them. It exceeds
// operationCount only if overlaps does.
func (g *generator) writeStream(name string, stream streamID, operationCount int, overlaps []encodedTransaction) error {
	file, err := os.Create(g.workload.getStreamPath(name))
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, 1<<20)
	encoder := json.NewEncoder(buffer)
	g.random.Shuffle(len(overlaps), func(left, right int) { overlaps[left], overlaps[right] = overlaps[right], overlaps[left] })
	remainingCount := operationCount
	for _, overlap := range overlaps {
		remainingCount -= len(overlap)
	}
	interval := remainingCount / max(1, len(overlaps))
	var size StreamSize
	for (remainingCount > 0 || len(overlaps) > 0) && err == nil {
		var transaction encodedTransaction
		if len(overlaps) > 0 && remainingCount <= max(0, len(overlaps)*interval) {
			transaction, overlaps = overlaps[0], overlaps[1:]
		} else {
			length := min(remainingCount, 1+DrawSkewed(g.random, maximumTransactionSize, 0.75))
			transaction = g.createTransaction(stream, g.drawPatient(stream, length, remainingCount), length)
			remainingCount -= len(transaction)
		}
		size.addTransaction(transaction)
		err = encoder.Encode(transaction)
	}
	g.workload.Streams[name] = size
	return errors.Join(err, buffer.Flush(), file.Close())
}

func (s *StreamSize) addTransaction(transaction encodedTransaction) {
	s.Transactions++
	for _, operation := range transaction {
		switch operation.Action {
		case Insert:
			s.Inserts++
		case Update:
			s.Updates++
		default:
			s.Deletes++
		}
	}
}

func (g *generator) drawPatient(stream streamID, size, remainingCount int) int {
	if g.scopes != nil {
		return g.drawScopedPatient(stream, size, remainingCount)
	}
	return g.clinicIndex + g.clinicCount*DrawSkewed(g.random, g.tablesByName[patientTableName].RowCount/g.clinicCount, patientSkewExponent)
}

// createTransaction returns size operations on the rows of patient.
func (g *generator) createTransaction(stream streamID, patient, size int) (transaction encodedTransaction) {
	for len(transaction) < size {
		rows := g.patientRows[patient]
		target := g.drawTarget(stream, rows)
		switch sample := g.random.Float64(); {
		case sample < deleteShare:
			if subtree := g.claimSubtree(stream, target, size-len(transaction)); subtree != nil {
				transaction = append(transaction, g.createDeletion(subtree)...)
			}
		case sample < deleteShare+updateShare:
			if g.claimRow(stream, target) {
				transaction = append(transaction, g.createUpdate(target, g.drawMutablePositions(target)...))
			}
		default:
			table, parent := g.findParent(stream, g.drawPatientTable(), rows[0])
			transaction = append(transaction, g.createInsert(g.addRow(table, parent, stream)))
		}
	}
	return transaction
}

// drawPatientTable draws a table of patient data with probability proportional to its base rows.
func (g *generator) drawPatientTable() *clinicTable { return g.getTable(g.drawBaseRow()) }

func (g *generator) drawBaseRow() rowIndex {
	first, last := g.tablesByName[patientTableName], g.tables[len(g.tables)-1]
	return first.firstRow + rowIndex(g.random.IntN(int(last.firstRow-first.firstRow)+last.RowCount))
}

// findParent returns the newest row under patient that can be the parent of a new row of table. If there
// is none, it returns an ancestor of table that has one.
func (g *generator) findParent(stream streamID, table *clinicTable, patient rowIndex) (*clinicTable, rowIndex) {
	if table.parent == nil || g.rows[patient].isDeleted {
		return g.tablesByName[patientTableName], 0
	}
	if table.parent.parent == nil {
		return table, patient
	}
	ancestorTable, grandparent := g.findParent(stream, table.parent, patient)
	if ancestorTable != table.parent {
		return ancestorTable, grandparent
	}
	child := g.rows[grandparent].newestChild
	for step := 0; child != 0 && step < parentSearchLimit; step++ {
		candidate := &g.rows[child]
		if g.getTable(child) == table.parent && !candidate.isDeleted && (candidate.creator == 0 || candidate.creator == stream) {
			return table, child
		}
		child = candidate.olderSibling
	}
	return table.parent, grandparent
}

func (g *generator) isWritable(stream streamID, index rowIndex) bool {
	candidate := &g.rows[index]
	return !candidate.isDeleted && (candidate.owner == 0 || candidate.owner == stream && stream != overlapStreamID)
}

func (g *generator) claimRow(stream streamID, index rowIndex) bool {
	if !g.isWritable(stream, index) {
		return false
	}
	g.rows[index].owner = stream
	return true
}

// claimSubtree marks root and its descendants as deleted and returns them, root first. It returns nil
// and changes nothing if they are more than limit, or if another stream wrote one of them.
func (g *generator) claimSubtree(stream streamID, root rowIndex, limit int) []rowIndex {
	subtree := []rowIndex{root}
	for next := 0; next < len(subtree); next++ {
		if !g.isWritable(stream, subtree[next]) {
			return nil
		}
		for child := g.rows[subtree[next]].newestChild; child != 0; child = g.rows[child].olderSibling {
			if g.rows[child].isDeleted && g.rows[child].owner == stream && stream != overlapStreamID {
				continue
			}
			if subtree = append(subtree, child); len(subtree) > limit {
				return nil
			}
		}
	}
	for _, index := range subtree {
		g.rows[index].owner, g.rows[index].isDeleted = stream, true
	}
	return subtree
}

func (g *generator) drawMutablePositions(index rowIndex) []int {
	candidates := g.getTable(index).mutablePositions
	positions := make([]int, 1+DrawSkewed(g.random, 3, 0.9))
	for offset := range positions {
		positions[offset] = candidates[g.random.IntN(len(candidates))]
	}
	return positions
}

func (g *generator) createOperation(action Action, index rowIndex) encodedOperation {
	return encodedOperation{action, g.getTable(index).Name, g.getKey(index), make(map[string]any)}
}

func (g *generator) createInsert(index rowIndex) encodedOperation {
	operation, table := g.createOperation(Insert, index), g.getTable(index)
	for position, value := range g.drawRow(g.valueSource, index) {
		if column := table.Columns[position]; column.Kind != KindPrimaryKey {
			operation.Values[column.Name] = value
		}
	}
	return operation
}

func (g *generator) createUpdate(index rowIndex, positions ...int) encodedOperation {
	operation := g.createOperation(Update, index)
	for _, position := range positions {
		column := g.getTable(index).Columns[position]
		if column.Kind == kindOptional {
			column.Kind = KindText
		}
		operation.Values[column.Name] = g.drawMutableValue(g.valueSource, column)
	}
	return operation
}

func (g *generator) createDeletion(subtree []rowIndex) encodedTransaction {
	root, table := g.createOperation(Delete, subtree[0]), g.getTable(subtree[0])
	if table.parent != nil {
		root.Values[table.Columns[table.parentPosition].Name] = g.getKey(g.rows[subtree[0]].parent)
	}
	transaction := encodedTransaction{root}
	for _, index := range subtree[1:] {
		transaction = append(transaction, g.createOperation(Cascade, index))
	}
	return transaction
}
