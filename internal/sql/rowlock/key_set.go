package rowlock

import (
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxIntervalCount bounds an intervalSet, and so the bytes that one insertion moves.
	maxIntervalCount = 1024
	// maxHashCount bounds the hashes of a keySet to about 9 MB.
	maxHashCount = 400_000
)

// interval holds the keys from lower up to, but excluding, upper.
type interval struct{ lower, upper string }

// intervalSet is a sorted list of disjoint intervals.
type intervalSet []interval

func (s intervalSet) findFirstEndingAfter(key string) (index int) {
	return sort.Search(len(s), func(index int) bool { return s[index].upper > key })
}

func (s intervalSet) overlaps(keys interval) bool {
	index := s.findFirstEndingAfter(keys.lower)
	return index < len(s) && s[index].lower < keys.upper
}

func (s intervalSet) contains(keys interval) bool {
	index := s.findFirstEndingAfter(keys.lower)
	return index < len(s) && s[index].lower <= keys.lower && keys.upper <= s[index].upper
}

func (s intervalSet) addInterval(keys interval) intervalSet {
	start := sort.Search(len(s), func(index int) bool { return s[index].upper >= keys.lower })
	end := start
	for ; end < len(s) && s[end].lower <= keys.upper; end++ {
		keys = interval{min(keys.lower, s[end].lower), max(keys.upper, s[end].upper)}
	}
	return slices.Replace(s, start, end, keys)
}

// limitLength halves a set of maxIntervalCount intervals, by adding every other gap to it.
func (s intervalSet) limitLength() intervalSet {
	if len(s) < maxIntervalCount {
		return s
	}
	for index := range maxIntervalCount / 2 {
		s[index] = interval{s[2*index].lower, s[2*index+1].upper}
	}
	return s[:maxIntervalCount/2]
}

// keySet is a superset of what one owner has locked in one space and mode. It is exact up to maxIntervalCount requests.
type keySet struct {
	ranges, keys intervalSet
	// hashes has the locked keys while keys also covers gaps, until there are maxHashCount.
	hashes     map[uint64]struct{}
	coversGaps bool
}

func (s *keySet) overlaps(request *Request) bool {
	if s.ranges.overlaps(request.keys) {
		return true
	} else if request.kind == kindEntry || !s.keys.overlaps(request.keys) {
		return false
	} else if request.kind == kindRange || s.hashes == nil {
		return true
	}
	_, isLocked := s.hashes[xxhash.Sum64String(request.keys.lower)]
	return isLocked
}

// covers reports whether the set has all keys of request.
func (s *keySet) covers(request *Request) bool {
	return s.ranges.contains(request.keys) || request.kind != kindRange && s.keys.contains(request.keys) && s.overlaps(request)
}

func (s *keySet) addRequest(request *Request) {
	if request.kind == kindRange {
		s.ranges = s.ranges.addInterval(request.keys).limitLength()
		return
	} else if s.ranges.contains(request.keys) {
		return
	}
	s.keys = s.keys.addInterval(request.keys)
	switch {
	case len(s.keys) == maxIntervalCount && !s.coversGaps:
		s.coversGaps, s.hashes = true, make(map[uint64]struct{}, maxIntervalCount)
		for _, key := range s.keys {
			s.hashes[xxhash.Sum64String(key.lower)] = struct{}{}
		}
	case len(s.hashes) == maxHashCount:
		s.hashes = nil
	case s.hashes != nil && request.kind == kindKey:
		s.hashes[xxhash.Sum64String(request.keys.lower)] = struct{}{}
	}
	s.keys = s.keys.limitLength()
}
