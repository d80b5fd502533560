package replication

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/valuestore"
)

// MaxQueriedValueCount bounds a ValueQuery, which no window delays: 9 KiB take 40 ms at 2 Mbit/s.
const MaxQueriedValueCount = 256

// ValueMessage is a Notice about lazy values, which package valuesync interprets.
type ValueMessage interface {
	Notice
	markValueMessage()
}

type valueMessage struct{}

func (valueMessage) markNotice()       {}
func (valueMessage) markValueMessage() {}

// ValueQueryKind selects what the receiver of a ValueQuery does before it answers.
type ValueQueryKind uint64

const (
	// QueryHeld only asks for the state of the values.
	QueryHeld ValueQueryKind = iota
	// QueryOffer offers pinned values to a server, and QueryOfferUnconfirmed those that no server has confirmed.
	QueryOffer
	QueryOfferUnconfirmed
	// QueryHolders makes a server ask the servers that it has links to.
	QueryHolders
	// QueryAllOffers has no keys. It withdraws the sender's confirmations, so the receiver offers its pins again.
	QueryAllOffers
	// QueryCompletion has no keys. The receiver offers its pins and, if it is a server, fetches what the sender can supply.
	QueryCompletion
	// QuerySuppliers asks a server for the suppliers of the values. It first asks its own peers, once for each SearchID.
	QuerySuppliers
)

// ValueQuery asks for a ValueAnswer.
type ValueQuery struct {
	valueMessage
	ID   uint64
	Kind ValueQueryKind
	Keys []valuestore.Key
	// After delays the answer to an offer until the receiver holds these commits.
	After []causal.Dot
	// Proofs is empty, or shows for each key that the scoped sender has its bytes.
	Proofs [][]byte
	// SearchID is equal in all the queries of one search for suppliers.
	SearchID uint64
}

// ValueAnswer answers the ValueQuery with the same ID.
type ValueAnswer struct {
	valueMessage
	ID     uint64
	States []ValueState
	Error  string
}

// ValueState describes one value at the sender.
type ValueState struct {
	IsHeld bool
	// IsNeeded means that the sender is a server, references the value, and lacks it.
	IsNeeded bool
	// NeedsProof answers a QueryOffer of a held value from a scoped node that is no known supplier of it.
	NeedsProof bool
	// OtherHolders answers QueryHolders, and Suppliers answers QuerySuppliers.
	OtherHolders, Suppliers []string
}

// ValueArrival says that the sender, a server, has stored a value durably, or has a new supplier of it.
type ValueArrival struct {
	valueMessage
	Key valuestore.Key
	// Suppliers is as in ValueResponse.
	Suppliers []string
}

// ValueRequest asks for the bytes of a value from Offset on.
type ValueRequest struct {
	valueMessage
	ID, Offset uint64
	Key        valuestore.Key
	// IsRepeated means that the request only makes an earlier one with its ID awaited.
	IsAwaited, IsRepeated bool
	// Table and RowKey name a record that references the value. A scoped sender needs them.
	Table  commit.TableID
	RowKey []byte
}

// ValueResponse answers a ValueRequest. ValueData follows unless Refusal is set.
type ValueResponse struct {
	valueMessage
	ID      uint64
	Refusal string
	// Suppliers is valuestore.Store.ListSuppliers at the sender.
	Suppliers []string
}

// ValueData is the next part of a requested value. It counts against the link's credit, as Data does.
type ValueData struct {
	valueMessage
	ID, SentAtMillis uint64
	Bytes            []byte
}

// ValueCancel ends a ValueRequest.
type ValueCancel struct {
	valueMessage
	ID uint64
}

func (c *coder) codeValueKey(key *valuestore.Key) {
	length := uint64(key.Length)
	c.codeArray(key.Hash[:])
	if c.codeNumber(&length); c.isDecoding {
		key.Length = int64(length)
		c.requireValid(key.Length >= 0)
	}
}

func (c *coder) codeNames(names *[]string) {
	codeList(c, names, func(name *string) { c.codeText(name, maxTextBytes) })
}

func (m *ValueQuery) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeNumber((*uint64)(&m.Kind))
	codeBoundedList(c, &m.Keys, MaxQueriedValueCount, c.codeValueKey)
	codeList(c, &m.After, c.codeDot)
	codeBoundedList(c, &m.Proofs, MaxQueriedValueCount, c.codeBytes)
	c.codeNumber(&m.SearchID)
	c.requireValid(m.Kind <= QuerySuppliers && (len(m.Proofs) == 0 || len(m.Proofs) == len(m.Keys)))
}

func (m *ValueAnswer) code(c *coder) {
	c.codeNumber(&m.ID)
	codeBoundedList(c, &m.States, MaxQueriedValueCount, func(state *ValueState) {
		c.codeFlag(&state.IsHeld)
		c.codeFlag(&state.IsNeeded)
		c.codeFlag(&state.NeedsProof)
		c.codeNames(&state.OtherHolders)
		c.codeNames(&state.Suppliers)
	})
	c.codeText(&m.Error, maxTextBytes)
}

func (m *ValueArrival) code(c *coder) {
	c.codeValueKey(&m.Key)
	c.codeNames(&m.Suppliers)
}

func (m *ValueCancel) code(c *coder) { c.codeNumber(&m.ID) }

func (m *ValueRequest) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeValueKey(&m.Key)
	c.codeNumber(&m.Offset)
	c.codeFlag(&m.IsAwaited)
	c.codeFlag(&m.IsRepeated)
	c.codeDigest((*uint64)(&m.Table))
	c.codeBytes(&m.RowKey)
	c.requireValid(m.Offset <= uint64(m.Key.Length))
}

func (m *ValueResponse) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeText(&m.Refusal, maxTextBytes)
	c.codeNames(&m.Suppliers)
}

func (m *ValueData) code(c *coder) {
	c.codeNumber(&m.ID)
	c.codeNumber(&m.SentAtMillis)
	c.codeBytes(&m.Bytes)
}
