package sqlspeed

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os/exec"
	"regexp"
	"strconv"
	"time"
)

const (
	sysbenchThreadCount = 8
	// sysbenchRowCount is the size of sysbench's table at scale 1.
	sysbenchRowCount = 300_000
)

var sysbenchRate = regexp.MustCompile(`transactions: +\d+ +\(([\d.]+) per sec`)

func listSysbenchCases(scale float64) (cases []benchmarkCase) {
	if _, err := exec.LookPath("sysbench"); err != nil {
		slog.Warn("sysbench is not installed; its cases are skipped")
		return nil
	}
	for _, script := range []string{"oltp_point_select", "oltp_read_write"} {
		runSysbench := func(ctx context.Context, target *server, arguments ...string) ([]byte, error) {
			host, port, _ := net.SplitHostPort(target.config.Addr)
			// sysbench assumes that keys start at 1, which AUTO_INCREMENT does not in meshdb.
			output, err := exec.CommandContext(ctx, "sysbench", append([]string{script, "--auto_inc=off", fmt.Sprint("--table_size=", int(sysbenchRowCount*scale)),
				"--mysql-host=" + host, "--mysql-port=" + port, "--mysql-user=" + target.config.User, "--mysql-password=" + target.config.Passwd,
				"--mysql-db=" + target.config.DBName}, arguments...)...).CombinedOutput()
			if err != nil {
				return nil, fmt.Errorf("sysbench %v: %w: %s", arguments, err, output)
			}
			return output, nil
		}
		cases = append(cases, benchmarkCase{
			name: fmt.Sprintf("sysbench: %s, threads=%d", script, sysbenchThreadCount),
			prepare: func(ctx context.Context, target *server) ([]string, error) {
				if _, err := runSysbench(ctx, target, "cleanup"); err != nil {
					return nil, err
				}
				// sysbench 1.0 has no flag for table options, and copies this one into CREATE TABLE.
				_, err := runSysbench(ctx, target, "--mysql_storage_engine=innodb COLLATE="+target.collation, "prepare")
				return nil, err
			},
			runRound: func(ctx context.Context, target *server, duration time.Duration) (float64, error) {
				output, err := runSysbench(ctx, target, fmt.Sprint("--threads=", sysbenchThreadCount),
					fmt.Sprint("--time=", math.Ceil(duration.Seconds())), "run")
				if err != nil {
					return 0, err
				}
				match := sysbenchRate.FindSubmatch(output)
				if match == nil {
					return 0, fmt.Errorf("sysbench printed no transaction rate: %s", output)
				}
				return strconv.ParseFloat(string(match[1]), 64)
			},
		})
	}
	return cases
}
