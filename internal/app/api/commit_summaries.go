package api

import (
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// CommitSummaries is the response of GET /commit-summaries.
type CommitSummaries struct {
	Summaries map[causal.Dot][]history.OperationCounts `json:"summaries"`
}

// summarizeCommits is separate from listCommits because it decodes the commits' bodies, which can be large.
func (s *Server) summarizeCommits(c *call) (CommitSummaries, error) {
	query := c.readParameters()
	return readView(s, query, func(view *store.View) (CommitSummaries, error) {
		summaries, err := history.SummarizeCommits(c.getContext(), view, strings.Split(query.getText("commits"), ","))
		return CommitSummaries{summaries}, err
	})
}
