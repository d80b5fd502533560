package commitlog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
)

func TestRecentCommitsKeepOnlyTheLastEntriesThatFit(t *testing.T) {
	var recent recentCommits
	body := make([]byte, maxRecentEntryBytes)
	for index := range 20 {
		recent.addEntry(fmt.Sprint(index), []commit.Commit{{Body: body[:1<<20]}})
	}
	recent.addEntry("20", []commit.Commit{{Body: body}})
	for index := range 21 {
		found := recent.findCommits(&Entry{Segment: commit.Segment{Headers: fmt.Append(nil, index)}})
		require.Equal(t, index >= 9 && index < 20, found != nil, "entry %d", index)
	}
}
