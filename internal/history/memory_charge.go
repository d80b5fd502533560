package history

import "meshdb/internal/storage/store"

// MemoryCharge bounds the estimated memory of one listing or resolution.
type MemoryCharge struct {
	byteCount, maxBytes int
	// advice completes the refusal.
	advice string
}

// NewListingCharge returns the charge for the entries of one page.
func NewListingCharge(view *store.View) MemoryCharge {
	return NewMemoryCharge(view, "list fewer entries at once, with a limit and an offset or a filter")
}

// NewMemoryCharge returns an empty charge. advice says how to stay within the limit.
func NewMemoryCharge(view *store.View, advice string) MemoryCharge {
	return MemoryCharge{maxBytes: view.Store.GetOptions().MaxRequestBytes, advice: advice}
}

// AddBytes returns ErrRefused once the total exceeds the limit. It accepts any first addition, which no advice could avoid.
func (c *MemoryCharge) AddBytes(byteCount int) error {
	if c.byteCount += byteCount; c.byteCount > c.maxBytes && c.byteCount > byteCount {
		return NewError(ErrRefused, "the request exceeds its memory limit of %d MiB; %s", c.maxBytes>>20, c.advice)
	}
	return nil
}

// AddEntry charges for an entry of a listing and for its JSON. textBytes is the length of its variable parts.
func (c *MemoryCharge) AddEntry(textBytes int) error {
	// An entry's text is in the entry, and up to three times in the growing buffer of the response.
	const overheadBytes, copyCount = 1024, 4
	return c.AddBytes(overheadBytes + copyCount*textBytes)
}

func (c *RowChange) measureText() int {
	const columnOverheadBytes = 32
	byteCount := len(c.Key)
	for _, column := range c.Columns {
		byteCount += columnOverheadBytes + len(column.Before) + len(column.After)
		for _, discarded := range column.Discarded {
			byteCount += len(discarded)
		}
	}
	return byteCount
}
