package repair

import (
	"context"
	"regexp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// salvagedMessagePattern matches the end of the message of a rewritten commit.
var salvagedMessagePattern = regexp.MustCompile(`\(salvaged from commit ([0-9a-f]+-[0-9]+)\)$`)

// loadNodeHistory returns the history of the node's repairs. A repair of format 2 kept none, so if that does not account for
// a missing commit of Base, it adds the rewritten commits that the node's log names, and the other missing commits of their epochs.
func (b *Branch) loadNodeHistory(ctx context.Context) (Report, error) {
	history, err := loadHistory(b.Node)
	graph := b.Node.GetGraph()
	missingHeads := slices.DeleteFunc(slices.Clone(b.Base), func(head causal.Dot) bool { return graph.Covers(head) || history.isReplaced(head) })
	if err != nil || len(missingHeads) == 0 {
		return history, err
	}
	view := b.Node.AcquireView()
	defer view.Release()
	var ownRanges []causal.Range
	for _, record := range graph.ListRecords() {
		if record.Node == b.Node.GetOptions().Node && record.Pruned < record.Last && len(b.Node.GetGaps()) == 0 {
			ownRanges = append(ownRanges, causal.Range{Epoch: record.Epoch, First: record.Pruned + 1, Last: record.Last})
		}
	}
	var rewritten []RewrittenCommit
	err = view.ScanHeaders(ctx, ownRanges, func(header *commit.Header) {
		if match := salvagedMessagePattern.FindStringSubmatch(header.Message); match != nil {
			if original, err := causal.ParseDot(match[1]); err == nil && !graph.Covers(original) && !history.isReplaced(original) {
				rewritten = append(rewritten, RewrittenCommit{Original: original, Commit: header.Dot})
			}
		}
	})
	lastReplaced := causal.Coverage{}
	for _, salvaged := range rewritten {
		lastReplaced.Add(salvaged.Original)
	}
	for _, head := range missingHeads {
		if lastReplaced.GetLast(head.Epoch) > 0 {
			lastReplaced.Add(head)
		}
	}
	for _, last := range lastReplaced.ListTips() {
		held, _ := graph.GetRecord(last.Epoch)
		history.Lost = appendRange(history.Lost, last.Epoch, held.Last+1, last.Sequence)
	}
	history.Rewritten = append(rewritten, history.Rewritten...)
	return history, err
}
