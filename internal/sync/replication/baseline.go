package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
)

// maxBaselineCount is the length of Link.ListBaselines.
const maxBaselineCount = 2

// Baseline is tips, ordered by epoch, that two members can both remember from their last link. A Summary is encoded against one.
type Baseline []Tip

// ListBaselines returns the LinkOptions.Baselines of the next link to the member. The link is compared.
//
// The first is this node's tips that the peer holds, which equals the peer's if no announcement was on its way. The second is the Summary
// of the side that accepted the link, which is older and always equal.
func (l *Link) ListBaselines() []Baseline {
	if l.scopeExchange.isActive() {
		return nil
	}
	common := slices.DeleteFunc(listTips(cmp.Or(l.finalPaths, l.machine.localPaths)), func(tip Tip) bool { return !l.peerSet.common.Covers(tip.Dot) })
	return []Baseline{common, l.comparison.acceptorTips}
}

func listTips(paths *causal.Paths) []Tip {
	tips := make([]Tip, 0, paths.CountPaths())
	for path := range paths.IterateTips() {
		tips = append(tips, getTip(path.Last.EpochRecord))
	}
	return tips
}

func compareTips(left, right Tip) int { return cmp.Compare(left.Epoch, right.Epoch) }

func (b Baseline) getDigest() uint64 {
	digest, encoder := xxhash.New(), coder{}
	for index := range b {
		encoder.output = encoder.output[:0]
		encoder.codeTip(&b[index])
		_, _ = digest.Write(encoder.output) // cannot fail
	}
	return digest.Sum64()
}

// encodeSummary returns the Summary of tips against the baseline that has number.
func (b Baseline) encodeSummary(number uint64, tips []Tip) *Summary {
	summary, keptCount := &Summary{Baseline: number}, uint64(0)
	for len(b) > 0 || len(tips) > 0 {
		switch {
		case len(b) == 0 || len(tips) > 0 && tips[0].Epoch < b[0].Epoch:
			summary.Tips, tips = append(summary.Tips, tips[0]), tips[1:]
		case len(tips) > 0 && tips[0] == b[0]:
			b, tips, keptCount = b[1:], tips[1:], keptCount+1
		default:
			summary.Removed, b, keptCount = append(summary.Removed, keptCount), b[1:], 0
		}
	}
	return summary
}

// decodeTips is the inverse of encodeSummary.
func (s *Summary) decodeTips(baselines []Baseline) (tips []Tip, _ error) {
	var remaining Baseline
	if s.Baseline > uint64(len(baselines)) {
		return nil, fmt.Errorf("%w: a summary names baseline %d of %d", ErrProtocol, s.Baseline, len(baselines))
	} else if s.Baseline > 0 {
		remaining = baselines[s.Baseline-1]
	}
	tips, added := make([]Tip, 0, len(remaining)+len(s.Tips)), slices.SortedFunc(slices.Values(s.Tips), compareTips)
	mergeTips := func(kept []Tip) {
		for _, tip := range kept {
			for len(added) > 0 && added[0].Epoch < tip.Epoch {
				tips, added = append(tips, added[0]), added[1:]
			}
			tips = append(tips, tip)
		}
	}
	for _, keptCount := range s.Removed {
		if keptCount >= uint64(len(remaining)) {
			return nil, fmt.Errorf("%w: a summary removes an entry after the end of its baseline", ErrProtocol)
		}
		mergeTips(remaining[:keptCount])
		remaining = remaining[keptCount+1:]
	}
	mergeTips(remaining)
	tips = append(tips, added...)
	return tips, checkEpochCount(len(tips))
}

// EncodeBaselines encodes a result of Link.ListBaselines, each as a Summary against the one before.
func EncodeBaselines(baselines []Baseline) (encoded []byte) {
	var previous Baseline
	for index, baseline := range baselines {
		encoded, previous = wire.AppendBytes(encoded, AppendMessage(nil, previous.encodeSummary(uint64(index), baseline))), baseline
	}
	return encoded
}

// DecodeBaselines returns the readable baselines in a result of EncodeBaselines. Without them a link only sends more.
func DecodeBaselines(encoded []byte) (baselines []Baseline) {
	for reader := wire.NewReader(encoded); len(reader.Remaining()) > 0 && len(baselines) < maxBaselineCount; {
		message, _ := DecodeMessage(reader.ReadBytes())
		if summary, isSummary := message.(*Summary); isSummary {
			if tips, err := summary.decodeTips(baselines); err == nil {
				baselines = append(baselines, tips)
			}
		}
	}
	return baselines
}
