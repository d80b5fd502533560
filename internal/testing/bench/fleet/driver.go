package fleet

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/go-sql-driver/mysql"

	"meshdb/internal/app/api"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

const (
	// requestTimeout ends the wait for a paused or overloaded node, and leaves the request unanswered.
	requestTimeout = 15 * time.Second
	// batchWriteTimeout replaces it for a statement that can write 100,000 rows twice, after a lost race.
	batchWriteTimeout = time.Minute
	connectionCount   = 24
)

// refusalErrorNumbers are the MySQL errors that certainly leave the data unchanged: a lost race, a duplicate
// key, column or index, a missing column, index or parent, and a failed CHECK.
var refusalErrorNumbers = []uint16{1213, 1062, 1054, 1060, 1061, 1091, 1452, 3819}

// driver sends requests to one node and records them.
type driver struct {
	Endpoint
	database *sql.DB
	recorder *record.Recorder
	phase    Phase
}

func newDriver(endpoint Endpoint, recorder *record.Recorder, phase Phase) (*driver, error) {
	database, err := openDatabase(endpoint, databaseName)
	return &driver{endpoint, database, recorder, phase}, err
}

func openDatabase(endpoint Endpoint, name string) (*sql.DB, error) {
	config := endpoint.SQL.Clone()
	config.DBName = name
	return client.Open(config, connectionCount)
}

func (d *driver) newOperation(kind record.Kind) *record.Operation {
	return &record.Operation{ID: d.recorder.NewID(), Node: d.Name, Scope: getScopeName(d.Name), Phase: string(d.phase), Kind: kind, Start: record.GetTime()}
}

// sendFunction sends the one request that makes an operation take effect.
type sendFunction func(request func() error) error

// performOperation calls perform and records the outcome. An error is a certain failure unless it came
// after the call of send and is not a refusal. The end of ctx does not interrupt the operation.
func (d *driver) performOperation(
	ctx context.Context, operation *record.Operation, perform func(context.Context, sendFunction) error,
) record.Outcome {
	timeout := requestTimeout
	if operation.IsBatchWrite() {
		timeout = batchWriteTimeout
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	wasSent := false
	err := perform(ctx, func(request func() error) error {
		if err := d.recorder.RecordRequest(operation); err != nil {
			return err
		}
		wasSent = true
		return request()
	})
	outcome := record.Acknowledged
	if err != nil {
		if outcome = record.Unanswered; !wasSent || isRefusal(err) {
			outcome = record.Failed
		}
	}
	d.recorder.RecordResponse(operation, outcome, err)
	return outcome
}

// executeStatement performs an operation that is one autocommit statement.
func (d *driver) executeStatement(ctx context.Context, operation *record.Operation, statement string, arguments ...any) {
	d.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		connection, err := d.database.Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		return send(func() error {
			_, err := connection.ExecContext(ctx, statement, arguments...)
			// A further round trip would count in the latencies of bursts and probes.
			if err == nil && d.phase == PhaseMixed && operation.Kind != record.KindProbe {
				operation.Commit = readLastCommit(ctx, connection)
			}
			return err
		})
	})
}

// postRequest performs an operation that is one HTTP request.
func (d *driver) postRequest(ctx context.Context, operation *record.Operation, path string, body any) record.Outcome {
	return d.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		return send(func() error { return d.postAndReadCommit(ctx, operation, path, body) })
	})
}

// postAndReadCommit sets operation's Commit, if the request makes one.
func (d *driver) postAndReadCommit(ctx context.Context, operation *record.Operation, path string, body any) error {
	var response struct{ Commit string }
	err := d.HTTP.Call(ctx, http.MethodPost, path, body, &response)
	operation.Commit = response.Commit
	return err
}

func isRefusal(err error) bool {
	if sqlError, isSQLError := errors.AsType[*mysql.MySQLError](err); isSQLError {
		return slices.Contains(refusalErrorNumbers, sqlError.Number)
	}
	apiError, isAPIError := errors.AsType[*api.Error](err)
	return isAPIError && apiError.Status < http.StatusInternalServerError || errors.Is(err, errNoMatchingRow)
}
