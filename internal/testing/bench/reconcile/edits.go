package reconcile

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

// EditConnectionCount is the size of the pool that StartEdits needs.
const EditConnectionCount = 32

// editTarget is a cell that the server's clients edit during the merge.
type editTarget struct {
	table *workload.Table
	row   *oracle.EditableRow
	// mutex orders the edits of the cell, so that the last of values is the one that it shows.
	mutex sync.Mutex
	// values holds the original value and each acknowledged one.
	values []string
}

type editSample struct {
	scheduled time.Time
	latency   time.Duration
}

// EditLoad is the open-loop stream of single-row updates on the server.
type EditLoad struct {
	targets []*editTarget
	cancel  context.CancelFunc
	group   sync.WaitGroup

	mutex   sync.Mutex
	samples []editSample
	err     error
}

// StartEdits makes rate edits a second of the editable rows of expectation, until StopEdits.
func StartEdits(ctx context.Context, database *sql.DB, expectation *oracle.Expectation, rate float64) *EditLoad {
	load := &EditLoad{}
	for _, table := range expectation.Tables {
		for index := range table.EditableRows {
			row := &table.EditableRows[index]
			load.targets = append(load.targets, &editTarget{table: table.Table, row: row, values: []string{row.Values[row.Position]}})
		}
	}
	rand.Shuffle(len(load.targets), func(left, right int) {
		load.targets[left], load.targets[right] = load.targets[right], load.targets[left]
	})
	var scheduleContext context.Context
	scheduleContext, load.cancel = context.WithCancel(ctx)
	load.group.Go(func() {
		measure.RunOpenLoop(scheduleContext, rate, func(index int, scheduled time.Time) {
			err := load.targets[index%len(load.targets)].writeValue(ctx, database, fmt.Sprintf("reviewed at the desk, entry %d", index))
			sample := editSample{scheduled, time.Since(scheduled)}
			load.mutex.Lock()
			defer load.mutex.Unlock()
			load.samples = append(load.samples, sample)
			if load.err == nil {
				load.err = err
			}
		})
	})
	return load
}

func (t *editTarget) writeValue(ctx context.Context, database *sql.DB, value string) error {
	operation := workload.Operation{
		Action: workload.Update, Table: t.table, Key: t.table.GetKey(t.row.Values),
		Cells: []workload.Cell{{Position: t.row.Position, Value: value}},
	}
	statement, arguments := operation.FormatStatement()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.values = append(t.values, value)
	return client.WriteRow(ctx, database, statement, arguments...)
}

// StopEdits waits for the edits in progress, and fails if any edit did.
func (l *EditLoad) StopEdits() error {
	l.cancel()
	l.group.Wait()
	return l.err
}

// SummarizeLatency covers the edits that were scheduled from start until end.
func (l *EditLoad) SummarizeLatency(start, end time.Time) measure.Latency {
	var latencies []time.Duration
	for _, sample := range l.samples {
		if !sample.scheduled.Before(start) && sample.scheduled.Before(end) {
			latencies = append(latencies, sample.latency)
		}
	}
	return measure.SummarizeLatency(latencies)
}

// ListEdits returns what each edited cell may show: its last value on a node that holds every edit, and
// otherwise any value that it has had.
func (l *EditLoad) ListEdits(hasEveryEdit bool) oracle.Edits {
	edits := make(oracle.Edits)
	for _, target := range l.targets {
		if edits[target.row] = target.values; hasEveryEdit {
			edits[target.row] = target.values[len(target.values)-1:]
		}
	}
	return edits
}
