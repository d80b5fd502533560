package fleet

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
	"meshdb/internal/testing/bench/workload"
)

const (
	patientSkewExponent = 1.1
	// permanentPatientCount patients are only edited. Every other busy patient is soon deleted, which turns
	// its update conflicts into a delete conflict before the checker sees them.
	permanentPatientCount = 12
	// chartLifetime is how long all nodes give new patients the same few chart numbers, so that some collide.
	chartLifetime = 2 * time.Second
)

// sessionKinds has equally likely entries.
var sessionKinds = []record.Kind{
	record.KindEdit, record.KindEdit, record.KindEdit, record.KindEdit, record.KindEdit, record.KindEdit, record.KindEdit, record.KindEdit,
	record.KindPrescribe, record.KindPrescribe, record.KindPrescribe, record.KindPrescribe, record.KindNarrow, record.KindNarrow,
	record.KindAdmit, record.KindAdmit, record.KindDelete, record.KindRead, record.KindRead, record.KindRead, record.KindTransfer, record.KindTransfer,
}

var errNoPatient = errors.New("no suitable patient")

// actor issues one node's transactions, one at a time.
type actor struct {
	*driver
	random        *rand.Rand
	cohort        int
	cohortCount   int
	collectionAge time.Duration
	// session is empty if the next transaction must start one. sequence is that of its last commit.
	session  string
	sequence int
}

// runTransaction calls body in a transaction that has read operation's snapshot. body commits it or not.
func (a *actor) runTransaction(
	ctx context.Context, database *sql.DB, operation *record.Operation, cohort int, body func(*sql.Conn, *sql.Tx) error,
) error {
	connection, err := database.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	transaction, err := connection.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }()
	operation.Snapshot, err = readSnapshot(ctx, transaction, cohort, a.drawPatientID(operation.Kind))
	if err != nil {
		return err
	}
	return body(connection, transaction)
}

func (a *actor) drawPatientID(kind record.Kind) int {
	if (kind == record.KindEdit || kind == record.KindNarrow || kind == record.KindTransfer) && a.random.IntN(3) == 0 {
		return 1 + a.random.IntN(permanentPatientCount)
	}
	return 1 + permanentPatientCount + workload.DrawSkewed(a.random, patientCount-permanentPatientCount, patientSkewExponent)
}

// runSessionTransaction performs the next transaction of the node's session, or a read of any cohort.
func (a *actor) runSessionTransaction(ctx context.Context) {
	operation := a.newOperation(sessionKinds[a.random.IntN(len(sessionKinds))])
	outcome := a.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		if operation.Kind == record.KindRead {
			return a.runTransaction(ctx, a.database, operation, a.random.IntN(a.cohortCount), func(*sql.Conn, *sql.Tx) error { return nil })
		}
		return a.runTransaction(ctx, a.database, operation, a.cohort, func(connection *sql.Conn, transaction *sql.Tx) error {
			if err := a.writePatient(ctx, transaction, operation); err != nil {
				return err
			}
			if err := a.advanceSession(ctx, transaction, operation); err != nil {
				return err
			}
			return commitAndReadID(ctx, connection, transaction, operation, send)
		})
	})
	if outcome == record.Unanswered {
		a.session = ""
	} else if outcome == record.Acknowledged && operation.Session != "" {
		a.sequence = operation.Sequence
	}
}

func commitAndReadID(ctx context.Context, connection client.Session, transaction *sql.Tx, operation *record.Operation, send sendFunction) error {
	if err := send(transaction.Commit); err != nil {
		return err
	}
	operation.Commit = readLastCommit(ctx, connection)
	return nil
}

func (a *actor) advanceSession(ctx context.Context, transaction *sql.Tx, operation *record.Operation) error {
	// A restored node can have lost the end of the session, and continuing would use a position twice.
	if a.session == "" || operation.Snapshot.Counters[a.session] != a.sequence {
		a.session, a.sequence = a.recorder.NewID(), 0
	}
	operation.Session, operation.Sequence = a.session, a.sequence+1
	for _, table := range []string{"counters", "mirrors"} {
		if _, err := transaction.ExecContext(ctx, "REPLACE INTO "+table+" VALUES (?, ?, ?)", a.cohort, operation.Session, operation.Sequence); err != nil {
			return err
		}
	}
	return nil
}

// writePatient makes the change that operation's kind describes.
func (a *actor) writePatient(ctx context.Context, transaction *sql.Tx, operation *record.Operation) error {
	if operation.Kind == record.KindAdmit {
		// The key does not come from the seed, so that a repeated phase does not insert a deleted patient again.
		operation.PatientID = patientCount + 1 + rand.Int64N(1<<52)
		chart := fmt.Sprintf("new %d %d", time.Now().Truncate(chartLifetime).Unix(), a.random.IntN(20))
		return client.WriteRow(ctx, transaction,
			"INSERT INTO patients (id, chart, low, high, clinic) VALUES (?, ?, 0, ?, ?)", operation.PatientID, chart, upperBound, a.random.IntN(clinicCount))
	}
	patient := operation.Snapshot.Patient
	if patient == nil {
		return errNoPatient
	}
	operation.PatientID = patient.ID
	switch operation.Kind {
	case record.KindEdit:
		operation.Column = editedColumns[a.random.IntN(len(editedColumns))]
		update := []string{"UPDATE patients SET %s = ? WHERE id = ?", "UPDATE charted_patients SET %s = copy_text(?) WHERE id = ?"}[a.random.IntN(2)]
		return client.WriteRow(ctx, transaction, fmt.Sprintf(update, operation.Column), operation.ID, patient.ID)
	case record.KindNarrow:
		operation.Column = []string{"low", "high"}[a.random.IntN(2)]
		bound := patient.Low + a.random.IntN(max(1, patient.High-patient.Low))
		return client.WriteRow(ctx, transaction, "UPDATE patients SET "+operation.Column+" = ? WHERE id = ?", bound, patient.ID)
	case record.KindTransfer:
		return client.WriteRow(ctx, transaction, "UPDATE patients SET clinic = (clinic + ?) % ? WHERE id = ?", 1+a.random.IntN(clinicCount-1), clinicCount, patient.ID)
	case record.KindPrescribe:
		return client.WriteRow(ctx, transaction, "INSERT INTO prescriptions VALUES (?, ?)", patient.ID, operation.ID)
	}
	return client.WriteRow(ctx, transaction, "DELETE FROM patients WHERE id = ?", patient.ID)
}
