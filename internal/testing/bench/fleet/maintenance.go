package fleet

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// A patient's ID modulo patientClassCount limits what may happen to it. Reverts and resolutions excuse
// some outcomes, so patients without them give the checker its strictest assertions.
const (
	patientClassCount = 3
	classPlain        = 0
	classResolvable   = 2
)

const (
	// maximumRevisionDelay bounds the time before a revert or merge, in which other edits can overlap.
	maximumRevisionDelay = 500 * time.Millisecond
	// addedColumnCount is small, so that nodes often run the same migration concurrently.
	addedColumnCount = 12
)

var resolutionActions = map[string][]string{
	"update": {"keep", "choose"}, "delete": {"keep", "restore"}, "foreign_key": {"restore", "delete"}, "unique": {"delete"}, "check": {"delete"},
}

// runMaintenance performs one revert, branch merge, resolution, collection or migration.
func (a *actor) runMaintenance(ctx context.Context) {
	switch sample := a.random.IntN(20); {
	case sample < 5:
		a.writeAndRevert(ctx, record.KindEdit)
	case sample < 7:
		a.writeAndRevert(ctx, record.KindDelete)
	case sample < 10:
		a.editOnBranch(ctx)
	case sample < 17:
		a.resolveConflict(ctx)
	case sample < 19:
		a.postRequest(ctx, a.newOperation(record.KindCollect), "/gc", map[string]string{"older_than": a.collectionAge.String()})
	default:
		operation := a.newOperation(record.KindMigrate)
		operation.Column = "added_" + strconv.Itoa(a.random.IntN(addedColumnCount))
		a.executeStatement(ctx, operation, "ALTER TABLE patients ADD COLUMN "+operation.Column+" INT DEFAULT 7")
	}
}

// writeRevisablePatient is writePatient outside any session, because a revert would undo the counter too.
func (a *actor) writeRevisablePatient(ctx context.Context, transaction *sql.Tx, operation *record.Operation) error {
	if patient := operation.Snapshot.Patient; patient == nil || patient.ID%patientClassCount == classPlain {
		return errNoPatient
	}
	return a.writePatient(ctx, transaction, operation)
}

func (a *actor) waitBeforeRevision(ctx context.Context) {
	_ = concurrent.Sleep(ctx, time.Duration(a.random.Int64N(int64(maximumRevisionDelay))))
}

// readLastCommit returns the ID of the connection's last commit. After an error it returns "", and the commit is not reverted.
func readLastCommit(ctx context.Context, connection client.Session) (commitID string) {
	_ = client.ScanRows(ctx, connection, "SELECT mesh_last_commit()", func(row []string) error {
		commitID = row[0]
		return nil
	})
	return commitID
}

func (a *actor) writeAndRevert(ctx context.Context, kind record.Kind) {
	write := a.newOperation(kind)
	a.performOperation(ctx, write, func(ctx context.Context, send sendFunction) error {
		return a.runTransaction(ctx, a.database, write, a.cohort, func(connection *sql.Conn, transaction *sql.Tx) error {
			if err := a.writeRevisablePatient(ctx, transaction, write); err != nil {
				return err
			}
			return commitAndReadID(ctx, connection, transaction, write, send)
		})
	})
	if write.Commit == "" {
		return
	}
	a.waitBeforeRevision(ctx)
	revert := a.newOperation(record.KindRevert)
	revert.PatientID, revert.Target = write.PatientID, write.ID
	a.postRequest(ctx, revert, "/revert", map[string]string{"commit": write.Commit})
}

func (a *actor) editOnBranch(ctx context.Context) {
	operation := a.newOperation(record.KindEdit)
	operation.IsOnBranch = true
	a.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		if err := a.HTTP.Call(ctx, http.MethodPost, "/branches", map[string]string{"name": operation.ID}, nil); err != nil {
			return err
		}
		defer func() { _ = a.HTTP.Call(ctx, http.MethodDelete, "/branches/"+operation.ID+"?force=true", nil, nil) }()
		branch, err := openDatabase(a.Endpoint, databaseName+"@"+operation.ID)
		if err != nil {
			return err
		}
		defer branch.Close()
		err = a.runTransaction(ctx, branch, operation, a.cohort, func(_ *sql.Conn, transaction *sql.Tx) error {
			if err := a.writeRevisablePatient(ctx, transaction, operation); err != nil {
				return err
			}
			return transaction.Commit()
		})
		if err != nil {
			return err
		}
		a.waitBeforeRevision(ctx)
		return send(func() error {
			return a.postAndReadCommit(ctx, operation, "/branches/"+operation.ID+"/merge", struct{}{})
		})
	})
}

func (a *actor) resolveConflict(ctx context.Context) {
	operation := a.newOperation(record.KindResolve)
	a.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		conflictID, kind, err := a.drawConflict(ctx, operation)
		if err != nil {
			return err
		}
		actions := resolutionActions[kind]
		operation.Target = actions[a.random.IntN(len(actions))]
		request := map[string]string{"action": operation.Target}
		if operation.Target == "choose" {
			if request["version"], err = a.drawVersion(ctx, conflictID); err != nil {
				return err
			}
		}
		return send(func() error {
			return a.postAndReadCommit(ctx, operation, "/conflicts/"+conflictID+"/resolve", request)
		})
	})
}

// drawConflict draws a conflict of a resolvable patient or of one of its prescriptions, and sets
// operation's PatientID.
func (a *actor) drawConflict(ctx context.Context, operation *record.Operation) (conflictID, kind string, err error) {
	candidateCount := 0
	query := "SELECT id, kind, row_key FROM mesh_conflicts WHERE table_name IN ('patients', 'prescriptions') AND kind <> 'schema'"
	err = client.ScanRows(ctx, a.database, query, func(row []string) error {
		var patientID int64
		if _, err := fmt.Sscanf(row[2], "[%d", &patientID); err != nil || patientID%patientClassCount != classResolvable {
			return err
		}
		if candidateCount++; a.random.IntN(candidateCount) == 0 {
			conflictID, kind, operation.PatientID = row[0], row[1], patientID
		}
		return nil
	})
	if err == nil && candidateCount == 0 {
		err = errNoPatient
	}
	return conflictID, kind, err
}

func (a *actor) drawVersion(ctx context.Context, conflictID string) (string, error) {
	var text []byte
	if err := a.database.QueryRowContext(ctx, "SELECT detail FROM mesh_conflicts WHERE id = ?", conflictID).Scan(&text); err != nil {
		return "", err
	}
	var detail struct{ Versions []struct{ ID string } }
	if err := json.Unmarshal(text, &detail); err != nil || len(detail.Versions) == 0 {
		return "", fmt.Errorf("conflict %s has no versions in its detail %s", conflictID, text)
	}
	return detail.Versions[a.random.IntN(len(detail.Versions))].ID, nil
}
