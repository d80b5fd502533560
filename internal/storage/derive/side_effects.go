package derive

import (
	"slices"
	"sync"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// MaxListedClaimCount is the length from which SideEffects.Claims is incomplete.
const MaxListedClaimCount = 1 << 16

// SideEffects collects what a change does to derived data from which the shown rows follow, and that no history records. It can list
// more than the change finally does. A nil value collects nothing.
type SideEffects struct {
	mutex sync.Mutex
	// Claims has the holders, before and after, of each forwarded key whose rows the change edits. LostClaims has those that it removes.
	Claims, LostClaims []Claim
	// Suppressions has the records whose suppressed generations change.
	Suppressions []RowID
	// Superseded has the versions that both a collected and a retained record of a history can name.
	Superseded []SupersededVersion
}

// Claim is a present key, and the birth key of a row that has it.
type Claim struct {
	RowID
	BirthKey string
}

// SupersededVersion is a version of the record with a birth key.
type SupersededVersion struct {
	RowID
	commit.Reference
}

func (e *SideEffects) update(change func()) {
	if e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		change()
	}
}

func (e *SideEffects) addClaims(table commit.TableID, key []byte, before, after []merge.RowID) {
	e.update(func() {
		row := RowID{table, string(key)}
		for _, holder := range slices.Compact(slices.Concat(before, after)) {
			if len(e.Claims) < MaxListedClaimCount {
				e.Claims = append(e.Claims, Claim{row, holder.Key})
			}
			if holder.Key != row.Key && !slices.Contains(after, holder) {
				e.LostClaims = append(e.LostClaims, Claim{row, holder.Key})
			}
		}
	})
}

func (e *SideEffects) addSuppression(table commit.TableID, key []byte) {
	e.update(func() { e.Suppressions = append(e.Suppressions, RowID{table, string(key)}) })
}

func (e *SideEffects) addSuperseded(table commit.TableID, key []byte, references []commit.Reference) {
	for _, reference := range references {
		e.update(func() { e.Superseded = append(e.Superseded, SupersededVersion{RowID{table, string(key)}, reference}) })
	}
}

// AddUndone adds the reversal of a small change with the effects undone.
func (e *SideEffects) AddUndone(undone *SideEffects) {
	e.update(func() {
		e.Claims, e.LostClaims = append(e.Claims, undone.Claims...), append(e.LostClaims, undone.Claims...)
		e.Suppressions = append(e.Suppressions, undone.Suppressions...)
	})
}
