package oracle

import (
	"maps"
	"slices"

	"meshdb/internal/testing/bench/workload"
)

// event is one operation in a row's history.
type event struct {
	stream           string
	transactionIndex int
	phase            int
	action           workload.Action
	cells            []workload.Cell
}

// readHistories returns the events of each written row by table and key, grouped by stream.
func readHistories(source *workload.Workload) (map[*workload.Table]map[string][]event, error) {
	histories := make(map[*workload.Table]map[string][]event)
	for _, table := range source.Tables {
		histories[table] = make(map[string][]event)
	}
	// A workload without phases can have further streams, which no node writes.
	streams := append(source.GetLaptopStreams(), workload.ServerStream)
	if source.Phases != nil {
		streams = slices.Sorted(maps.Keys(source.Phases))
	}
	for _, stream := range streams {
		index := 0
		for transaction, err := range source.ReadStream(stream) {
			if err != nil {
				return nil, err
			}
			for _, operation := range transaction {
				rows := histories[operation.Table]
				rows[operation.Key] = append(rows[operation.Key], event{
					stream, index, GetPhase(source, stream, index), operation.Action, operation.Cells,
				})
			}
			index++
		}
	}
	return histories, nil
}

// streamResult is a row as one stream left it.
type streamResult struct {
	// values is nil if the stream deleted the row.
	values []string
	// phases holds, by position, the phase of the last commit that changed each column.
	phases map[int]int
}

// replayStream applies one stream's events to base. A commit holds a transaction's net effect, so a
// column counts as written only if it differs between the transaction's start and end.
func replayStream(columnCount int, base []string, events []event) streamResult {
	result := streamResult{slices.Clone(base), make(map[int]int)}
	committed := base
	for index, event := range events {
		switch event.action {
		case workload.Delete, workload.Cascade:
			result.values = nil
		case workload.Insert:
			result.values = make([]string, columnCount)
			fallthrough
		default:
			for _, cell := range event.cells {
				result.values[cell.Position] = cell.Value
			}
		}
		if index+1 < len(events) && events[index+1].transactionIndex == event.transactionIndex {
			continue
		}
		for position, value := range result.values {
			if committed == nil || committed[position] != value {
				result.phases[position] = event.phase
			}
		}
		committed = slices.Clone(result.values)
	}
	return result
}

type mergedRow struct {
	// values is nil if the row is hidden.
	values    []string
	conflicts []Conflict
	// laptopPositions lists the columns that a laptop wrote.
	laptopPositions []int
}

// mergeRow merges the streams' edits of one row, whose base is nil if a stream inserted it. A deletion
// wins over concurrent writes, and the latest of several writes of one cell is shown.
func mergeRow(table *workload.Table, key string, base []string, history []event) (merged mergedRow) {
	if len(history) == 0 {
		return mergedRow{values: base}
	}
	var survivors []streamResult
	isDeleted := false
	for len(history) > 0 {
		stream, length := history[0].stream, 1
		for length < len(history) && history[length].stream == stream {
			length++
		}
		result := replayStream(len(table.Columns), base, history[:length])
		history = history[length:]
		if result.values == nil {
			isDeleted = true
		} else if len(result.phases) > 0 {
			survivors = append(survivors, result)
		}
		if stream != workload.ServerStream {
			for position := range result.phases {
				merged.laptopPositions = append(merged.laptopPositions, position)
			}
		}
	}
	if isDeleted {
		if len(survivors) > 0 {
			merged.conflicts = []Conflict{{Kind: "delete", Key: key}}
		}
		return merged
	}
	merged.values = make([]string, len(table.Columns))
	copy(merged.values, base)
	for position, column := range table.Columns {
		var competing []string
		latestPhase, writerCount := -1, 0
		for _, survivor := range survivors {
			phase, isWritten := survivor.phases[position]
			if isWritten {
				writerCount++
			}
			if isWritten && !slices.Contains(competing, survivor.values[position]) {
				competing = append(competing, survivor.values[position])
			}
			if isWritten && phase > latestPhase {
				latestPhase, merged.values[position] = phase, survivor.values[position]
			}
		}
		if len(competing) > 1 || writerCount > 1 && base != nil && column.IsQuantity() {
			merged.conflicts = append(merged.conflicts, Conflict{Kind: "update", Key: key, Column: column.Name, Values: competing})
		}
	}
	return merged
}
