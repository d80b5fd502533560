package fleet

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/record"
)

const (
	probeInterval = 200 * time.Millisecond
	// probeReadInterval is the resolution of the visibility latency.
	probeReadInterval = 50 * time.Millisecond
	statusInterval    = 2 * time.Second
)

func (d *driver) recordStatus(ctx context.Context) {
	operation := d.newOperation(record.KindStatus)
	d.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) error {
		status := new(record.Status)
		err := d.HTTP.Call(ctx, http.MethodGet, "/status", nil, status)
		if processID := d.GetProcessID(); err == nil && processID != 0 {
			status.Usage, err = measure.ReadUsage(processID)
		}
		if err == nil {
			operation.Status = status
		}
		return err
	})
}

func (d *driver) recordDigest(ctx context.Context) {
	operation := d.newOperation(record.KindDigest)
	d.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) error {
		return d.readDigests(ctx, operation)
	})
}

func (d *driver) readDigests(ctx context.Context, operation *record.Operation) (err error) {
	if operation.Scope != "" {
		operation.Digest, err = readBaseDigest(ctx, d.HTTP)
	} else if err = d.HTTP.Call(ctx, http.MethodGet, "/digest", nil, &operation.Digest); err == nil {
		operation.ScopeDigests, err = readScopeDigests(ctx, d.HTTP)
	}
	return err
}

func (d *driver) writeProbe(ctx context.Context) {
	operation := d.newOperation(record.KindProbe)
	d.executeStatement(ctx, operation, "REPLACE INTO probes VALUES (?, ?)", d.Name, int64(operation.Start))
}

// watchProbes polls the probes until ctx ends. A response equal to the one before it is not recorded.
func (d *driver) watchProbes(ctx context.Context) {
	var previous map[string]record.Time
	for concurrent.Sleep(ctx, probeReadInterval) == nil {
		operation := d.newOperation(record.KindProbeRead)
		operation.Probes = make(map[string]record.Time)
		err := client.ScanRows(ctx, d.database, "SELECT node, sent_at FROM probes", func(row []string) error {
			sentAt, err := strconv.ParseInt(row[1], 10, 64)
			operation.Probes[row[0]] = record.Time(sentAt)
			return err
		})
		if err == nil && !maps.Equal(previous, operation.Probes) {
			d.recorder.RecordResponse(operation, record.Acknowledged, nil)
			previous = operation.Probes
		}
	}
}

// recordFinalState records the node's digests and a hash of its state, and the state too if isFull or the node is scoped.
func (d *driver) recordFinalState(ctx context.Context, isFull bool) {
	operation, outcome := d.newOperation(record.KindFinal), record.Acknowledged
	err := d.readDigests(ctx, operation)
	if err == nil {
		operation.State, operation.StateHash, err = readState(ctx, d.database)
	}
	if err == nil {
		err = d.verifyStore(ctx)
	}
	if !isFull && operation.Scope == "" {
		operation.State = nil
	}
	if err != nil {
		outcome = record.Failed
	}
	d.recorder.RecordResponse(operation, outcome, err)
}

// verifyStore fails if the node's indexes, conflicts or hash chains differ from their recomputation, or a lazy value is damaged. A missing one
// can have been on a destroyed disk, which only the checker can tell, from recordFinalPhotos.
func (d *driver) verifyStore(ctx context.Context) error {
	var response api.VerifyResult
	err := d.HTTP.Call(ctx, http.MethodPost, "/verify", struct{}{}, &response)
	missingValueProblems := api.VerifyResult{LostValues: response.LostValues}.ListValueProblems()
	if err == nil && len(response.Problems) > len(missingValueProblems) {
		return fmt.Errorf("verify found %d problems, the first being %v", len(response.Problems), response.Problems[0])
	}
	return err
}

// RecordFinalStates records the state of each node, in full for the first if includesState. The caller has
// ended all load and faults, and has given the nodes time to converge.
func RecordFinalStates(ctx context.Context, endpoints []Endpoint, recorder *record.Recorder, includesState bool) error {
	return runDrivers(endpoints, recorder, "", func(d *driver) {
		if getScopeName(d.Name) == "" {
			d.recordRewriteCommit(ctx)
		}
		d.recordFinalPhotos(ctx)
		d.recordFinalState(ctx, includesState && d.Name == endpoints[0].Name)
	})
}
