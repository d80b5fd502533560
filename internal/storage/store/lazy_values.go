package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/valuestore"
)

// LazyValue is a reference with the version that holds it.
type LazyValue = derive.LazyValue

// ValueFetcher gets the content of missing from a peer. It returns nil once the value store has it, and an error within a bounded time if
// no peer sends it. The caller has leased the value.
type ValueFetcher func(ctx context.Context, missing LazyValue) error

// Values holds the contents of the lazy values of a node and its branches.
type Values struct {
	files          *valuestore.Store
	fetcher        atomic.Pointer[ValueFetcher]
	visitBranches  atomic.Pointer[BranchVisitor]
	hasLostCommits atomic.Pointer[func() bool]
	// guard is that of the node's store.
	guard atomic.Pointer[disk.Guard]
}

func (v *Values) checkSpace(byteCount int) error {
	return v.guard.Load().CheckSpace(disk.WriterCommit, byteCount)
}

func (v *Values) checkReserve(byteCount int) error {
	return v.guard.Load().CheckSpace(disk.WriterFetchedValue, byteCount)
}

// MissingValueError reports a lazy value whose content the node neither holds nor could fetch.
type MissingValueError struct {
	Table  *schema.Table
	RowKey []byte
	Column string
	Length int64
	Cause  error
}

func (e *MissingValueError) Error() string {
	return fmt.Sprintf("the lazy value of column %s, of %d bytes, is not available: %v; connect to a node that holds it",
		e.Column, e.Length, e.Cause)
}

// GetValues returns the files of lazy values.
func (s *Store) GetValues() *valuestore.Store { return s.options.Values.files }

// SetValueFetcher sets the fetcher of the node and its branches.
func (s *Store) SetValueFetcher(fetch ValueFetcher) { s.options.Values.fetcher.Store(&fetch) }

// SetLazyValueWatcher makes each later write call watch, concurrently and before a view shows the write, for all references in the
// records that it changes. The write can still fail. When it returns, every merge job that was not reported is in the latest view.
func (s *Store) SetLazyValueWatcher(ctx context.Context, watch func(LazyValue)) error {
	if err := s.mergeLock.acquire(ctx); err != nil {
		return err
	}
	defer s.mergeLock.release()
	s.lazyValueWatcher.Store(&watch)
	return nil
}

func (s *Store) reportLazyValue(reported LazyValue) {
	lease := s.GetValues().NewLease()
	lease.Add(reported.GetKey()) // marks it in a running sweep
	defer lease.Release()
	if watch := s.lazyValueWatcher.Load(); watch != nil {
		(*watch)(reported)
	}
}

// ScanLazyValues visits the reference of every stored version: shown, losing, superseded, deleted or dropped. It reads no table
// that never had a lazy column.
func (v *View) ScanLazyValues(ctx context.Context, visit derive.LazyValueVisitor) (err error) {
	var record merge.Record
	for id, table := range v.GetCatalog().Tables {
		if !table.MayHoldReferences {
			continue
		}
		visitRecord := func(key, stored []byte) error {
			if _, encoded := merge.SplitForwarding(stored); !bytes.Contains(encoded, value.ReferencePrefix) || ctx.Err() != nil {
				return ctx.Err()
			} else if err := derive.DecodeRow(&record, &v.state, id, key, stored, derive.SelectNoValues); err != nil {
				return err
			}
			return visit.VisitRecord(id, key, &record)
		}
		err = errors.Join(err, v.state.ScanPrefix(kv.GetRowSpace(id), nil, visitRecord), v.state.ScanPrefix(kv.GetSupersededSpace(id), nil, visitRecord),
			v.state.ScanPrefix(kv.GetArchiveSpace(id), nil, func(key, encoded []byte) error {
				return errors.Join(ctx.Err(), visit.VisitHistory(id, derive.GetArchivedRowKey(key), encoded))
			}))
	}
	return err
}

// LoadValue returns stored or, if that is a reference, the string that it stands for. stored is a version of column in the row that
// has rowKey as its present or birth key. A missing content is fetched, or gives a *MissingValueError.
func (v *View) LoadValue(ctx context.Context, table *schema.Table, rowKey []byte, column *schema.Column, stored value.Value) (value.Value, error) {
	return v.loadValue(ctx, v.Store.fetchValue, table, rowKey, column, stored)
}

// LoadValue is View.LoadValue. It can also fail with ErrValuesNotFetched.
func (t *Transaction) LoadValue(ctx context.Context, table *schema.Table, rowKey []byte, column *schema.Column, stored value.Value) (value.Value, error) {
	return t.view.loadValue(ctx, t.fetchValue, table, rowKey, column, stored)
}

func (v *View) loadValue(ctx context.Context, fetch ValueFetcher, table *schema.Table, rowKey []byte, column *schema.Column, stored value.Value) (value.Value, error) {
	if !stored.IsReference() {
		return stored, nil
	}
	files, located := v.Store.GetValues(), LazyValue{Reference: stored.GetReference(), Table: table.ID, RowKey: rowKey, Column: column.ID}
	lease := files.NewLease()
	defer lease.Release()
	lease.Add(located.GetKey())
	content, err := files.Read(located.GetKey())
	if errors.Is(err, valuestore.ErrMissing) {
		located.RowKey = v.findReferencingKey(table, rowKey, stored)
		if err := fetch(ctx, located); errors.Is(err, ErrValuesNotFetched) {
			return nil, err
		} else if err != nil {
			return nil, newMissingValueError(table, rowKey, located, err)
		}
		content, err = files.Read(located.GetKey())
	}
	if err != nil {
		return nil, err
	}
	return located.EncodeContent(content), nil
}

// findReferencingKey returns the birth key of the row that was moved to rowKey and holds reference, or else rowKey.
func (v *View) findReferencingKey(table *schema.Table, rowKey []byte, reference value.Value) []byte {
	holders, _ := v.ListKeyHolders(table.ID, rowKey) // with a wrong key, a server can only refuse the request
	hash := reference.GetReference().Hash            // a retype changes the kind
	for _, holder := range holders {
		if stored, _ := v.state.Get(kv.GetRowSpace(table.ID), []byte(holder.Key)); bytes.Contains(stored, hash[:]) {
			return []byte(holder.Key)
		}
	}
	return bytes.Clone(rowKey)
}

func (s *Store) fetchValue(ctx context.Context, missing LazyValue) error {
	if fetch := s.options.Values.fetcher.Load(); fetch != nil {
		return (*fetch)(ctx, missing)
	}
	return valuestore.ErrMissing
}

func newMissingValueError(table *schema.Table, rowKey []byte, missing LazyValue, cause error) error {
	return &MissingValueError{Table: table, RowKey: rowKey, Column: merge.FindColumn(table, missing.Column).Name, Length: missing.Length, Cause: cause}
}
