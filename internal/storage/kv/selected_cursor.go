package kv

// selectedCursor reads only some keys of a cursor.
type selectedCursor struct {
	Cursor
	keys  runReader
	value []byte
}

// NewSelectedCursor returns a cursor over the keys of target that selection has too, or over all if selection is nil.
func (s State) NewSelectedCursor(target Space, selection Layer) Cursor {
	if selection == nil {
		return s.NewCursor(target)
	}
	return &selectedCursor{Cursor: s.NewCursor(target), keys: runReader{runs: selection[target]}}
}

func (c *selectedCursor) Seek(key []byte) bool { return c.skipAbsentKeys(c.keys.Seek(key)) }
func (c *selectedCursor) Next() bool           { return c.skipAbsentKeys(c.keys.Next()) }
func (c *selectedCursor) GetKey() []byte       { return c.keys.GetKey() }
func (c *selectedCursor) GetValue() []byte     { return c.value }

func (c *selectedCursor) skipAbsentKeys(isValid bool) bool {
	for ; isValid; isValid = c.keys.Next() {
		if c.value = c.Lookup(c.keys.GetKey()); c.value != nil {
			return true
		}
	}
	return false
}
