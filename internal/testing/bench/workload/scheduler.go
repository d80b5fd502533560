package workload

import (
	"context"
	"database/sql"
	"errors"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/testing/bench/client"
)

// schedulerWindow is the number of transactions that run or wait for a dependency at once.
const schedulerWindow = 1024

type rowName struct{ table, key string }

// Scheduler starts each transaction once the earlier ones that it depends on have committed.
type Scheduler struct {
	ctx   context.Context
	group *errgroup.Group
	// lastWriters holds, for each row, a channel that closes when its last writer has committed.
	lastWriters map[rowName]chan struct{}
}

// NewScheduler returns a scheduler, which the caller ends with Wait.
func NewScheduler(ctx context.Context) *Scheduler {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(schedulerWindow)
	return &Scheduler{ctx, group, make(map[rowName]chan struct{})}
}

// Wait returns the first error of the started transactions, once they have ended.
func (s *Scheduler) Wait() error { return s.group.Wait() }

// HasFailed reports whether a transaction has failed or the context has ended.
func (s *Scheduler) HasFailed() bool { return s.ctx.Err() != nil }

// StartTransaction waits for room in the window, and starts transaction.
func (s *Scheduler) StartTransaction(database *sql.DB, transaction Transaction) {
	committed := make(chan struct{})
	dependencies := s.recordAccesses(transaction, committed)
	s.group.Go(func() error {
		for _, dependency := range dependencies {
			select {
			case <-dependency:
			case <-s.ctx.Done():
				return context.Cause(s.ctx)
			}
		}
		err := commitTransaction(s.ctx, database, transaction)
		for client.IsRetryable(err) {
			err = commitTransaction(s.ctx, database, transaction)
		}
		if err == nil {
			close(committed)
		}
		return err
	})
}

// recordAccesses returns the last writers of the rows that transaction writes or refers to. A reference
// that cascades counts as a write, because a later deletion of the parent must find the child as the
// stream left it.
func (s *Scheduler) recordAccesses(transaction Transaction, committed chan struct{}) (dependencies []chan struct{}) {
	accessRow := func(row rowName, isWrite bool) {
		if writer := s.lastWriters[row]; writer != nil && writer != committed {
			dependencies = append(dependencies, writer)
		}
		if isWrite {
			s.lastWriters[row] = committed
		}
	}
	for _, operation := range transaction {
		accessRow(rowName{operation.Table.Name, operation.Key}, true)
		for _, cell := range operation.Cells {
			if column := &operation.Table.Columns[cell.Position]; column.References != "" {
				accessRow(rowName{column.References, cell.Value}, column.Cascades)
			}
		}
	}
	return dependencies
}

func commitTransaction(ctx context.Context, database *sql.DB, transaction Transaction) error {
	if len(transaction) == 1 {
		return writeOperations(ctx, database, transaction)
	}
	session, err := database.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	if err := writeOperations(ctx, session, transaction); err != nil {
		return errors.Join(err, session.Rollback())
	}
	return session.Commit()
}

func writeOperations(ctx context.Context, session client.Session, transaction Transaction) error {
	for _, operation := range transaction {
		if operation.Action == Cascade {
			continue
		}
		statement, arguments := operation.FormatStatement()
		if err := client.WriteRow(ctx, session, statement, arguments...); err != nil {
			return err
		}
	}
	return nil
}
