package branch

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// TestStateAtATimeNeverChanges asks a node and its branch for earlier times across restarts, restores and steps of the clock. Each answer
// must be an error or the state that the store had then. Without a fault it must be that state.
func TestStateAtATimeNeverChanges(t *testing.T) {
	type observation struct {
		isOfBranch bool
		instant    time.Time
		digest     uint64
		faultCount int
	}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			var seconds, uptimeSeconds atomic.Int64
			node := storetest.NewNode(t, "clinic", func(options *store.Options) {
				options.Now = func() time.Time { return time.Unix(1_800_000_000+seconds.Load(), 0) }
				options.GetUptime = func() time.Duration { return time.Duration(uptimeSeconds.Load()) * time.Second }
			})
			node.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY)")
			manager := openTestManager(t, node)
			manager.create("trial")
			useStore := func(isOfBranch bool, use func(*storetest.Node)) {
				if isOfBranch {
					manager.useBranch("trial", use)
				} else {
					use(node)
				}
			}
			findDigest := func(isOfBranch bool, instant time.Time) (digest uint64, err error) {
				useStore(isOfBranch, func(source *storetest.Node) {
					view := source.AcquireView()
					defer view.Release()
					var ordinal uint64
					if ordinal, err = view.NewArrivalReader().FindStateAtTime(instant); err == nil {
						record, err := view.NewArrivalReader().GetRecord(ordinal)
						require.NoError(t, err)
						digest = record.Digest
					}
				})
				return digest, err
			}
			restart := func(disk *vfs.MemFS) {
				require.NoError(t, manager.Close())
				node.Restore(disk)
				manager = openTestManager(t, node)
			}
			var observations []observation
			backup, faultCount := node.CopyDisk(), 0
			for step := range 60 {
				seconds.Add(1)
				uptimeSeconds.Add(1)
				isOfBranch := random.IntN(2) == 0
				switch action := random.IntN(20); {
				case action < 7:
					useStore(isOfBranch, func(target *storetest.Node) {
						target.Write(func(writer *storetest.Writer) { writer.Insert("doses", step) })
					})
				case action < 16:
					if digest, err := findDigest(isOfBranch, node.GetOptions().Now()); err == nil {
						observations = append(observations, observation{isOfBranch, node.GetOptions().Now(), digest, faultCount})
					} else {
						require.Equal(t, uint64(2), seed%3, "only a clock that was set back makes the present unknown: %v", err)
					}
				case action == 16:
					backup = node.CopyDisk()
				case action == 17:
					restart(node.Disk)
				case seed%3 == 0:
					restart(backup.CrashClone(vfs.CrashCloneCfg{}))
					require.NoError(t, node.GetTimeline().RecordRestore(""))
					faultCount++
				case seed%3 == 1: // a disk image, whose loss a peer reports after further writes
					restart(backup.CrashClone(vfs.CrashCloneCfg{}))
					node.Write(func(writer *storetest.Writer) { writer.Insert("doses", step) })
					require.NoError(t, node.GetTimeline().RecordLoss())
					faultCount++
				default:
					seconds.Add(-random.Int64N(8))
					faultCount++
				}
				for _, observed := range observations {
					if digest, err := findDigest(observed.isOfBranch, observed.instant); err == nil || observed.faultCount == faultCount {
						require.NoError(t, err)
						require.Equal(t, observed.digest, digest, "step=%d, %+v", step, observed)
					} else if seed%3 != 2 {
						require.ErrorIs(t, err, arrivallog.ErrUnknownTime)
					}
				}
			}
		})
	}
}

func TestCollectedTimeStaysUnknownAfterWritesUnderASlowClock(t *testing.T) {
	const startSeconds = 1_800_000_000
	for name, removeSlowWrite := range map[string]func(*storetest.Node){
		"retained": func(*storetest.Node) {}, "collected": func(node *storetest.Node) { node.CollectAll() },
		"restarted": func(node *storetest.Node) { require.NoError(t, node.RestartArrivalLog(ctx)) },
	} {
		var seconds atomic.Int64
		node := storetest.NewNode(t, "clinic", func(options *store.Options) {
			options.Now = func() time.Time { return time.Unix(startSeconds+seconds.Load(), 0) }
		})
		node.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY)")
		writeAt := func(offset int64) {
			seconds.Store(offset)
			node.Restart()
			node.Write(func(writer *storetest.Writer) { writer.Insert("doses", offset) })
		}
		writeAt(10)
		writeAt(20)
		node.CollectAll()
		writeAt(-1_000_000)
		writeAt(-999_999)
		removeSlowWrite(node)
		writeAt(30)
		writeAt(40)
		view := node.AcquireView()
		_, collectedErr := view.NewArrivalReader().FindStateAtTime(time.Unix(startSeconds+15, 0))
		_, laterErr := view.NewArrivalReader().FindStateAtTime(time.Unix(startSeconds+35, 0))
		view.Release()
		require.Error(t, collectedErr, name)
		require.NoError(t, laterErr, name)
	}
}
