package fleet

import (
	"context"
	"database/sql"

	"github.com/google/uuid"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// commitTransaction performs an operation that is one transaction.
func (d *driver) commitTransaction(ctx context.Context, operation *record.Operation, write func(context.Context, *sql.Tx) error) record.Outcome {
	return d.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		connection, err := d.database.Conn(ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		transaction, err := connection.BeginTx(ctx, nil)
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }()
		if err := write(ctx, transaction); err != nil {
			return err
		}
		return commitAndReadID(ctx, connection, transaction, operation, send)
	})
}

// bedOwner passes one primary key of beds from row to row. No other node does, so the rows of a key have a total order.
type bedOwner struct {
	*driver
	bed record.Bed
}

// replaceOccupant takes a new key if the node does not show the last acknowledged row, as after an unanswered request or a restore.
func (o *bedOwner) replaceOccupant(ctx context.Context) {
	operation := o.newOperation(record.KindReplaceOccupant)
	next := record.Bed{ID: o.bed.ID, Occupant: operation.ID}
	outcome := o.commitTransaction(ctx, operation, func(ctx context.Context, transaction *sql.Tx) (err error) {
		if operation.Bed, err = readBed(ctx, transaction, "WHERE id = ? AND occupant = ?", o.bed.ID, o.bed.Occupant); err != nil {
			return err
		}
		if operation.Bed == nil {
			next.ID = uuid.NewString() // a state sync sends a reference to a UUID as a rank
		}
		// The deletion does not cascade to the meals of earlier occupants, which are in conflicts.
		query := "SELECT id FROM meals WHERE COALESCE(bed_id, bed_label) = ? AND occupant = ?"
		if err := client.ScanRows(ctx, transaction, query, collectFirstColumn(&operation.Meals), next.ID, o.bed.Occupant); err != nil {
			return err
		}
		_, err = transaction.ExecContext(ctx, "REPLACE INTO beds (id, label, occupant) VALUES (?, ?, ?)", next.ID, next.ID, next.Occupant)
		return err
	})
	switch outcome {
	case record.Acknowledged:
		o.bed = next
	case record.Unanswered:
		o.bed = record.Bed{}
	}
}

// orderDiet edits the row of a random bed.
func (d *driver) orderDiet(ctx context.Context) {
	operation := d.newOperation(record.KindOrderDiet)
	d.commitTransaction(ctx, operation, func(ctx context.Context, transaction *sql.Tx) (err error) {
		if operation.Bed, err = readBed(ctx, transaction, "ORDER BY RAND() LIMIT 1"); err != nil {
			return err
		}
		if operation.Bed == nil {
			return errNoMatchingRow
		}
		return client.WriteRow(ctx, transaction, "UPDATE beds SET diet = ? WHERE id = ?", operation.ID, operation.Bed.ID)
	})
}

func readBeds(ctx context.Context, session client.Session, clauses string, arguments ...any) (beds []record.Bed, err error) {
	err = client.ScanRows(ctx, session, "SELECT id, occupant, diet FROM beds "+clauses, func(row []string) error {
		beds = append(beds, record.Bed{ID: row[0], Occupant: row[1], Diet: row[2]})
		return nil
	}, arguments...)
	return beds, err
}

// readBed returns nil if clauses select no row.
func readBed(ctx context.Context, session client.Session, clauses string, arguments ...any) (*record.Bed, error) {
	beds, err := readBeds(ctx, session, clauses, arguments...)
	if err != nil || len(beds) == 0 {
		return nil, err
	}
	return &beds[0], nil
}
