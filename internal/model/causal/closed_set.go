package causal

import "slices"

// The methods in this file need sets that are causally closed and within the graph: those of its Select methods, and of
// AddWithPredecessors for commits that it has.

// ListCommonTips returns a vector of the commits in both sets.
func (s *CommitSet) ListCommonTips(other *CommitSet) Vector {
	vector := make(Vector, 0, len(s.positions))
	for _, id := range s.graph.GetPaths().getEpochOrder() { // which mostly leaves nothing to sort
		vector = s.appendCommit(vector, id, min(s.getPosition(id), other.getPosition(id)))
	}
	slices.SortFunc(vector, Dot.Compare)
	return vector
}

// ListMissingTips returns the last commit of s on each path where other lacks it.
func (s *CommitSet) ListMissingTips(other *CommitSet) (tips []Dot) {
	for id, position := range s.positions {
		if position > other.getPosition(PathID(id)) {
			tips = s.appendCommit(tips, PathID(id), position)
		}
	}
	return tips
}

func (s *CommitSet) appendCommit(dots []Dot, id PathID, position uint64) []Dot {
	if position > 0 {
		if dot := s.graph.findCommit(id, position); !dot.IsZero() {
			return append(dots, dot)
		}
	}
	return dots
}

// SummarizeMissing returns the last commit of each epoch of s that other lacks. Except for the epochs of completeNode, it omits
// those before a path's last expired commit, since only a state sync can deliver that. expired has each such commit that follows an omitted epoch.
func (s *CommitSet) SummarizeMissing(other *CommitSet, completeNode string) (missing Coverage, expired []Dot) {
	missing = Coverage{}
	paths := s.graph.GetPaths()
	for index, high := range s.positions {
		id := PathID(index)
		low, path := other.getPosition(id), paths.Get(id)
		if low >= high {
			continue
		}
		// If the expired commit is after high, the caller asks for the predecessors of an epoch that has or precedes it.
		if position := min(path.LastExpired, high); position > low && path.Last.Node != completeNode {
			if last := s.graph.findCommit(id, position); !last.IsZero() && last.Sequence < position-low {
				expired, low = append(expired, last), position-1
			}
		}
		s.graph.scanPath(id, low, high, func(commits PathRange) { missing.Add(Dot{commits.Epoch, commits.Last}) })
	}
	return missing, expired
}
