package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
)

// An insert of format 2 repeats a pending version in its own generation, which is later than that of the moved row.
func TestPendingRepeatOfWriteSuppressesNoRow(t *testing.T) {
	move := Version{Priority: commit.Direct, Value: joinPresence(moveRecord(nil).addMove(0, []byte{2}), true, nil)}
	repeat := Version{
		Priority: commit.Pending, Value: joinPresence(nil, false, nil),
		Annotation: commit.Annotation{Generation: 1, Origin: causal.Dot{Epoch: 1}},
	}
	repeat.Kind = commit.KindWrite
	require.False(t, repeat.removesMovedRow(&move))
	repeat.Kind = commit.KindRevert
	require.True(t, repeat.removesMovedRow(&move), "a revert repeats an effective replacement")
}
