package intent

import "slices"

// Policy says which of two concurrent SQL writes of a cell can hide the other without a conflict.
type Policy string

// The policies. The zero value stands for a column whose concurrent writes are a conflict.
const (
	PolicyLatest Policy = "latest"
	PolicyMax    Policy = "max"
)

// findFirstWrite returns the index of the fact with which a transaction wrote written, or -1. The order of facts is that of their clocks.
func (o *Oracle) findFirstWrite(written Value) int {
	return slices.IndexFunc(o.facts, func(known *fact) bool {
		return known.kind == factValue && known.Value == written && known.author.isWrite
	})
}

// isSettled reports whether the policy of its column prefers another SQL write of its cell to that of written, and the node holds that write
// and has not undone it.
func (o *Oracle) isSettled(written Value, shown *Observation, knows Knowledge) bool {
	policy, ownIndex := o.Policies[written.Column], o.findFirstWrite(written)
	if policy == "" || ownIndex < 0 {
		return false
	}
	own := o.facts[ownIndex]
	for index, other := range o.facts {
		if other.kind != factValue || other.Column != own.Column || o.getRow(other.Tag) != o.getRow(own.Tag) || index != o.findFirstWrite(other.Value) ||
			index == ownIndex || !knows(other.author) || !shown.ShowsValue(other.Value) && !shown.HoldsValue(other.Value) && other.author.isUndone(knows) {
			continue
		}
		isConcurrent := !own.author.hasSeen(other.author)
		if policy == PolicyLatest && (index > ownIndex || own.author.IsOnBranch && !other.author.IsOnBranch && isConcurrent) ||
			policy == PolicyMax && (other.Number > own.Number && isConcurrent || other.author.hasSeen(own.author)) {
			return true
		}
	}
	return false
}

// isOnlyOutranked reports whether the request has left the write of written in effect, and its policy prefers another.
func (s Step) isOnlyOutranked(written Value) bool {
	return s.isSettled(written, s.After, s.Knows) && !s.isReplaced(written)
}

// replaceSettledFacts ends each value that a policy had hidden behind one which the request replaces. The request's author holds both.
func (s Step) replaceSettledFacts() {
	if s.Request.isRevert {
		return
	}
	s.replaceFacts(func(known *fact) bool {
		isContested := slices.ContainsFunc(s.Before.Conflicts, func(open Conflict) bool { return open.Kind == "update" && slices.Contains(open.Values, known.Value) })
		return known.kind == factValue && !isContested && !s.Before.ShowsValue(known.Value) && s.isSettled(known.Value, s.Before, s.Knows) &&
			!slices.ContainsFunc(s.After.Cells, func(cell Cell) bool {
				return cell.Column == known.Column && s.getRow(cell.Tag) == s.getRow(known.Tag) && s.Before.ShowsValue(cell.Value)
			})
	})
}

// isRevertedUnderPolicy reports whether written is in a column with a policy, and the node has undone its write. No later revert must show it again.
func (s Step) isRevertedUnderPolicy(written Value) bool {
	index := s.findFirstWrite(written)
	return s.Policies[written.Column] != "" && index >= 0 && s.facts[index].author.isUndone(s.Knows)
}

func (r *Request) isUndone(knows Knowledge) bool {
	return slices.ContainsFunc(r.revertedBy, func(revert *Request) bool { return knows(revert) && !revert.isUndone(knows) })
}

// knewBefore is the node's knowledge without the request.
func (s Step) knewBefore(request *Request) bool { return request != s.Request && s.Knows(request) }
