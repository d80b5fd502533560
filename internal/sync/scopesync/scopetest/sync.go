package scopetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/snapshot"
)

// NewRequest returns the request of a scoped node, after a round trip through its encoding.
func (n *Node) NewRequest() scopesync.Request {
	request, err := scopesync.NewRequest(n.Store)
	require.NoError(n.t, err)
	request, err = scopesync.DecodeRequest(request.Encode())
	require.NoError(n.t, err)
	return request
}

// Export returns the download of the scope that the node has assigned to the request's member.
func (n *Node) Export(request scopesync.Request) ([]byte, error) {
	definitions, err := n.GetScopeDefinitions()
	require.NoError(n.t, err)
	name := definitions.Assignments[request.Member]
	download, err := n.Exporter.Export(context.Background(), name, request, func(view *store.View) (settings []snapshot.Setting, err error) {
		err = view.ScanSettings(commit.GetImmutablePrefix(changeCategory), func(key string, version store.SettingVersion) {
			if n.decodeChange(version.Value).IsVisibleTo(name) {
				settings = append(settings, snapshot.Setting{Dot: version.Dot, Clock: version.Clock, Setting: commit.Setting{Key: key, Value: version.Value}})
			}
		})
		return settings, err
	})
	if err != nil {
		return nil, err
	}
	defer download.Close()
	var encoded bytes.Buffer
	err = download.GetContent().Write(context.Background(), &encoded)
	return encoded.Bytes(), err
}

// Install installs a result of Export.
func (n *Node) Install(download []byte) (scopesync.InstallResult, error) {
	definitions, err := n.GetScopeDefinitions()
	require.NoError(n.t, err)
	return scopesync.Install(context.Background(), n.Store, bytes.NewReader(download), scopesync.InstallOptions{Definitions: definitions})
}

// Download installs a download from source, and returns its size.
func (n *Node) Download(source *Node) (result scopesync.InstallResult, byteCount int) {
	n.t.Helper()
	download, err := source.Export(n.NewRequest())
	require.NoError(n.t, err)
	result, err = n.Install(download)
	require.NoError(n.t, err)
	return result, len(download)
}

// Upload gives target the tail of a scoped node.
func (n *Node) Upload(target *Node) error {
	view := n.AcquireView()
	defer view.Release()
	var batches []commit.Batch
	require.NoError(n.t, view.ReadSegments(view.ListTail(), func(segment *commit.Segment) error {
		batches = append(batches, commit.Batch{Segment: segment})
		return nil
	}))
	_, err := target.Apply(context.Background(), batches)
	return err
}

// Sync uploads to server, downloads, and then calls RequireScopeOf.
func (n *Node) Sync(server *Node) scopesync.InstallResult {
	n.t.Helper()
	require.NoError(n.t, n.Upload(server))
	result, _ := n.Download(server)
	n.RequireScopeOf(server)
	return result
}

// RequireScopeOf is RequireScope for two nodes of this package.
func (n *Node) RequireScopeOf(server *Node) {
	n.t.Helper()
	RequireScope(n.t, n.Node, server.Node, server)
}

// DescribeStoredRecords is the function of that name for the node.
func (n *Node) DescribeStoredRecords() []string { return DescribeStoredRecords(n.t, n.Store) }

// RequireScope requires that laptop verifies, has the commit set of server, and stores exactly what a scan of that selects.
func RequireScope(t testing.TB, laptop, server *storetest.Node, authority scope.Authority) {
	t.Helper()
	ctx, digest := context.Background(), laptop.GetDigest()
	own := laptop.AcquireView()
	defer own.Release()
	view, definitions, err := scoping.AcquireDefinitions(server.Store, authority.GetScopeDefinitions)
	require.NoError(t, err)
	defer view.Release()
	membership, err := scoping.NewMembership(view, definitions, own.GetScope().Name)
	require.NoError(t, err)
	require.Equal(t, []any{view.GetCommitCount(), view.GetCommitSet(), view.GetHeads()}, []any{own.GetCommitCount(), digest.CommitSet, digest.Heads})
	if err := membership.VerifyIndex(); err != nil && !errors.Is(err, scoping.ErrOutdatedIndex) {
		require.NoError(t, err, "the server has:\n%s", strings.Join(DescribeStoredRecords(t, server.Store), "\n"))
	}

	selector := membership.NewSelector()
	requireSameLines := func(expected, actual []string) {
		if !slices.Equal(expected, actual) {
			require.Equal(t, expected, actual, "the server has:\n%s\nthe scoped node has:\n%s",
				strings.Join(DescribeStoredRecords(t, server.Store), "\n"), strings.Join(DescribeStoredRecords(t, laptop.Store), "\n"))
		}
	}
	requireSameLines(describeRecords(t, view, func(table commit.TableID, key, stored []byte) (*merge.Record, error) {
		selection, err := selector.SelectRecord(table, key, stored)
		return selection.Record, err
	}), DescribeStoredRecords(t, laptop.Store))

	var expected, actual []string
	describe := func(open store.Conflict) string {
		return fmt.Sprintf("%s %s %x/%d subject %x value %x", open.Kind, open.Table.Name, open.RowKey, open.Generation, open.Subject, open.ConstraintValue)
	}
	for _, table := range derive.ListReplicatedTables(view.GetCatalog()) {
		require.NoError(t, membership.ScanConflicts(ctx, table, func(open store.Conflict, _ *merge.Row) { expected = append(expected, describe(open)) }))
	}
	for _, open := range laptop.ListConflicts() {
		actual = append(actual, describe(open))
	}
	slices.Sort(expected)
	slices.Sort(actual)
	requireSameLines(expected, actual)

	tables, tablesErr := membership.DigestTables(ctx)
	conflicts, conflictsErr := membership.DigestConflicts(ctx)
	ownConflicts, ownErr := scoping.DigestConflicts(ctx, own)
	require.NoError(t, errors.Join(tablesErr, conflictsErr, ownErr))
	require.Equal(t, []any{tables, conflicts}, []any{digest.Tables, ownConflicts})
}

// DescribeStoredRecords returns a line for each record of the node, with all its values and verdicts.
func DescribeStoredRecords(t testing.TB, source *store.Store) []string {
	view := source.AcquireView()
	defer view.Release()
	return describeRecords(t, view, func(table commit.TableID, key, stored []byte) (*merge.Record, error) {
		record := new(merge.Record)
		return record, derive.DecodeRow(record, new(view.GetState()), table, key, stored, derive.SelectAllValues)
	})
}

func describeRecords(t testing.TB, view *store.View, selectRecord func(commit.TableID, []byte, []byte) (*merge.Record, error)) (lines []string) {
	for _, table := range derive.ListReplicatedTables(view.GetCatalog()) {
		require.NoError(t, view.GetState().ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, stored []byte) error {
			record, err := selectRecord(table.ID, key, stored)
			if record == nil || len(record.Versions) == 0 {
				return err
			}
			line := fmt.Appendf(nil, "%s %x %v:", table.Name, key, record.Verdicts)
			for _, version := range record.Versions {
				line = fmt.Appendf(line, " %d/%d=%v@%s", version.Column, version.Generation, version.Value, version.Dot.String()[12:])
			}
			lines = append(lines, string(line))
			return err
		}))
	}
	return lines
}
