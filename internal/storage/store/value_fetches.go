package store

import (
	"context"
	"errors"

	"meshdb/internal/storage/valuestore"
)

// ErrValuesNotFetched fails a transaction that has ValueFetches and needs lazy values. The caller calls FetchMissing and retries.
var ErrValuesNotFetched = errors.New("the transaction needs lazy values that must be fetched first")

// ValueFetches fetches lazy values between the attempts of a transaction, so that no merge waits for the network.
type ValueFetches struct {
	store   *Store
	lease   *valuestore.Lease
	missing []LazyValue
	// err is that of the last FetchMissing.
	err error
}

// NewValueFetches returns the fetches of one request. The caller must call Release.
func (s *Store) NewValueFetches() *ValueFetches {
	return &ValueFetches{store: s, lease: s.GetValues().NewLease()}
}

// SetValueFetches makes the transaction leave its fetches to fetches.
func (t *Transaction) SetValueFetches(fetches *ValueFetches) { t.fetches = fetches }

// FetchMissing fetches what the last attempt lacked. If that fails, the next attempt reports it as a *MissingValueError.
func (f *ValueFetches) FetchMissing(ctx context.Context) {
	for index := 0; index < len(f.missing) && f.err == nil; index++ {
		f.err = f.store.fetchValue(ctx, f.missing[index])
	}
	f.missing = nil
}

// Release ends the protection of the fetched values.
func (f *ValueFetches) Release() { f.lease.Release() }

// fetchValue is Store.fetchValue, unless the transaction has ValueFetches.
func (t *Transaction) fetchValue(ctx context.Context, missing LazyValue) error {
	if t.fetches == nil {
		return t.store.fetchValue(ctx, missing)
	} else if t.fetches.err != nil {
		return t.fetches.err
	}
	t.fetches.lease.Add(missing.GetKey())
	t.fetches.missing = append(t.fetches.missing, missing)
	return ErrValuesNotFetched
}
