// Command fleetreturn simulates the return of whole clinics' laptops, with the product's protocol and topology. The
// connections of a clinic share its uplink and downlink. It prints a row of the tables in journal/fleet-return.md.
package main

import (
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"meshdb/internal/sync/replication"
)

type scenario struct {
	seed uint64
	// The first homeCount clinics have returning laptops, and the first staffedCount have laptops at all.
	clinicCount, homeCount, staffedCount, laptopCount, editCount int
	writerCount, liveRate                                        int
	linkMbits                                                    []float64
	downlinkFactor                                               float64
	failureDelay                                                 time.Duration
	hasTrading                                                   bool
}

func main() {
	var chosen scenario
	pflag.Uint64Var(&chosen.seed, "seed", 1, "seed of the load and of the store delays")
	pflag.IntVar(&chosen.clinicCount, "clinics", 40, "number of servers")
	pflag.IntVar(&chosen.homeCount, "home-clinics", 3, "number of clinics whose laptops return")
	pflag.IntVar(&chosen.staffedCount, "staffed-clinics", 0, "number of clinics with laptops, if above --home-clinics")
	pflag.IntVar(&chosen.laptopCount, "laptops", 15, "number of laptops of a clinic")
	pflag.IntVar(&chosen.editCount, "edits", 50_000, "operations of a returning laptop")
	pflag.IntVar(&chosen.writerCount, "writers", 4, "number of servers that take live edits")
	pflag.IntVar(&chosen.liveRate, "rate", 300, "live operations per second of each of those")
	pflag.Float64SliceVar(&chosen.linkMbits, "link-mbit", []float64{10}, "the clinics' uplinks, repeated in this order")
	pflag.Float64Var(&chosen.downlinkFactor, "downlink-factor", 0, "a downlink as a multiple of the uplink, or 0 for no limit")
	pflag.DurationVar(&chosen.failureDelay, "freeze-after", 0, "when the first server stops answering, or 0 for never")
	pflag.BoolVar(&chosen.hasTrading, "trade", false, "that server's laptops sync through one of them")
	pflag.Parse()
	newFleet(chosen).measureReturn()
}

func (f *fleet) measureReturn() {
	f.connectServers()
	returningEnd := f.clinicCount + f.homeCount*f.laptopCount
	for index := returningEnd; index < len(f.nodes); index++ {
		f.connectLaptop(index)
	}
	for index := range f.writerCount {
		f.writeContinuously(index)
	}
	f.Run(2 * time.Second)
	startedAt, startBytes, liveCount := f.Now, f.countUplinkBytes(), len(f.nodes)
	for index := f.clinicCount; index < returningEnd; index++ {
		f.writeOfflineEdits(index)
		f.connectLaptop(index)
	}
	if f.failureDelay > 0 {
		liveCount--
		f.Schedule(f.failureDelay, func() { f.nodes[0].SetPaused(true) })
	}
	var queueDelays []time.Duration
	for !f.RunUntil(100*time.Millisecond, func() bool { return len(f.completedAt) >= liveCount }) {
		if f.Now > 3*time.Hour {
			log.Fatalf("only %d of %d nodes show every edit after %s", len(f.completedAt), liveCount, f.Now)
		}
		for _, uplink := range f.uplinks {
			queueDelays = append(queueDelays, uplink.GetDelay(f.Now))
		}
	}

	var counts replication.Counts
	var mergeCost time.Duration
	encodedCount, worstDuplicateShare := 0, 0.0
	for _, server := range f.nodes[:f.clinicCount] {
		totals := server.Machine.GetTotals()
		counts.Received, counts.Duplicates = counts.Received+totals.Received, counts.Duplicates+totals.Duplicates
		worstDuplicateShare = max(worstDuplicateShare, float64(totals.Duplicates)/float64(max(1, totals.Received-totals.Duplicates)))
		mergeCost, encodedCount = mergeCost+server.mergeCost, encodedCount+server.encodedOperationCount
	}
	slices.Sort(queueDelays)
	elapsed, bound, times := (f.Now - startedAt).Seconds(), f.computeBound(), slices.Sorted(maps.Values(f.completedAt))
	fmt.Printf("nodes %d, bound %.1f s, all %.1f s (%.2f of the bound), median %.1f s, uplink bytes %.2f of the edits, "+
		"duplicates %.1f%% (worst server %.1f%%), queue p50 %d ms p99 %d ms, per server: merges %.1f CPU s, encoded %d operations\n",
		len(f.nodes), bound, elapsed, elapsed/bound, (times[len(times)/2] - startedAt).Seconds(),
		float64(f.countUplinkBytes()-startBytes)/(f.getClinicBytes()*float64(f.homeCount*(f.clinicCount-1))),
		100*float64(counts.Duplicates)/float64(counts.Received-counts.Duplicates), 100*worstDuplicateShare,
		queueDelays[len(queueDelays)/2].Milliseconds(), queueDelays[len(queueDelays)*99/100].Milliseconds(),
		mergeCost.Seconds()/float64(f.clinicCount), encodedCount/f.clinicCount)
	if len(f.linkMbits) > 1 || f.failureDelay > 0 {
		f.printClinicTimes(startedAt)
	}
}

func (f *fleet) printClinicTimes(startedAt time.Duration) {
	for clinic := range f.homeCount {
		var seconds []float64
		for index := range f.nodes {
			seconds = append(seconds, (f.shownAt[[2]int{clinic, index}] - startedAt).Seconds())
		}
		fmt.Printf("  edits of clinic %d:", clinic)
		lastSeconds := map[float64]float64{}
		for index, shownSeconds := range seconds[:f.clinicCount] {
			rate := f.linkMbits[index%len(f.linkMbits)]
			lastSeconds[rate] = max(lastSeconds[rate], shownSeconds)
		}
		for _, rate := range slices.Sorted(maps.Keys(lastSeconds)) {
			fmt.Printf(" servers at %g Mbit/s %.1f s,", rate, lastSeconds[rate])
		}
		slices.Sort(seconds)
		fmt.Printf(" median node %.1f s, last %.1f s\n", seconds[len(seconds)/2], seconds[len(seconds)-1])
	}
}

func (f *fleet) countUplinkBytes() (byteCount int64) {
	for _, uplink := range f.uplinks {
		byteCount += uplink.ByteCount
	}
	return byteCount
}

// getClinicBytes returns the size of one clinic's offline edits.
func (f *fleet) getClinicBytes() float64 {
	return float64(f.laptopCount * f.editCount * bodyBytesPerOperation)
}

// computeBound returns the seconds that the slowest source, the slowest receiver, or all uplinks together need.
func (f *fleet) computeBound() (seconds float64) {
	totalRate := 0.0
	for clinic, uplink := range f.uplinks {
		missingBytes := f.getClinicBytes() * float64(f.homeCount)
		if totalRate += float64(uplink.BytesPerSecond); clinic < f.homeCount {
			missingBytes -= f.getClinicBytes()
			seconds = max(seconds, f.getClinicBytes()/float64(uplink.BytesPerSecond))
		}
		if rate := f.downlinks[clinic].BytesPerSecond; rate > 0 {
			seconds = max(seconds, missingBytes/float64(rate))
		}
	}
	return max(seconds, f.getClinicBytes()*float64(f.homeCount*(f.clinicCount-1))/totalRate)
}
