package store

import "meshdb/internal/model/causal"

// termWriter is the merge.TermWriter of one commit on view.
type termWriter struct {
	view   *View
	termID uint64
	err    error // of GenerateTermID
}

func (w *termWriter) GetLocalEpoch() causal.Epoch { return w.view.Store.GetLocalEpoch() }

// GenerateTermID cannot use the epoch, which a process gets only with its first commit.
func (w *termWriter) GenerateTermID() uint64 {
	if w.termID == 0 && w.err == nil {
		var random causal.Epoch
		random, w.err = w.view.Store.generateEpoch()
		w.termID = uint64(random)
	}
	return w.termID
}

// IsOnOwnPath compares the node's name too, because the path of a branch starts with that of its node.
func (w *termWriter) IsOnOwnPath(dot causal.Dot) bool {
	s := w.view.Store
	record, isKnown := s.graph.GetRecord(dot.Epoch)
	return isKnown && record.Node == s.options.Node && s.graph.Expand(causal.Vector{w.view.summary.lastLocal}).Covers(dot)
}
