package fleet

import (
	"context"
	"database/sql"
	"math/rand/v2"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// dispenseSupply adds 1 to a counter with the policy sum, and records that in a row of its own.
func (d *driver) dispenseSupply(ctx context.Context) {
	operation := d.newOperation(record.KindDispense)
	operation.Target = []string{"gauze", "gauze", "gauze", "saline"}[rand.IntN(4)]
	d.commitTransaction(ctx, operation, func(ctx context.Context, transaction *sql.Tx) error {
		if err := client.WriteRow(ctx, transaction, "UPDATE supplies SET dispensed = dispensed + 1 WHERE name = ?", operation.Target); err != nil {
			return err
		}
		return client.WriteRow(ctx, transaction, "INSERT INTO dispensings VALUES (?, ?)", operation.ID, operation.Target)
	})
}
