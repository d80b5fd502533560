package kv

import "errors"

// NewProbeCursor returns a cursor for seeks in rows or an index that often find nothing. Its keys are valid only while they start with the
// first component of the sought key.
func (s State) NewProbeCursor(target Space) Cursor {
	all := s.NewCursor(target)
	if checked, isChecked := s.Snapshot.(*checkedSnapshot); isChecked && checked.database.lookups != nil {
		// A filter that was built during a rebuild lacks the excised keys, and the snapshot's reads must fail.
		if filter := checked.database.lookups.completeFilter.Load(); filter != nil && checked.isComplete([]byte{target.Kind}) {
			return &probeCursor{all, all, s.addPendingWrites(target, emptyCursor{}), filter, target}
		}
	}
	return all
}

// HasLookupCaches reports whether the state is that of a database with a key filter, complete or not.
func (s State) HasLookupCaches() bool {
	checked, isChecked := s.Snapshot.(*checkedSnapshot)
	return isChecked && checked.database.lookups != nil
}

// probeCursor reads only the pending writes if the filter excludes the sought key.
type probeCursor struct {
	Cursor       // one of the next two
	all, pending Cursor
	filter       *keyFilter
	target       Space
}

func (c *probeCursor) Seek(key []byte) bool {
	c.Cursor = c.all
	if component := getFirstComponent(key); component != nil && !c.filter.mayContain(hashKey(c.target, component)) {
		c.Cursor = c.pending
	}
	return c.Cursor.Seek(key)
}

func (c *probeCursor) Lookup(key []byte) []byte { return c.all.Lookup(key) }
func (c *probeCursor) Close() error             { return errors.Join(c.pending.Close(), c.all.Close()) }

type emptyCursor struct{}

func (emptyCursor) Seek([]byte) bool     { return false }
func (emptyCursor) Next() bool           { return false }
func (emptyCursor) GetKey() []byte       { return nil }
func (emptyCursor) GetValue() []byte     { return nil }
func (emptyCursor) Lookup([]byte) []byte { return nil }
func (emptyCursor) Close() error         { return nil }
