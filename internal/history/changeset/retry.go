package changeset

import (
	"context"
	"errors"

	"meshdb/internal/storage/store"
)

// serialAttemptCount is the number of attempts that let other rows' writers continue.
const serialAttemptCount = 3

// RetryCommit calls attempt, which commits its transaction, until it does not lose a race. A retry reserves
// the rows of the attempt before it, so it loses only if it needs others. The last attempt excludes all writers.
func RetryCommit(ctx context.Context, target *store.Store, attempt func(*store.Transaction) error) error {
	fetches := target.NewValueFetches()
	defer fetches.Release()
	runAttempt := func(transaction *store.Transaction) error {
		defer transaction.Rollback()
		transaction.SetValueFetches(fetches)
		return attempt(transaction)
	}
	transaction, err := target.BeginSerial(ctx)
	for attemptCount := 1; err == nil; attemptCount++ {
		switch err = runAttempt(transaction); {
		case errors.Is(err, store.ErrTableLocked):
			transaction, err = target.BeginRetry(ctx, transaction)
			attemptCount-- // it lost no race
		case errors.Is(err, store.ErrValuesNotFetched):
			fetches.FetchMissing(ctx)
			transaction, err = target.BeginSerial(ctx)
			attemptCount--
		case !errors.Is(err, store.ErrSerialization) || attemptCount > serialAttemptCount:
			return err
		case attemptCount < serialAttemptCount:
			transaction, err = target.BeginRetry(ctx, transaction)
		default:
			transaction, err = target.BeginExclusive(ctx)
		}
	}
	return err
}
