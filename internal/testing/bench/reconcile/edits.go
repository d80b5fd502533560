package reconcile

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"slices"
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
	// mayBeLost is set if the edits went to a server that was then destroyed.
	mayBeLost bool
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
	outage  outage

	mutex sync.Mutex
	// The load writes activeTargets, in turn, on database.
	activeTargets []*editTarget
	database      *sql.DB
	samples       []editSample
	err           error
}

// StartEdits makes rate edits a second of the editable rows of expectation, until StopEdits.
func StartEdits(ctx context.Context, database *sql.DB, expectation *oracle.Expectation, rate float64) *EditLoad {
	load := newEditLoad(expectation, outage{})
	load.startSchedule(ctx, database, rate)
	return load
}

func newEditLoad(expectation *oracle.Expectation, serverOutage outage) *EditLoad {
	load := &EditLoad{outage: serverOutage}
	for _, table := range expectation.Tables {
		for index := range table.EditableRows {
			row := &table.EditableRows[index]
			load.targets = append(load.targets, &editTarget{table: table.Table, row: row, values: []string{row.Values[row.Position]}})
		}
	}
	rand.Shuffle(len(load.targets), func(left, right int) {
		load.targets[left], load.targets[right] = load.targets[right], load.targets[left]
	})
	load.activeTargets = slices.Clone(load.targets)
	return load
}

// reserveTargets returns up to count targets that isSuitable accepts, which the load then does not write. It precedes startSchedule.
func (l *EditLoad) reserveTargets(count int, isSuitable func(*editTarget) bool) (reserved []*editTarget) {
	l.activeTargets = slices.DeleteFunc(l.activeTargets, func(target *editTarget) bool {
		if len(reserved) == count || !isSuitable(target) {
			return false
		}
		reserved = append(reserved, target)
		return true
	})
	return reserved
}

func (l *EditLoad) startSchedule(ctx context.Context, database *sql.DB, rate float64) {
	var scheduleContext context.Context
	scheduleContext, l.cancel = context.WithCancel(ctx)
	l.database = database
	l.group.Go(func() {
		measure.RunOpenLoop(scheduleContext, rate, func(index int, scheduled time.Time) {
			err := l.writeEdit(ctx, index)
			if err != nil && l.outage.waitForEnd() {
				err = l.writeEdit(ctx, index)
			}
			sample := editSample{scheduled, time.Since(scheduled)}
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.samples = append(l.samples, sample)
			if l.err == nil {
				l.err = err
			}
		})
	})
}

func (l *EditLoad) writeEdit(ctx context.Context, index int) error {
	l.mutex.Lock()
	target, database := l.activeTargets[index%len(l.activeTargets)], l.database
	l.mutex.Unlock()
	return target.writeValue(ctx, database, fmt.Sprintf("reviewed at the desk, entry %d", index))
}

// failOver moves the load to database and to spare targets, whose edits cannot conflict with those that only a laptop received.
func (l *EditLoad) failOver(database *sql.DB, spare []*editTarget) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.database, l.activeTargets = database, spare
}

// reserveSpareTargets returns half of the targets for failOver, and allows the loss of the others' edits.
func (l *EditLoad) reserveSpareTargets() []*editTarget {
	spare := l.reserveTargets(len(l.activeTargets)/2, func(*editTarget) bool { return true })
	for _, target := range l.activeTargets {
		target.mayBeLost = true
	}
	return spare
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

// writeBacklogValue is writeValue before the timed sync, after which no node may show an earlier value.
func (t *editTarget) writeBacklogValue(ctx context.Context, database *sql.DB, value string) error {
	t.values = nil
	return t.writeValue(ctx, database, value)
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
		if edits[target.row] = target.values; hasEveryEdit && !target.mayBeLost {
			edits[target.row] = target.values[len(target.values)-1:]
		}
	}
	return edits
}
