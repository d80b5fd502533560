package backend

import (
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"meshdb/internal/model/value"
)

// rowIDGenerator generates hidden primary keys that no other process will. The node and its branches share it.
type rowIDGenerator struct {
	once      sync.Once
	prefix    [8]byte
	lastRowID atomic.Uint64
}

func generateRandomNumber() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // it never fails
	return binary.BigEndian.Uint64(random[:])
}

// generateRowID returns a key that has 127 random bits, and increases within the process.
func (g *rowIDGenerator) generateRowID() value.Value {
	g.once.Do(func() {
		binary.BigEndian.PutUint64(g.prefix[:], generateRandomNumber())
		g.lastRowID.Store(generateRandomNumber() >> 1)
	})
	return value.FromBytes(binary.BigEndian.AppendUint64(g.prefix[:], g.lastRowID.Add(1)))
}
