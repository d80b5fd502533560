package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
)

// Options configures a run.
type Options struct {
	// Binary is the path of the meshdb executable.
	Binary string
	// CoreCount is the number of cores of each node, starting with the server at FirstCore. 0 pins nothing.
	CoreCount, FirstCore int
	// LaptopCoreCount replaces CoreCount for the laptops, unless it is 0.
	LaptopCoreCount int
	// LaptopCorePoolSize, unless it is 0, is the number of cores that the laptops take in turn, and so share.
	LaptopCorePoolSize int
	// EditRate is the number of edits a second on the server.
	EditRate float64
	// Tail is how long the edits continue after the sync.
	Tail time.Duration
	// Link and CutInterval describe each laptop's link.
	Link        link.Conditions
	CutInterval time.Duration
	// SharedBitsPerSecond, unless it is 0, limits the sum of the laptops' traffic in each direction.
	SharedBitsPerSecond float64
	// ArrivalInterval is the time between the link-ups of two laptops.
	ArrivalInterval time.Duration
	// Fault, if not empty, occurs FaultDelay after link-up.
	Fault      Fault
	FaultDelay time.Duration
	// FsyncDelay is added to each of the server's flushes to its disk. It needs strace.
	FsyncDelay time.Duration
	// DailyEditCount, unless it is 0, times a later sync instead of the return: the laptop's start and its upload of that many edits.
	DailyEditCount int
	// PhotoCount, unless it is 0, times a later sync of that many photos and a prescription. The laptop wrote them, unless ServerWritesPhotos.
	PhotoCount         int
	ServerWritesPhotos bool
	// AdvertisesServers is implied by PhotoCount. Without a server, a laptop copies every lazy value.
	AdvertisesServers bool
	// IsCold evicts each node's files from the page cache. The server is stopped meanwhile, and the timed part includes its start.
	IsCold bool
	// EndsAfterWait ends a return of scoped laptops with the wait. Only the server's count of conflicts is checked.
	EndsAfterWait bool
	// IsEncrypted encrypts each node's copy of the fixture before it starts.
	IsEncrypted bool
	// RecordsTimeline adds a Timeline to the result.
	RecordsTimeline bool
	// ProfilePrefix, if not empty, is followed by NODE.pprof in the path of each node's CPU profile.
	ProfilePrefix string
}

// ListCores returns the cores of the server if nodeIndex is 0, and otherwise of the laptop with that number.
func (o Options) ListCores(nodeIndex int) (cores []int) {
	if nodeIndex == 0 || o.CoreCount == 0 {
		return o.listServerCores(0)
	}
	count := cmp.Or(o.LaptopCoreCount, o.CoreCount)
	for offset := range count {
		cores = append(cores, o.FirstCore+o.CoreCount+((nodeIndex-1)*count+offset)%cmp.Or(o.LaptopCorePoolSize, math.MaxInt))
	}
	return cores
}

func (o Options) listServerCores(offset int) (cores []int) {
	for index := range o.CoreCount {
		cores = append(cores, o.FirstCore+offset+index)
	}
	return cores
}

// listLinkedServerCores returns the cores that follow those of laptopCount laptops.
func (o Options) listLinkedServerCores(laptopCount int) []int {
	return o.listServerCores(o.CoreCount + min(laptopCount*cmp.Or(o.LaptopCoreCount, o.CoreCount), cmp.Or(o.LaptopCorePoolSize, math.MaxInt)))
}

// validateCores tries each core. The affinity mask of this process does not limit its children, and the kernel accepts a list in
// which only one core exists.
func validateCores(ctx context.Context, cores []int) error {
	for _, core := range cores {
		arguments := cluster.PinCommand([]int{core}, []string{"true"})
		if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("core %d of %v is not available: %w: %s", core, cores, err, bytes.TrimSpace(output))
		}
	}
	return nil
}

func (o Options) isLaterSync() bool { return o.DailyEditCount > 0 || o.PhotoCount > 0 }

// ValidateOptions returns an error unless the fixture supports a run with options.
func (f *Fixture) ValidateOptions(o Options) error {
	switch {
	case o.Fault != "" && o.Fault != FaultKill && o.Fault != FaultDestroy:
		return fmt.Errorf("fault must be %q or %q, got %q", FaultKill, FaultDestroy, o.Fault)
	case o.Fault == FaultDestroy && !f.Specification.HasLinkedServer:
		return fmt.Errorf("fault %q needs a fixture with a linked server", o.Fault)
	case min(o.DailyEditCount, o.PhotoCount, o.LaptopCorePoolSize) < 0 || o.FsyncDelay < 0:
		return fmt.Errorf("daily edits (%d), photos (%d), the laptops' core pool (%d) and the fsync delay (%v) must not be negative",
			o.DailyEditCount, o.PhotoCount, o.LaptopCorePoolSize, o.FsyncDelay)
	case o.RecordsTimeline && (!f.Specification.HasScopedLaptops || o.Fault != "" || o.isLaterSync()):
		return errors.New("a timeline needs a return of scoped laptops without a fault, daily edits or photos")
	case o.EndsAfterWait && (!f.Specification.HasScopedLaptops || o.RecordsTimeline || o.isLaterSync()):
		return errors.New("a run that ends after the wait needs a return of scoped laptops without a timeline, daily edits or photos")
	case o.ArrivalInterval < 0 || o.ArrivalInterval > 0 && (o.Fault != "" || o.EndsAfterWait):
		return fmt.Errorf("the arrival interval (%v) must not be negative, and needs a whole sync without a fault", o.ArrivalInterval)
	case o.DailyEditCount > 0 && o.PhotoCount > 0:
		return errors.New("a run has daily edits or photos, not both")
	case o.isLaterSync() && (len(f.LaptopNames) > 1 || f.Specification.WorkloadDirectory != ""):
		return errors.New("daily edits and photos need the generated workload with one laptop")
	}
	return nil
}
