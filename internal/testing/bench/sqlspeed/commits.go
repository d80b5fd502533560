package sqlspeed

import (
	"context"
	"fmt"
	"time"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/workload"
)

func listCommitCases() (cases []benchmarkCase) {
	for _, clientCount := range []int{1, maxClientCount} {
		cases = append(cases, benchmarkCase{
			name: fmt.Sprintf("commit: INSERT, clients=%d", clientCount),
			prepare: func(ctx context.Context, target *server) ([]string, error) {
				_, err := target.pool.ExecContext(ctx, target.adaptCollation(`CREATE TABLE IF NOT EXISTS arrivals (id BIGINT AUTO_INCREMENT PRIMARY KEY,
					clinic_id BIGINT NOT NULL, remarks VARCHAR(100) NOT NULL, FOREIGN KEY (clinic_id) REFERENCES clinics (id))`+workload.BinaryTableOption))
				return nil, err
			},
			runRound: func(ctx context.Context, target *server, duration time.Duration) (float64, error) {
				return runInserts(ctx, target, clientCount, duration)
			},
		})
	}
	return cases
}

// runInserts times single-row commits, and checks that the table gained one row for each.
func runInserts(ctx context.Context, target *server, clientCount int, duration time.Duration) (float64, error) {
	const countQuery = "SELECT COUNT(remarks) FROM arrivals"
	var countBefore, countAfter int
	if err := target.pool.QueryRowContext(ctx, countQuery).Scan(&countBefore); err != nil {
		return 0, err
	}
	commitCount, rate, err := runClosedLoop(ctx, clientCount, duration, func(ctx context.Context, callIndex int) error {
		return client.WriteRow(ctx, target.pool,
			"INSERT INTO arrivals (clinic_id, remarks) VALUES (?, ?)", 1+callIndex%3, fmt.Sprint("arrival ", callIndex))
	})
	if err != nil {
		return 0, err
	}
	if err := target.pool.QueryRowContext(ctx, countQuery).Scan(&countAfter); err != nil {
		return 0, err
	}
	if countAfter-countBefore != commitCount {
		return 0, fmt.Errorf("%d inserts were acknowledged, but the table gained %d rows", commitCount, countAfter-countBefore)
	}
	return rate, nil
}
