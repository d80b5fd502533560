package entropy

// Pair is a number in two parts: one of a few arbitrary prefixes, and a suffix that is near the last one
// with that prefix. A dot is such a pair, and so is a generated ID.
type Pair struct{ Prefix, Suffix uint64 }

// PairSeries is the Series of pairs. A pair is coded as its prefix's 1-based index in a dictionary and the
// difference between suffixes, or as 0 and both parts. The zero value is a new series.
type PairSeries struct {
	lastPairs []Pair         // by prefix index
	indexes   map[uint64]int // by prefix; built on demand, and only by a Writer

	prefixCodes, newPrefixes, newSuffixes, suffixDeltas Series
}

// AddPair extends the dictionary with a pair that the writer and the reader both know.
func (s *PairSeries) AddPair(pair Pair) { s.lastPairs = append(s.lastPairs, pair) }

// WritePair adds pair to series.
func (w *Writer) WritePair(series *PairSeries, pair Pair) {
	if series.indexes == nil {
		series.indexes = make(map[uint64]int, len(series.lastPairs))
		for index, known := range series.lastPairs {
			series.indexes[known.Prefix] = index
		}
	}
	index, found := series.indexes[pair.Prefix]
	if !found {
		w.WriteCount(&series.prefixCodes, 0)
		w.WriteInteger(&series.newPrefixes, int64(pair.Prefix))
		w.WriteInteger(&series.newSuffixes, int64(pair.Suffix))
		series.indexes[pair.Prefix] = len(series.lastPairs)
		series.AddPair(pair)
		return
	}
	w.WriteCount(&series.prefixCodes, index+1)
	w.WriteSigned(&series.suffixDeltas, int64(pair.Suffix-series.lastPairs[index].Suffix))
	series.lastPairs[index] = pair
}

// ReadPair reads the next pair of series.
func (r *Reader) ReadPair(series *PairSeries) Pair {
	code := r.ReadCount(&series.prefixCodes, len(series.lastPairs))
	if code == 0 {
		pair := Pair{uint64(r.ReadInteger(&series.newPrefixes)), uint64(r.ReadInteger(&series.newSuffixes))}
		series.AddPair(pair)
		return pair
	}
	pair := &series.lastPairs[code-1]
	pair.Suffix += uint64(r.ReadSigned(&series.suffixDeltas))
	return *pair
}
