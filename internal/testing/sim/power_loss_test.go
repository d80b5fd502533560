package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/encryption/encryptiontest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// crashImage is what a disk holds after a power loss just before a file system step.
type crashImage struct {
	step string
	disk *vfs.MemFS
	// durable holds the commits that had been shown, which precedes their acknowledgement.
	durable causal.Coverage
}

// crashRecorder takes crash images before each file system step that writes.
type crashRecorder struct {
	mutex            sync.Mutex
	random           *rand.Rand
	unsyncedPercents []int
	// disk is nil while nothing is recorded.
	disk       *vfs.MemFS
	getDurable func() causal.Coverage
	images     []crashImage
	listings   map[string]bool
}

func (r *crashRecorder) start(disk *vfs.MemFS, getDurable func() causal.Coverage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk, r.getDurable, r.listings = disk, getDurable, map[string]bool{}
}

func (r *crashRecorder) wrapDisk(disk *vfs.MemFS) vfs.FS {
	return storetest.WatchWrites(disk, func(step errorfs.Op) { r.takeImages(fmt.Sprintf("file operation %d on %s", step.Kind, step.Path)) })
}

// takeImages skips an image with the file names, sizes and commits of an earlier one, unless it is torn.
func (r *crashRecorder) takeImages(step string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.disk == nil {
		return
	}
	durable := r.getDurable()
	for _, percent := range r.unsyncedPercents {
		disk := r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: r.random})
		listing := disk.String() + formatCoverage(durable)
		if !r.listings[listing] || 0 < percent && percent < 100 {
			r.images = append(r.images, crashImage{fmt.Sprintf("%s, keeping %d%% of unsynced data", step, percent), disk, durable})
		}
		r.listings[listing] = true
	}
}

func (r *crashRecorder) stop() []crashImage {
	r.takeImages("the end")
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.disk = nil
	return r.images
}

// getServerTips reads no stored epoch. It runs inside Pebble's file operations, where releasing a view can deadlock.
func (f *storageFixture) getServerTips() causal.Coverage {
	tips := causal.Coverage{}
	for _, tip := range f.server.GetGraph().GetVector() {
		tips.Add(tip)
	}
	return tips
}

// expandTips replaces the result of getServerTips in each image by its whole commit set.
func (f *storageFixture) expandTips(images []crashImage) []crashImage {
	for index, image := range images {
		var tips causal.Vector
		for epoch, sequence := range image.durable {
			tips = append(tips, causal.Dot{Epoch: epoch, Sequence: sequence})
		}
		images[index].durable = f.server.GetGraph().Expand(tips).ToCoverage()
	}
	return images
}

// TestPowerLoss cuts the power before every file system step of each operation, and again before every
// step of the recoveries. Whatever was shown must survive, and the rest must be whole commits.
func TestPowerLoss(t *testing.T) {
	t.Parallel()
	for _, operation := range storageOperations {
		t.Run(operation.name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*firstSeed, 0))
			recorder := &crashRecorder{random: random, unsyncedPercents: []int{0, 50, 100}}
			f := newStorageFixture(t, operation, recorder.wrapDisk)
			recorder.start(f.server.Disk, f.getServerTips)
			require.NoError(t, operation.run(f))
			images := f.expandTips(recorder.stop())
			f.recordCommits(f.server.Store)

			// A short run crashes only one recovery: the first that has to complete the whole operation.
			final, secondImageCount := f.server.GetCoverage(), 0
			for _, image := range images {
				recovered := f.checkRecovery(crashImage{image.step, image.disk.CrashClone(vfs.CrashCloneCfg{}), image.durable}, nil)
				if *seedCount == 0 && (secondImageCount > 0 || !maps.Equal(recovered, final)) {
					continue
				}
				second := &crashRecorder{random: random, unsyncedPercents: recorder.unsyncedPercents}
				f.checkRecovery(image, second)
				for _, secondImage := range second.images {
					secondImage.step = image.step + ", and in the recovery before " + secondImage.step
					f.checkRecovery(secondImage, nil)
				}
				secondImageCount += len(second.images)
			}
			require.Positive(t, secondImageCount)
			t.Logf("%d crash images, and %d images of their recoveries", len(images), secondImageCount)
		})
	}
}

// checkRecovery opens image, checks the promises, and returns its commit set. If second is not nil, it
// records the recovery.
func (f *storageFixture) checkRecovery(image crashImage, second *crashRecorder) causal.Coverage {
	isChecked := false
	defer func() {
		if !isChecked {
			f.t.Logf("after a power loss before %s", image.step)
		}
	}()
	options := store.Options{Directory: "store", Node: "server", FileSystem: encryptiontest.EncryptIfEnabled(image.disk), WorkerCount: 1, DisableBackgroundWork: true}
	if second != nil {
		options.FileSystem = encryptiontest.EncryptIfEnabled(second.wrapDisk(image.disk))
		second.start(image.disk, func() causal.Coverage { return image.durable })
	}
	recovered, err := store.Open(options)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, recovered.Close()) }()
	coverage := f.checkStore(recovered, image.durable)
	verifyStore(f.t, recovered)
	if second != nil {
		// What the recovered store shows, it can send to a peer, so that must survive too.
		second.start(image.disk, func() causal.Coverage { return coverage })
		second.stop()
	}
	isChecked = true
	return coverage
}

// TestPowerLossAfterRecoveredIngestion writes to a store that completed an ingestion when it opened. A second
// recovery must not complete that ingestion again, over the newer commit.
func TestPowerLossAfterRecoveredIngestion(t *testing.T) {
	recorder := &crashRecorder{unsyncedPercents: []int{0}}
	f := newStorageFixture(t, storageOperation{}, recorder.wrapDisk)
	recorder.start(f.server.Disk, f.getServerTips)
	require.NoError(t, f.applyLaptopCommits(4))
	for index, image := range f.expandTips(recorder.stop()) {
		recovered := storetest.OpenNode(t, fmt.Sprint("recovered", index), image.disk)
		recovered.Write(func(writer *storetest.Writer) { writer.Update("patients", 1, "name", "after the recovery") })
		f.recordCommits(recovered.Store)
		durable := recovered.GetCoverage()
		recovered.CutPower()
		f.checkStore(recovered.Store, durable)
		recovered.Pull(f.laptop)
		f.checkStore(recovered.Store, f.laptop.GetCoverage())
		verifyStore(t, recovered.Store)
	}
}
