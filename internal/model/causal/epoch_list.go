package causal

import (
	"iter"

	"meshdb/internal/base/wire"
)

// EpochList encodes consecutive epochs of a path. It has the last commit of each on the path:
//
//	list = (dot, the first HashPrefixBytes of its hash)...
type EpochList []byte

// Append returns the list with one more epoch.
func (l EpochList) Append(last Dot, hash Hash) EpochList {
	return append(AppendDot(l, last), hash[:HashPrefixBytes]...)
}

// cutFirst decodes the first epoch. rest is empty if the list is malformed.
func (l EpochList) cutFirst() (last Dot, hash Hash, rest EpochList) {
	reader := wire.NewReader(l)
	last = ReadDot(&reader)
	copy(hash[:], reader.ReadFixed(HashPrefixBytes))
	return last, hash, reader.Remaining()
}

// Iterate yields the last commit of each epoch, and its abbreviated hash.
func (l EpochList) Iterate() iter.Seq2[Dot, Hash] {
	return func(yield func(Dot, Hash) bool) {
		for remaining := l; len(remaining) > 0; {
			last, hash, rest := remaining.cutFirst()
			if remaining = rest; !yield(last, hash) {
				return
			}
		}
	}
}

// PathBlock is epochs of a path before its last, through position End. It never changes.
type PathBlock struct {
	End    uint64
	Epochs EpochList
}

// Run is wholly pruned epochs of one node. The first continues Continues, and each other the last commit of the one before.
type Run struct {
	Node      string
	Continues Dot
	Epochs    EpochList
	// HashSuffixes is empty, or has the next HashSuffixBytes of each epoch's hash. Those are zeros if the sender lacks them.
	HashSuffixes []byte
}

// HashSuffixBytes is the size of an element of Run.HashSuffixes.
const HashSuffixBytes = RunHashBytes - HashPrefixBytes

// CutFirst returns the record of the run's first epoch, and the rest of the run.
func (r Run) CutFirst() (EpochRecord, Run) {
	last, hash, rest := r.Epochs.cutFirst()
	suffixBytes := copy(hash[HashPrefixBytes:RunHashBytes], r.HashSuffixes)
	record := EpochRecord{Epoch: last.Epoch, Node: r.Node, Continues: r.Continues, Last: last.Sequence, Hash: hash, Pruned: last.Sequence}
	return record, Run{r.Node, last, rest, r.HashSuffixes[suffixBytes:]}
}
