package fleetreturn

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/link"
)

// startLinks puts a proxy in front of each server, until ctx ends. Bytes between two clinics cross the uplink of one and the
// downlink of the other, whichever node dialled.
func (f *localFleet) startLinks(ctx context.Context, options LocalOptions) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return fmt.Errorf("limiting the links of a fleet needs /proc: %w", err)
	}
	var uplinks, downlinks []*link.Line
	for clinic := range f.serverAddresses {
		rate := options.Links.getBitsPerSecond(clinic)
		uplinks, downlinks = append(uplinks, link.NewLine(rate)), append(downlinks, link.NewLine(rate))
	}
	for target, address := range f.serverAddresses {
		proxy, err := link.ListenWithRoutes(address, func(clientPort int) link.Route {
			// A client that cannot be identified is charged to the next clinic, so that no connection escapes the limits.
			source := (target + 1) % len(uplinks)
			if owner := cluster.FindPortOwner(system, clientPort, f.ListNodes()); owner >= 0 {
				source = f.participants[owner].ClinicIndex
			}
			if source == target {
				return link.Route{}
			}
			return link.Route{
				Up: []*link.Line{uplinks[source], downlinks[target]}, Down: []*link.Line{uplinks[target], downlinks[source]},
				RoundTrip: options.RoundTrip,
			}
		})
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { proxy.Close() })
		f.serverAddresses[target] = proxy.GetAddress()
	}
	return nil
}

// freezeFirstServer makes a home server fail silently, with its connections open, if the options ask for that.
func (f *localFleet) freezeFirstServer(ctx context.Context, linkUp time.Time, options LocalOptions) error {
	if options.FreezeAfter == 0 {
		return nil
	}
	server := f.participants[0].Node
	if err := concurrent.Sleep(ctx, time.Until(linkUp)+options.FreezeAfter); err != nil {
		return err
	}
	return cmp.Or(server.Pause(), concurrent.Sleep(ctx, options.FreezeDuration), server.Resume())
}
