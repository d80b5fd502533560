package reconcile

import (
	"context"
	"sync/atomic"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/link"
)

// transfer is the traffic of one laptop's return.
type transfer struct {
	bytesUp, bytesDown int64
	cutCount           int
	// duration is the time from the laptop's own link-up until its sync has returned.
	duration time.Duration
	// proxy and hasReturned are read by the timeline during the return.
	proxy       atomic.Pointer[link.Link]
	hasReturned atomic.Bool
}

// returnLaptop waits for delay, starts laptop if it is stopped, and reconciles it with the server that survives the run.
func (r *run) returnLaptop(ctx context.Context, laptop *cluster.Node, delay time.Duration, total *transfer) error {
	defer total.hasReturned.Store(true)
	if err := concurrent.Sleep(ctx, delay); err != nil {
		return err
	}
	defer func(start time.Time) { total.duration = time.Since(start) }(time.Now())
	if r.DailyEditCount > 0 {
		if err := laptop.Restart(ctx); err != nil {
			return err
		}
	}
	err := r.syncLaptop(ctx, laptop, r.server, total)
	if err == nil {
		if r.finishedLaptopCount.Add(1); r.Fault != FaultDestroy {
			return nil
		}
		// The server may be destroyed before it has passed this laptop's edits on.
		select {
		case <-r.outage.started:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if !r.outage.waitForEnd() {
		return err
	}
	return r.syncLaptop(ctx, laptop, r.listSurvivingServers()[0], total)
}

// syncLaptop adds a sync of laptop with server to total. It dials again at once after each cut of its link.
func (r *run) syncLaptop(ctx context.Context, laptop, server *cluster.Node, total *transfer) error {
	// A sync that a fault interrupts reports no bytes, and neither does a prefetch, so the proxy counts them.
	if r.Link == (link.Conditions{}) && r.SharedBitsPerSecond == 0 && r.CutInterval == 0 && r.Fault == "" && r.PhotoCount == 0 && !r.RecordsTimeline {
		response, err := laptop.GetClient().SyncWith(ctx, server.SyncAddress)
		total.bytesUp, total.bytesDown = response.BytesSent, response.BytesReceived
		return err
	}
	route := r.Link.NewRoute()
	route.Up, route.Down = append(route.Up, r.sharedRoute.Up...), append(route.Down, r.sharedRoute.Down...)
	proxy, err := link.ListenWithRoutes(server.SyncAddress, func(int) link.Route { return route })
	if err != nil {
		return err
	}
	defer proxy.Close()
	total.proxy.Store(proxy)
	for {
		wasCut, err := r.syncUntilCut(ctx, laptop, proxy)
		if err == nil || !wasCut || ctx.Err() != nil {
			bytesUp, bytesDown := proxy.CountBytes()
			total.bytesUp += bytesUp
			total.bytesDown += bytesDown
			return err
		}
		total.cutCount++
	}
}

func (r *run) syncUntilCut(ctx context.Context, laptop *cluster.Node, proxy *link.Link) (wasCut bool, err error) {
	if r.CutInterval > 0 {
		timer := time.AfterFunc(r.CutInterval, proxy.Cut)
		defer func() { wasCut = !timer.Stop() }()
	}
	return false, r.requestSync(ctx, laptop, proxy.GetAddress())
}
