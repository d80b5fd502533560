package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/value"
)

// Under the policy sum, an update leaves the column's register, the base, as it is, and writes its difference to the column's term register.
// A term names itself in its value, so any number of copies count once. sum_cell.go reads a cell, sum_write.go has the steps of SQL and of
// resolutions, and sum_planner.go those of reverts and merges.

// termKind is the first byte of a term. The numbers are part of the disk and wire formats.
type termKind uint8

const (
	// termUpdate holds the updates of one epoch. The terms that one node writes in turn form a chain, which numbers its updates from 1.
	termUpdate termKind = iota
	// termRevert cancels updates while its revision is odd.
	termRevert
	// termAcceptance closes the conflict of the doubt whose fingerprint is its id.
	termAcceptance
)

// maxChainLength is the number of terms that a writer leaves in its chain. A fork that is older than these is a conflict.
const maxChainLength = 8

type term struct {
	version   *Version // nil in a new term
	kind      termKind
	id, chain uint64
	// amount is the sum of the differences of the chain's updates after start and through end.
	start, end uint64
	amount     value.Amount
	// previous is the term of the update start, and prefix is the chain's sum through that update. In a termRevert, id is the term of the update end,
	// and previous is zero if that has all of the updates.
	previous uint64
	prefix   value.Amount
	revision uint64
	// group is the result of computeGroup for the commit whose updates a termRevert cancels.
	group uint64
	termChange
}

// termChange is what the commit that first wrote a term on a node did to the cell.
type termChange struct {
	// updateCount is the number of last updates that the commit added, cancelled or put back. It is zero if the commit changed nothing.
	updateCount uint64
	difference  value.Amount
	// result is the cell's total for the author afterwards.
	result value.Amount
}

// encode returns a TagBytes value, whose numbers are varints and whose amounts are values:
//
//	kind (1 byte), id (8 bytes), start, [chain (8 bytes), previous (8 bytes), prefix], end - start, amount, revision, update count, difference, result, group
//
// The bracketed fields are absent from a termUpdate whose start is zero. Only a termRevert has a group.
func (t *term) encode() value.Value {
	buffer := binary.AppendUvarint(binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), byte(t.kind)), t.id), t.start)
	if t.start > 0 || t.kind != termUpdate {
		buffer = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, t.chain), t.previous), t.prefix.Encode()...)
	}
	buffer = append(binary.AppendUvarint(buffer, t.end-t.start), t.amount.Encode()...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, t.revision), t.updateCount)
	buffer = append(append(buffer, t.difference.Encode()...), t.result.Encode()...)
	if t.kind == termRevert {
		buffer = binary.AppendUvarint(buffer, t.group)
	}
	return value.FromBytes(buffer)
}

// decode returns false for a malformed term, which counts for nothing.
func (t *term) decode(version *Version) bool {
	if version.Value == nil || version.Value[0] != value.TagBytes {
		return false
	}
	reader := wire.NewReader(version.Value.GetPayload())
	*t = term{version: version, kind: termKind(reader.ReadUint8()), id: reader.ReadUint64(), start: reader.ReadUvarint()}
	if t.chain = t.id; t.start > 0 || t.kind != termUpdate {
		t.chain, t.previous, t.prefix = reader.ReadUint64(), reader.ReadUint64(), readAmount(&reader)
	}
	t.end, t.amount, t.revision = t.start+reader.ReadUvarint(), readAmount(&reader), reader.ReadUvarint()
	t.termChange = termChange{reader.ReadUvarint(), readAmount(&reader), readAmount(&reader)}
	if t.kind == termRevert {
		t.group = reader.ReadUvarint()
	}
	return reader.Err() == nil && t.kind <= termAcceptance
}

func readAmount(reader *wire.Reader) value.Amount {
	if encoded := value.Read(reader); encoded != nil {
		if amount, isNumber := encoded.ToAmount(); isNumber {
			return amount
		}
	}
	reader.Fail()
	return value.Amount{}
}

// compareTermIdentities returns zero for two states of one term.
func compareTermIdentities(left, right *term) int {
	if order := cmp.Or(cmp.Compare(left.kind, right.kind), cmp.Compare(left.chain, right.chain)); order != 0 {
		return order
	} else if order := cmp.Or(cmp.Compare(left.start, right.start), cmp.Compare(left.id, right.id)); order != 0 || left.kind != termRevert {
		return order
	}
	return cmp.Or(cmp.Compare(right.end, left.end), cmp.Compare(left.group, right.group))
}

func compareTermStates(left, right *term) int {
	return cmp.Or(cmp.Compare(left.revision, right.revision), cmp.Compare(left.end, right.end))
}

// termList holds the latest state of each term, in the order of compareTermIdentities.
type termList []*term

// decodeTerms returns a list that aliases versions.
func decodeTerms(versions []Version) termList {
	decoded, terms := make([]term, len(versions)), make(termList, 0, len(versions))
	for index := range versions {
		if decoded[index].decode(&versions[index]) {
			terms = append(terms, &decoded[index])
		}
	}
	slices.SortFunc(terms, func(left, right *term) int {
		if order := compareTermIdentities(left, right); order != 0 {
			return order
		}
		return cmp.Or(compareTermStates(right, left), compareRanks(left.version, right.version))
	})
	return slices.CompactFunc(terms, func(left, right *term) bool { return compareTermIdentities(left, right) == 0 })
}

// findState returns the state that the list has of t, or nil.
func (l termList) findState(t *term) *term {
	if index, isFound := slices.BinarySearchFunc(l, t, compareTermIdentities); isFound {
		return l[index]
	}
	return nil
}

// includesTerm reports whether the list has t, or a later state of it.
func (l termList) includesTerm(t *term) bool {
	held := l.findState(t)
	return held != nil && compareTermStates(held, t) >= 0
}

func (l termList) includesVersion(version *Version) bool {
	var decoded term
	return decoded.decode(version) && l.includesTerm(&decoded)
}

// mayHaveFolded reports whether t can be part of a prefix whose terms the list lacks.
func (l termList) mayHaveFolded(t *term) bool {
	chain := l.selectChain(t)
	return t.kind == termUpdate && len(chain) > 0 && chain[0].start >= t.end
}

// selectChain returns the terms with the kind and the chain of t.
func (l termList) selectChain(t *term) (chain termList) {
	index, _ := slices.BinarySearchFunc(l, &term{kind: t.kind, chain: t.chain}, compareTermIdentities)
	if index < len(l) && l[index].kind == t.kind && l[index].chain == t.chain {
		chain, _ = l[index:].cutChain()
	}
	return chain
}

// cutChain divides the list after its first terms of one kind and chain.
func (l termList) cutChain() (chain, rest termList) {
	length := 1
	for length < len(l) && l[length].kind == l[0].kind && l[length].chain == l[0].chain {
		length++
	}
	return l[:length], l[length:]
}

// findPrevious returns the term of a chain that precedes t, or nil.
func (l termList) findPrevious(t *term) *term {
	for _, other := range l {
		if other.id == t.previous && other.start < t.start {
			return other
		}
	}
	return nil
}
