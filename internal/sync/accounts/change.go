package accounts

import (
	"cmp"
	"strings"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/membership"
)

// accountChange is the content of a signed record: the writes of one account statement. Its order is signed too, so
// committing an old record again changes nothing.
type accountChange struct {
	// Order is above that of each change that the signer knew, and at least its wall time in milliseconds. It is
	// zero for the accounts of format 1.
	Order  int64          `json:"order"`
	Writes []accountWrite `json:"writes"`
	// KeepsRemovals makes the writes that take access away outlast a revocation of format 1 or 2 too. It is false in those formats.
	KeepsRemovals bool `json:"keeps_removals,omitempty"`

	record *membership.Record
}

// accountWrite sets one key of the SQL engine's accounts. An empty Value deletes it.
type accountWrite struct {
	Key   string `json:"key"`
	Value []byte `json:"value,omitempty"`
	// Clock and Dot are those of the commit that wrote an account of format 1.
	Clock causal.Clock `json:"clock,omitzero"`
	Dot   causal.Dot   `json:"dot,omitzero"`

	order int64
}

// removesAccess reports whether the write drops an account or revokes grants.
func (w accountWrite) removesAccess() bool {
	if len(w.Value) == 0 {
		return strings.HasPrefix(w.Key, "grant/")
	}
	return strings.HasPrefix(w.Key, "dropped/") || strings.HasPrefix(w.Key, "grant-version/")
}

// maxRemovalOrder leaves room above the Order that a revoked administrator has chosen.
const maxRemovalOrder = 1 << 62

// accountState holds the last write of each key.
type accountState map[string]accountWrite

func (s accountState) compareWithLast(write accountWrite) int {
	last := s[write.Key]
	return cmp.Or(cmp.Compare(write.order, last.order), cmp.Compare(write.Clock, last.Clock), write.Dot.Compare(last.Dot))
}

// foldAccountChanges breaks ties in favour of the change with the higher index.
func foldAccountChanges(changes []*accountChange) accountState {
	state := accountState{}
	for _, change := range changes {
		for _, write := range change.Writes {
			if write.order = change.Order; state.compareWithLast(write) >= 0 {
				state[write.Key] = write
			}
		}
	}
	return state
}
