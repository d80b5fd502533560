package fleet

import (
	"bytes"
	"context"
	sqldriver "database/sql/driver"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"meshdb/internal/app/api"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

const (
	// payloadLength makes a commit of 100,000 rows exceed the 32 MiB from which a node merges in steps.
	payloadLength = 400
	// samplePatientID is a permanent patient of classPlain, which nothing deletes.
	samplePatientID   = 3
	contentPrefix     = "revision %v: %v rows"
	batchReadInterval = 2 * time.Second
)

var errNoMatchingRow = errors.New("the statement matched no row")

func getPayload(batch string, revision int) string {
	prefix := fmt.Sprintf("%s/%d", batch, revision)
	return prefix + strings.Repeat(".", payloadLength-len(prefix))
}

// formatContent describes the rows of a batch that have one revision. It is the value of Operation.Content.
func formatContent(revision, rowCount, ordinalSum, checksum any) string {
	return fmt.Sprintf(contentPrefix+", ordinal sum %v, payload checksum %v;", revision, rowCount, ordinalSum, checksum)
}

// readBatches returns the content of each batch that has a row.
func readBatches(ctx context.Context, session client.Session) (map[string]string, error) {
	contents := make(map[string]string)
	query := "SELECT batch, revision, COUNT(*), SUM(ordinal), CRC32(payload) AS checksum FROM samples GROUP BY batch, revision, checksum ORDER BY 1, 2, 5"
	return contents, client.ScanRows(ctx, session, query, func(row []string) error {
		contents[row[0]] += formatContent(row[1], row[2], row[3], row[4])
		return nil
	})
}

// importer writes batches of rows to samples. Each write covers a whole batch in one commit.
type importer struct {
	*actor
	rowCount int
	getDelay func() time.Duration
	// batch is the current batch, and batchCount the number that were imported.
	batch      string
	batchCount int
}

// runBatch imports a batch, rewrites it twice, reverts the second rewrite, and deletes every second batch.
// It abandons the batch after an unanswered write, so that a batch's writes take effect in their recorded order.
func (i *importer) runBatch(ctx context.Context) {
	if i.importBatch(ctx) != record.Acknowledged {
		return
	}
	commitID, outcome := "", record.Acknowledged
	for revision := 2; revision <= 3 && outcome == record.Acknowledged && concurrent.Sleep(ctx, i.getDelay()) == nil; revision++ {
		// The condition on revision fails on a restored node that has lost the previous write.
		commitID, outcome = i.writeRows(ctx, i.newBatchWrite(record.KindRewrite, revision),
			"UPDATE samples SET revision = ?, payload = ? WHERE batch = ? AND revision = ?",
			revision, getPayload(i.batch, revision), i.batch, revision-1)
	}
	if commitID != "" && ctx.Err() == nil {
		i.waitBeforeRevision(ctx)
		outcome = i.postRequest(ctx, i.newBatchWrite(record.KindRevertRewrite, 2), "/revert", map[string]string{"commit": commitID})
	}
	if i.batchCount++; i.batchCount%2 == 1 && outcome != record.Unanswered && concurrent.Sleep(ctx, i.getDelay()) == nil {
		deletion := i.newOperation(record.KindDeleteBatch)
		deletion.Batch = i.batch
		i.writeRows(ctx, deletion, "DELETE FROM samples WHERE batch = ?", i.batch)
	}
}

func (i *importer) newBatchWrite(kind record.Kind, revision int) *record.Operation {
	operation := i.newOperation(kind)
	checksum := crc32.ChecksumIEEE([]byte(getPayload(i.batch, revision)))
	operation.Batch, operation.Content = i.batch, formatContent(revision, i.rowCount, i.rowCount*(i.rowCount-1)/2, checksum)
	return operation
}

func (i *importer) importBatch(ctx context.Context) record.Outcome {
	i.batch = i.recorder.NewID()
	file, payload := bytes.NewBufferString("id,batch,ordinal,patient_id,revision,payload\n"), getPayload(i.batch, 1)
	for ordinal := range i.rowCount {
		// Random keys interleave the batches, so that each step of a merge holds rows of all of them. Slow links abbreviate UUIDs.
		fmt.Fprintf(file, "%s,%s,%d,%d,1,%s\n", uuid.NewString(), i.batch, ordinal, samplePatientID, payload)
	}
	operation := i.newBatchWrite(record.KindImport, 1)
	return i.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		if err := i.HTTP.CheckHealth(ctx); err != nil {
			return err
		}
		return send(func() error {
			result, err := i.HTTP.ImportCSV(ctx, api.ImportRequest{Target: api.Target{Database: databaseName}, Table: "samples"}, file)
			if err == nil {
				operation.Commit = result.Commit.String()
			}
			return err
		})
	})
}

// writeRows performs an autocommit statement that fails if it matches no row. commitID is empty if it is unknown.
func (d *driver) writeRows(
	ctx context.Context, operation *record.Operation, statement string, arguments ...any,
) (commitID string, outcome record.Outcome) {
	outcome = d.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		connection, err := d.database.Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		if operation.Kind == record.KindRewrite {
			// The pool must not reuse a connection that has the message.
			defer func() { _ = connection.Raw(func(any) error { return sqldriver.ErrBadConn }) }()
			if _, err := connection.ExecContext(ctx, "SET mesh_message = ?", rewriteMessage); err != nil {
				return err
			}
		}
		return send(func() error {
			result, err := connection.ExecContext(ctx, statement, arguments...)
			if err != nil {
				return err
			}
			if rowCount, _ := result.RowsAffected(); rowCount == 0 {
				return errNoMatchingRow
			}
			operation.Commit = readLastCommit(ctx, connection)
			return nil
		})
	})
	return operation.Commit, outcome
}

// annotator reads the batches, and edits single rows of them while their importers rewrite and delete them.
type annotator struct {
	*driver
	// lastRead is nil until a read succeeds.
	lastRead atomic.Pointer[record.Operation]
}

func (a *annotator) recordBatches(ctx context.Context) {
	operation := a.newOperation(record.KindBatchRead)
	outcome := a.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) (err error) {
		operation.Batches, err = readBatches(ctx, a.database)
		return err
	})
	if outcome == record.Acknowledged {
		a.lastRead.Store(operation)
	}
}

func (a *annotator) annotateRow(ctx context.Context) {
	read := a.lastRead.Load()
	if read == nil || len(read.Batches) == 0 {
		return
	}
	operation := a.newOperation(record.KindAnnotate)
	operation.Batch = slices.Collect(maps.Keys(read.Batches))[rand.IntN(len(read.Batches))]
	var revision, rowCount int
	if _, err := fmt.Sscanf(read.Batches[operation.Batch], contentPrefix, &revision, &rowCount); err != nil {
		a.recorder.RecordResponse(operation, record.Failed, err)
		return
	}
	a.writeRows(ctx, operation, "UPDATE samples SET note = ? WHERE batch = ? AND ordinal = ? AND note IS NULL",
		operation.ID, operation.Batch, rand.IntN(rowCount))
}
