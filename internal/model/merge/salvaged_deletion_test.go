package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
)

func TestOriginalOfSalvagedDeletionHidesNoLaterRow(t *testing.T) {
	server, site := newReplicas(t)
	repaired, editor := site.clone(3), site.clone(4)
	original := site.write("delete")
	write := original.operation.Writes[0]
	write.Value, write.Origin = Version{Value: write.Value}.WithRange(0, 1).Value, original.Dot
	repaired.commitOperation(commit.KindWrite, commit.Operation{Supersedes: original.operation.Supersedes, Writes: []commit.Write{write}})
	repaired.write("name=Bob")
	server.pull(site)
	requireMerged("name=Bob", server, repaired)

	for range 2 * maxClosedMarkerCount {
		server.writeAll([]string{"delete", "name=Cy"})
	}
	requireMerged("name=Cy", server, repaired)

	editor.write("phone=222")
	server.pull(editor)
	require.Equal(t, "name=Cy !delete", server.describe())
	server.commitDraft(commit.KindResolution, func(draft *Draft) {
		draft.SelectRow(0)
		draft.KeepDeletion()
	})
	requireMerged("name=Cy", server, repaired)
}
