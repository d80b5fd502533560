package reconcile

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/bench/client"
	"meshdb/internal/bench/oracle"
	"meshdb/internal/bench/workload"
	"meshdb/internal/cluster"
)

const (
	backlogConnectionCount = 64
	// backlogWindow is the number of transactions that run or wait for a dependency at once.
	backlogWindow = 1024
)

// backlogWriter writes a workload's streams through SQL.
type backlogWriter struct {
	source      *workload.Workload
	authorCount int
	// password is that of every author but root.
	password string
}

// getAuthorName returns the account of an author. Author 0 is root.
func getAuthorName(index int) string { return fmt.Sprintf("clinician%02d", index) }

func (w *backlogWriter) createAuthors(ctx context.Context, server *cluster.Node) error {
	database, err := client.Open(server.GetSQLConfig(client.DatabaseName), 1)
	if err != nil {
		return err
	}
	defer database.Close()
	w.password = server.GetToken()
	for index := 1; index < w.authorCount; index++ {
		name := getAuthorName(index)
		if _, err := database.ExecContext(ctx, "CREATE USER "+name+" IDENTIFIED BY ?", w.password); err != nil {
			return fmt.Errorf("create account %s: %w", name, err)
		}
		if _, err := database.ExecContext(ctx, "GRANT SELECT, INSERT, UPDATE, DELETE ON "+client.DatabaseName+".* TO "+name); err != nil {
			return fmt.Errorf("grant to account %s: %w", name, err)
		}
	}
	return nil
}

// writeBacklogs writes the streams in the order of oracle.GetPhase.
func (w *backlogWriter) writeBacklogs(ctx context.Context, server *cluster.Node, laptops []*cluster.Node) error {
	defer logDuration("wrote the backlogs")()
	writeLaptops := func() error {
		return cluster.ForEach(ctx, laptops, func(ctx context.Context, laptop *cluster.Node) error {
			return w.writeStream(ctx, laptop, laptop.Name, nil)
		})
	}
	return w.writeStream(ctx, server, workload.ServerStream, writeLaptops)
}

// writeStream commits the transactions of a stream on node, concurrently where they are independent. Before
// the stream's last phase it waits for those in progress and calls betweenPhases.
func (w *backlogWriter) writeStream(ctx context.Context, node *cluster.Node, stream string, betweenPhases func() error) error {
	authors := make([]*sql.DB, w.authorCount)
	for index := range authors {
		config := node.GetSQLConfig(client.DatabaseName)
		if index > 0 {
			config.User, config.Passwd = getAuthorName(index), w.password
		}
		database, err := client.Open(config, max(2, backlogConnectionCount/w.authorCount))
		if err != nil {
			return err
		}
		defer database.Close()
		authors[index] = database
	}
	schedule := newScheduler(ctx)
	index, phase := 0, oracle.GetPhase(w.source, stream, 0)
	for transaction, err := range w.source.ReadStream(stream) {
		if err != nil || schedule.ctx.Err() != nil {
			return errors.Join(err, schedule.group.Wait(), context.Cause(ctx))
		}
		if next := oracle.GetPhase(w.source, stream, index); next != phase {
			if err := schedule.group.Wait(); err != nil {
				return err
			}
			if err := betweenPhases(); err != nil {
				return err
			}
			schedule, phase = newScheduler(ctx), next
		}
		schedule.startTransaction(authors[index%len(authors)], transaction)
		index++
	}
	return schedule.group.Wait()
}

type rowName struct{ table, key string }

// scheduler starts each transaction once the earlier ones that it depends on have committed.
type scheduler struct {
	ctx   context.Context
	group *errgroup.Group
	// lastWriters holds, for each row, a channel that closes when its last writer has committed.
	lastWriters map[rowName]chan struct{}
}

func newScheduler(ctx context.Context) *scheduler {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backlogWindow)
	return &scheduler{ctx, group, make(map[rowName]chan struct{})}
}

func (s *scheduler) startTransaction(database *sql.DB, transaction workload.Transaction) {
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
func (s *scheduler) recordAccesses(transaction workload.Transaction, committed chan struct{}) (dependencies []chan struct{}) {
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

func commitTransaction(ctx context.Context, database *sql.DB, transaction workload.Transaction) error {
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

func writeOperations(ctx context.Context, session client.Session, transaction workload.Transaction) error {
	for _, operation := range transaction {
		if operation.Action == workload.Cascade {
			continue
		}
		statement, arguments := operation.FormatStatement()
		if err := client.WriteRow(ctx, session, statement, arguments...); err != nil {
			return err
		}
	}
	return nil
}
