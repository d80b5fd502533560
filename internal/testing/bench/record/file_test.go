package record

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadHistoryJoinsResponsesAndSurvivesTornLine(t *testing.T) {
	directory := t.TempDir()
	recorder, err := Create(directory)
	require.NoError(t, err)
	refused := &Operation{ID: recorder.NewID(), Kind: KindEdit, Start: 1, Column: "phone"}
	unanswered := &Operation{ID: recorder.NewID(), Kind: KindDelete, Start: 2}
	require.NoError(t, recorder.RecordRequest(unanswered))
	require.NoError(t, recorder.RecordRequest(refused))
	recorder.RecordResponse(refused, Failed, errors.New("lost a race"))
	_, err = recorder.file.WriteString(`{"id":"torn","ki`)
	require.NoError(t, err)
	require.NoError(t, recorder.Close())

	operations, err := ReadHistory(directory)
	require.NoError(t, err)
	assert.Equal(t, []*Operation{
		{ID: refused.ID, Kind: KindEdit, Start: 1, End: refused.End, Column: "phone", Outcome: Failed, Error: "lost a race"},
		{ID: unanswered.ID, Kind: KindDelete, Start: 2},
	}, operations)
}
