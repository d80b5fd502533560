package reconcile

import (
	"context"
	"database/sql"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
)

const (
	// phasePollInterval is no multiple of timelineInterval, so that samples do not coincide with the work of the polls.
	phasePollInterval = 83 * time.Millisecond
	// minTransferBytes in one timelineInterval tells a transfer from requests and acknowledgements.
	minTransferBytes = 16 << 10
)

// recordTimeline samples all nodes until every laptop has finished all phases.
func (r *run) recordTimeline(ctx context.Context, start time.Time, transfers []transfer) error {
	server, err := client.Open(r.server.GetSQLConfig(client.DatabaseName), 1)
	if err != nil {
		return err
	}
	defer server.Close()
	timeline := &Timeline{make([]NodeTimeline, len(r.laptops)), make([]NodeTimeline, len(r.listSurvivingServers()))}
	r.result.Timeline = timeline
	samplerContext, stopSamplers := context.WithCancel(ctx)
	defer stopSamplers()
	var pollers, samplers errgroup.Group
	for index, laptop := range r.laptops {
		samplers.Go(func() error {
			return sampleNode(samplerContext, start, laptop, transfers[index:index+1], &timeline.Laptops[index])
		})
		pollers.Go(func() error {
			return r.pollPhases(ctx, start, server, index, &transfers[index], &timeline.Laptops[index].PhaseSeconds)
		})
	}
	samplers.Go(func() error { return sampleNode(samplerContext, start, r.server, transfers, &timeline.Servers[0]) })
	if r.linkedServer != nil {
		samplers.Go(func() error { return sampleNode(samplerContext, start, r.linkedServer, nil, &timeline.Servers[1]) })
	}
	err = pollers.Wait()
	stopSamplers()
	return errors.Join(err, samplers.Wait())
}

func sampleNode(ctx context.Context, start time.Time, node *cluster.Node, transfers []transfer, timeline *NodeTimeline) error {
	initial, err := measure.ReadUsage(node.GetProcessID())
	if err != nil {
		return err
	}
	timeline.Name = node.Name
	var previousByteCount int64
	for sampleTime := start.Add(timelineInterval); concurrent.Sleep(ctx, time.Until(sampleTime)) == nil; sampleTime = sampleTime.Add(timelineInterval) {
		var byteCount int64
		for index := range transfers {
			if proxy := transfers[index].proxy.Load(); proxy != nil {
				up, down := proxy.CountBytes()
				byteCount += up + down
			}
		}
		activity, err := measure.ReadActivity(node.GetProcessID(), byteCount-previousByteCount >= minTransferBytes)
		if err != nil {
			return err
		}
		usage, err := measure.ReadUsage(node.GetProcessID())
		if err != nil {
			return err
		}
		previousByteCount = byteCount
		timeline.Activities += string(activity)
		timeline.CPUSeconds = append(timeline.CPUSeconds, usage.CPUSeconds-initial.CPUSeconds)
	}
	return nil
}

func (r *run) pollPhases(ctx context.Context, start time.Time, server *sql.DB, laptopIndex int, transfer *transfer, phaseSeconds *[phaseCount]float64) error {
	for phaseSeconds[phaseSync] == 0 {
		if err := concurrent.Sleep(ctx, phasePollInterval); err != nil {
			return err
		}
		hasReturned := transfer.hasReturned.Load()
		if phaseSeconds[phaseUpload] == 0 || phaseSeconds[phaseFirstDownload] == 0 {
			status, err := r.laptops[laptopIndex].GetClient().GetStatus(ctx)
			if err != nil {
				return err
			}
			endPhase(&phaseSeconds[phaseUpload], start, status.UnconfirmedCommitCount == 0)
			endPhase(&phaseSeconds[phaseFirstDownload], start, !status.Scope.LastDownload.Before(start))
		}
		if phaseSeconds[phaseUpload] != 0 && phaseSeconds[phaseMerge] == 0 {
			err := r.findLastCommit(ctx, server, laptopIndex)
			if err != nil && !errors.Is(err, sql.ErrNoRows) {
				return err
			}
			endPhase(&phaseSeconds[phaseMerge], start, err == nil)
		}
		endPhase(&phaseSeconds[phaseSync], start, hasReturned)
	}
	return nil
}

func endPhase(endSeconds *float64, start time.Time, hasEnded bool) {
	if hasEnded && *endSeconds == 0 {
		*endSeconds = time.Since(start).Seconds()
	}
}
