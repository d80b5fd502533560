package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
)

func TestClusterVersionCountsOnlyWithAnAdministratorsSignature(t *testing.T) {
	founder := NewFounder("founder")
	opened, err := store.Open(store.Options{Directory: t.TempDir(), Node: "founder", VerifyClusterVersion: founder.VerifyClusterVersion})
	require.NoError(t, err)
	defer opened.Close()
	commitAndCheck := func(setting commit.Setting) error {
		require.NoError(t, opened.CommitSettings(store.CommitOptions{Kind: commit.KindMembership, Settings: []commit.Setting{setting}}))
		view := opened.AcquireView()
		defer view.Release()
		return view.RequireClusterVersion(commit.LatestClusterVersion, "the feature")
	}
	require.ErrorIs(t, commitAndCheck(commit.NewImmutableSetting(CategoryClusterVersion, []byte(`{"content": {"version": 6}}`))), store.ErrNeedsFinalization)
	require.ErrorContains(t, commitAndCheck(NewFounder("founder").SignClusterVersion(commit.LatestClusterVersion)), "meshdb upgrade finalize")
	require.NoError(t, commitAndCheck(founder.SignClusterVersion(commit.LatestClusterVersion)))
	require.NoError(t, commitAndCheck(founder.SignClusterVersion(commit.OldestClusterVersion)), "the version never falls")
}
