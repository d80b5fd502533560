package rowlock

// Mode is the strength of a lock. Two locks conflict if they overlap and either is Exclusive.
type Mode uint8

// The modes.
const (
	Shared Mode = iota
	Exclusive
)

// Space is an ordered set of keys, such as one index. Locks in different spaces do not overlap.
type Space struct {
	BranchName string
	Kind       byte
	ID         uint64
}

type requestKind uint8

const (
	kindRange requestKind = iota
	kindKey
	kindEntry
)

// afterComponents sorts after the first byte of every key component.
const afterComponents = "\xff"

// Request describes a lock.
type Request struct {
	// IsInstant is true for a request that waits for conflicting locks, and is released as soon as it is granted.
	IsInstant bool

	space Space
	mode  Mode
	kind  requestKind
	keys  interval
}

// NewRangeRequest requests the keys, present or absent, from lower up to but excluding upper. A nil upper is unbounded.
func NewRangeRequest(space Space, mode Mode, lower, upper []byte) Request {
	keys := interval{string(lower), string(upper)}
	if upper == nil {
		keys.upper = afterComponents
	}
	return Request{space: space, mode: mode, kind: kindRange, keys: keys}
}

// NewKeyRequest requests a primary key, or a unique value with its index entries.
func NewKeyRequest(space Space, mode Mode, key []byte) Request {
	upper := string(key) + afterComponents
	return Request{space: space, mode: mode, kind: kindKey, keys: interval{upper[:len(key)], upper}}
}

// NewEntryRequest requests a new index entry, which ends with its row's primary key. It conflicts only with ranges.
func NewEntryRequest(space Space, entryKey []byte) Request {
	request := NewKeyRequest(space, Exclusive, entryKey)
	request.kind = kindEntry
	return request
}

// canQueueBehind reports whether r is a shared lock that would delay the exclusive request earlier.
func (r *Request) canQueueBehind(earlier *Request) bool {
	return r.mode == Shared && !r.IsInstant && earlier.mode == Exclusive && earlier.space == r.space && intervalSet{earlier.keys}.overlaps(r.keys)
}
