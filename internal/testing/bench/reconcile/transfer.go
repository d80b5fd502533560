package reconcile

import (
	"context"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/link"
)

// transfer is the traffic of one laptop's return.
type transfer struct {
	bytesUp, bytesDown int64
	cutCount           int
}

// syncLaptop reconciles laptop with the server, and dials again at once after each cut of its link.
func (r *run) syncLaptop(ctx context.Context, laptop *cluster.Node) (result transfer, err error) {
	if r.Link == (link.Conditions{}) && r.CutInterval == 0 {
		response, err := laptop.GetClient().SyncWith(ctx, r.nodes[0].SyncAddress)
		return transfer{bytesUp: response.BytesSent, bytesDown: response.BytesReceived}, err
	}
	proxy, err := link.Listen(r.nodes[0].SyncAddress, r.Link)
	if err != nil {
		return result, err
	}
	defer proxy.Close()
	for {
		wasCut, err := r.syncUntilCut(ctx, laptop, proxy)
		if err == nil || !wasCut || ctx.Err() != nil {
			result.bytesUp, result.bytesDown = proxy.CountBytes()
			return result, err
		}
		result.cutCount++
	}
}

func (r *run) syncUntilCut(ctx context.Context, laptop *cluster.Node, proxy *link.Link) (wasCut bool, err error) {
	if r.CutInterval > 0 {
		timer := time.AfterFunc(r.CutInterval, proxy.Cut)
		defer func() { wasCut = !timer.Stop() }()
	}
	_, err = laptop.GetClient().SyncWith(ctx, proxy.GetAddress())
	return false, err
}
