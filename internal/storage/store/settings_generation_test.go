package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestAuthorSettingsHaveTheirOwnGeneration(t *testing.T) {
	writer, receiver := storetest.NewNode(t, "writer"), storetest.NewNode(t, "receiver")
	mergeSetting := func(key string) [2]uint64 {
		require.NoError(t, writer.CommitSettings(store.CommitOptions{Settings: []commit.Setting{{Key: key, Value: []byte("north")}}}))
		receiver.Pull(writer)
		view := receiver.AcquireView()
		defer view.Release()
		return [2]uint64{view.GetSettingsGeneration(), view.GetAuthorGeneration()}
	}
	require.Equal(t, [2]uint64{0, 1}, mergeSetting(store.ScopeAuthorPrefix+"laptop/1"))
	require.Equal(t, [2]uint64{1, 1}, mergeSetting("other"))
}
