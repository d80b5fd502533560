// Command fleetreturn simulates a mesh of full servers under steady edits, and the return of whole clinics' laptops. It prints
// the figures of journal/mesh-flow-control.md.
package main

import (
	"fmt"
	"log"
	"time"

	"github.com/spf13/pflag"

	"meshdb/internal/testing/sim/mesh"
)

func main() {
	var options mesh.Options
	pflag.Uint64Var(&options.Seed, "seed", 1, "seed of the load and of the store delays")
	pflag.IntVar(&options.ClinicCount, "clinics", 40, "number of servers")
	pflag.IntVar(&options.HomeCount, "home-clinics", 3, "number of clinics whose laptops return after the stages")
	pflag.IntVar(&options.LaptopCount, "laptops", 15, "number of laptops of a clinic")
	pflag.IntVar(&options.EditCount, "edits", 50_000, "operations of a returning laptop")
	pflag.Float64SliceVar(&options.LinkMbits, "link-mbit", []float64{10}, "the clinics' uplinks, repeated in this order")
	pflag.Float64Var(&options.DownlinkFactor, "downlink-factor", 1, "a downlink as a multiple of the uplink, or 0 for no limit")
	pflag.Float64Var(&options.ReferralRate, "referral-rate", 10, "referrals a second in all")
	pflag.IntVar(&options.EditsPerCommit, "edits-per-commit", 1, "operations of a live commit")
	writerCount := pflag.Int("writers", 4, "number of servers that take live edits")
	rates := pflag.Float64Slice("rate", []float64{300}, "edits a second of each of those, in consecutive stages")
	stageDuration := pflag.Duration("stage", 5*time.Second, "duration of a stage")
	failureDelay := pflag.Duration("freeze-after", 0, "when in the return the first server stops answering, or 0 for never")
	pflag.Parse()

	fleet := mesh.NewFleet(options)
	for _, rate := range *rates {
		fleet.SetEditRate(min(*writerCount, options.ClinicCount), rate)
		fmt.Printf("%g edits/s, %v\n", rate, fleet.RunStage(*stageDuration, nil))
	}
	if options.HomeCount == 0 {
		return
	}
	liveCount := options.ClinicCount
	if fleet.ReturnLaptops(); *failureDelay > 0 {
		liveCount--
		fleet.Schedule(*failureDelay, func() { fleet.SetPaused(0, true) })
	}
	bound := fleet.ComputeBoundSeconds()
	stage := fleet.RunStage(time.Duration(4*bound+60)*time.Second, func() bool { return fleet.CountCompleteServers() >= liveCount })
	fmt.Printf("return, %v\n  servers show everything after %v s; the bound is %.1f s\n", stage, stage.BacklogSeconds, bound)
	if fleet.CountCompleteServers() < liveCount {
		log.Fatalf("only %d of %d servers show every edit", fleet.CountCompleteServers(), liveCount)
	}
}
