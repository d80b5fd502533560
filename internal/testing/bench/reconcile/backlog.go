package reconcile

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

const backlogConnectionCount = 64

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
		phases := map[int][]*cluster.Node{}
		for _, laptop := range laptops {
			phase := oracle.GetPhase(w.source, laptop.Name, 0)
			phases[phase] = append(phases[phase], laptop)
		}
		for _, phase := range slices.Sorted(maps.Keys(phases)) {
			err := cluster.ForEach(ctx, phases[phase], func(ctx context.Context, laptop *cluster.Node) error {
				return w.writeStream(ctx, laptop, laptop.Name, nil)
			})
			if err != nil {
				return err
			}
		}
		return nil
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
	schedule := workload.NewScheduler(ctx)
	index, phase := 0, oracle.GetPhase(w.source, stream, 0)
	for transaction, err := range w.source.ReadStream(stream) {
		if err != nil || schedule.HasFailed() {
			return errors.Join(err, schedule.Wait(), context.Cause(ctx))
		}
		if next := oracle.GetPhase(w.source, stream, index); next != phase {
			if err := schedule.Wait(); err != nil {
				return err
			}
			if err := betweenPhases(); err != nil {
				return err
			}
			schedule, phase = workload.NewScheduler(ctx), next
		}
		schedule.StartTransaction(authors[index%len(authors)], transaction)
		index++
	}
	return schedule.Wait()
}
