package commit

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A name can match several rows, such as one that only the receiver has. Checksums decide
// between such candidates without a round trip. The names of a chunk are assigned to groups in rotation, and a group's
// checksum is the XOR of the hashes of its UUIDs. Choosing another candidate changes that by a known vector, so the
// right choices are the solution of a linear system over GF(2).

const (
	// namesPerChecksum costs half a bit for each name.
	namesPerChecksum = 128
	// maxAlternativeCount bounds a group's candidates beyond one for each name. A group that has as many has a second
	// solution with probability 2^-16, which the hash chains then refuse.
	maxAlternativeCount = 48
	// MaxCandidateCount is the number of candidates above which a name cannot be resolved.
	MaxCandidateCount = maxAlternativeCount + 1
)

// ErrUnresolvedName reports an abbreviated segment whose names do not determine rows of this node.
var ErrUnresolvedName = errors.New("a key prefix does not determine a row")

// hashUUID covers the position of the name, so that two equal names cannot exchange their rows.
func hashUUID(uuid UUID, position int) uint64 {
	var input [len(uuid) + 8]byte
	binary.BigEndian.PutUint64(input[copy(input[:], uuid[:]):], uint64(position))
	return xxhash.Sum64(input[:])
}

func countChecksums(lists []NameList) int {
	nameCount := 0
	for _, list := range lists {
		nameCount += len(list.Names)
	}
	return (nameCount + namesPerChecksum - 1) / namesPerChecksum
}

func computeChecksums(lists []NameList) []uint64 {
	checksums, position := make([]uint64, countChecksums(lists)), 0
	for _, list := range lists {
		for _, uuid := range list.uuids {
			checksums[position%len(checksums)] ^= hashUUID(uuid, position)
			position++
		}
	}
	return checksums
}

// alternative is a candidate that can replace the one in chosen.
type alternative struct {
	chosen    *UUID
	candidate UUID
	position  int
}

// resolveNames sets the UUIDs of lists to the candidates that give checksums.
func resolveNames(lists []NameList, checksums []uint64, listCandidates CandidateLister) error {
	groups, position := make([][]alternative, len(checksums)), 0
	for listIndex := range lists {
		list := &lists[listIndex]
		list.uuids = make([]UUID, len(list.Names))
		for index, name := range list.Names {
			candidates, group := listCandidates(list.Table, name), &groups[position%len(groups)]
			if len(candidates) == 0 || len(*group)+len(candidates) > MaxCandidateCount {
				return fmt.Errorf("%w: it matches %d rows of table %016x", ErrUnresolvedName, len(candidates), uint64(list.Table))
			}
			list.uuids[index] = candidates[0]
			for _, candidate := range candidates[1:] {
				*group = append(*group, alternative{&list.uuids[index], candidate, position})
			}
			position++
		}
	}
	for index, checksum := range computeChecksums(lists) {
		if !applyAlternatives(groups[index], checksum^checksums[index]) {
			return fmt.Errorf("%w: no choice of matching rows has checksum %d", ErrUnresolvedName, index)
		}
	}
	return nil
}

// applyAlternatives applies the subset of alternatives that changes their checksum by difference, or returns false.
func applyAlternatives(alternatives []alternative, difference uint64) bool {
	// A combination is the change that a subset makes. Gaussian elimination keeps one for each leading bit.
	type combination struct{ change, subset uint64 }
	var basis [65]combination
	reduce := func(c combination) combination {
		for pivot := basis[bits.Len64(c.change)]; pivot.change != 0; pivot = basis[bits.Len64(c.change)] {
			c = combination{c.change ^ pivot.change, c.subset ^ pivot.subset}
		}
		return c
	}
	for index, other := range alternatives {
		reduced := reduce(combination{hashUUID(*other.chosen, other.position) ^ hashUUID(other.candidate, other.position), 1 << index})
		basis[bits.Len64(reduced.change)] = reduced
	}
	solution := reduce(combination{change: difference})
	for index, other := range alternatives {
		if solution.subset>>index&1 == 1 {
			*other.chosen = other.candidate
		}
	}
	return solution.change == 0
}
