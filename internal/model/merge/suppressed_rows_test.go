package merge

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
)

// The search from another record reads these marks, so a change that did not repeat it would make nodes diverge.
func TestEveryMoveMarkMayAffectSuppression(t *testing.T) {
	for subject := uint32(math.MaxUint32); subject >= greatestSubject; subject-- {
		mark, deletion := commit.Mark{Subject: subject}, Version{Priority: commit.Direct, Value: presenceDeleted}
		deletion.Kind, deletion.Marks = commit.KindWrite, commit.NewMarks([]commit.Mark{mark})
		record := Record{Versions: []Version{deletion}}
		require.Equal(t, legacymove.IsMoveMark(mark), record.MayAffectSuppression(&schema.Table{}), "subject %d", subject)
	}
}
