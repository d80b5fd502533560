package scopesync_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync/scopetest"
	"meshdb/internal/sync/snapshot"
)

// Commits and merges test their rows against the filter while exports add keys to it.
func TestIndexMissesNoConcurrentWrite(t *testing.T) {
	server := scopetest.NewServer(t, "server", func(options *store.Options) { options.DisableBackgroundWork = false })
	server.Run(clinicSchema)
	other := scopetest.NewServer(t, "other")
	other.Pull(server.Node)
	laptops := []*scopetest.Node{scopetest.NewLaptop(server, "first", "north"), scopetest.NewLaptop(server, "second", "north"), scopetest.NewLaptop(server, "third", "south")}
	var writers, readers sync.WaitGroup
	var isDone atomic.Bool
	for index, writer := range []*scopetest.Node{server, other} {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			for id := 1000 * (index + 1); id%1000 < 60; id++ {
				for _, statement := range []string{
					fmt.Sprintf("INSERT INTO patients (id, clinic) VALUES (%d, 3)", id), fmt.Sprintf("UPDATE patients SET clinic = %d WHERE id = %d", 1+random.IntN(2), id),
					fmt.Sprintf("INSERT INTO visits (id, patient) VALUES (%d, %[1]d)", id), fmt.Sprintf("INSERT INTO results (id, visit) VALUES (%d, %[1]d)", id),
				} {
					if writer.Run(statement); writer == other {
						server.Pull(other.Node)
					}
				}
			}
		})
	}
	for _, laptop := range laptops {
		readers.Go(func() {
			for !isDone.Load() {
				laptop.Download(server)
			}
		})
	}
	writers.Wait()
	isDone.Store(true)
	readers.Wait()
	for _, laptop := range laptops {
		assert.False(t, laptop.Sync(server).IsWhole)
	}
	assert.Len(t, append(laptops[0].Run("SELECT id FROM results"), laptops[2].Run("SELECT id FROM results")...), 120)
}

const insertDrugs = "INSERT INTO drugs WITH RECURSIVE n (id) AS (SELECT 2 UNION ALL SELECT id + 1 FROM n WHERE id < 100) SELECT id, '' FROM n"

func TestEditsElsewhereAddNoBytes(t *testing.T) {
	server, laptop := newClinic(t)
	_, idleByteCount := laptop.Download(server)
	server.Run("INSERT INTO visits WITH RECURSIVE n (id) AS (SELECT 100 UNION ALL SELECT id + 1 FROM n WHERE id < 900) SELECT id, 2, 1, 'secret' FROM n")
	result, byteCount := laptop.Download(server)
	assert.Equal(t, []int{0, 0, idleByteCount}, []int{result.RecordCount, result.EvictedKeyCount, byteCount})
}

// A small StepBytes lowers every limit of the index: its marks overflow, it writes in several batches, and it cuts its list of changes.
func TestIndexBeyondItsLimits(t *testing.T) {
	server := scopetest.NewServer(t, "server", func(options *store.Options) { options.StepBytes = 4096 })
	server.Run(clinicSchema)
	current, absent := scopetest.NewLaptop(server, "current", "north"), scopetest.NewLaptop(server, "absent", "north")
	server.Run(insertDrugs)
	for round := range 12 {
		server.Run(fmt.Sprintf("UPDATE drugs SET name = '%d'", round))
		result := current.Sync(server)
		assert.Equal(t, []any{false, 100}, []any{result.IsWhole, result.RecordCount})
	}
	assert.True(t, absent.Sync(server).IsWhole)
}

// The marks of the upload overflow, so the index takes its keys, and those of the server's writes, from the log.
func TestUploadBeyondTheLimitOfMarks(t *testing.T) {
	server := scopetest.NewServer(t, "server", func(options *store.Options) { options.StepBytes = 4096 })
	server.Run(clinicSchema)
	writer, reader := scopetest.NewLaptop(server, "writer", "north"), scopetest.NewLaptop(server, "reader", "north")
	writer.Run("INSERT INTO visits WITH RECURSIVE n (id) AS (SELECT 100 UNION ALL SELECT id + 1 FROM n WHERE id < 299) SELECT id, 1, 1, 'own' FROM n")
	server.Run("UPDATE patients SET name = 'changed'")
	require.NoError(t, writer.Upload(server))
	result := reader.Sync(server)
	assert.Equal(t, []any{false, 201}, []any{result.IsWhole, result.RecordCount})
}

func TestStartDeletesIdleIndex(t *testing.T) {
	var uptime atomic.Int64
	server := scopetest.NewServer(t, "server", func(options *store.Options) {
		options.DisableBackgroundWork, options.GetUptime = false, func() time.Duration { return time.Duration(uptime.Load()) }
	})
	server.Run(clinicSchema)
	laptop := scopetest.NewLaptop(server, "laptop", "north")
	uptime.Store(int64(91 * 24 * time.Hour))
	require.NoError(t, server.RecordArrivals())
	server.Run("UPDATE patients SET name = 'later'")
	server.CutPower()
	require.Eventually(t, func() bool {
		state, err := server.ReadScopeIndex().Get(kv.Space{Kind: kv.KindScopeChange}, []byte("north"))
		return state == nil && err == nil
	}, time.Minute, 10*time.Millisecond)
	assert.True(t, laptop.Sync(server).IsWhole)
}

func TestCursorsAreComparableAfterCrash(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("UPDATE patients SET name = 'secret edit' WHERE id = 2")
	cursor := laptop.Sync(server).Base.Cursor
	server.CutPower()
	download, err := server.Exporter.Export(t.Context(), "north", laptop.NewRequest(), func(*store.View) ([]snapshot.Setting, error) { return nil, nil })
	require.NoError(t, err)
	defer download.Close()
	assert.True(t, slices.ContainsFunc(download.ListEarlierCursors(), func(earlier scope.Cursor) bool { return earlier.Includes(cursor) }))
}

func TestScopeGetsTheNodesThatAReassignedMemberHolds(t *testing.T) {
	server, moved := newClinic(t)
	former, colleague := scopetest.NewLaptop(server, "former", "north"), scopetest.NewLaptop(server, "colleague", "south")
	former.Run("UPDATE visits SET note = 'north edit'")
	former.Sync(server)
	moved.Sync(server)
	server.Run("CALL mesh_assign_scope('laptop', 'south')")
	assert.ElementsMatch(t, moved.Sync(server).Base.Vector, colleague.Sync(server).Base.Vector)
}
