package fleetreturn

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/workload"
)

const pollInterval = 100 * time.Millisecond

// The stages that members mark.
const (
	stageJoined = "joined"
	// A server marks stageClosed when it no longer waits for members to join.
	stageClosed  = "closed"
	stageWritten = "written"
	// A server marks stageComplete when it shows every member's stageWritten, and stageStopped after its last edit.
	stageComplete = "complete"
	stageStopped  = "stopped"
)

// marks holds, by member, when a node was first seen to show its mark of one stage.
type marks map[string]time.Time

// selectMarked returns the members that have a mark.
func (m marks) selectMarked(members []workload.Member) []workload.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member workload.Member) bool { return m[member.Name].IsZero() })
}

func (p *Participant) markStage(ctx context.Context, stage string) error {
	slog.Info("reached a stage", "stage", stage, "member", p.Name)
	return client.WriteRow(ctx, p.database, insertMarkStatement, stage, p.Name)
}

// readMarks adds to shown the marks of stage that the node shows.
func (p *Participant) readMarks(ctx context.Context, stage string, shown marks) error {
	return client.ScanRows(ctx, p.database, "SELECT member FROM return_marks WHERE stage = ?", func(row []string) error {
		if shown[row[0]].IsZero() {
			shown[row[0]] = time.Now()
		}
		return nil
	}, stage)
}

// waitForMarks waits until the node shows the marks of members. Once it shows more than half of them, it gives up on
// the others when none has followed for MemberTimeout.
func (p *Participant) waitForMarks(ctx context.Context, stage string, members []workload.Member) (marks, error) {
	shown, markedCount, progressAt := marks{}, 0, time.Now()
	for {
		if err := p.readMarks(ctx, stage, shown); err != nil {
			return shown, err
		}
		if count := len(shown.selectMarked(members)); count > markedCount {
			markedCount, progressAt = count, time.Now()
		}
		if markedCount == len(members) {
			return shown, nil
		}
		if 2*markedCount > len(members) && time.Since(progressAt) > p.MemberTimeout {
			slog.Warn("gave up on members", "stage", stage, "count", len(members)-markedCount)
			return shown, nil
		}
		if err := concurrent.Sleep(ctx, pollInterval); err != nil {
			return shown, fmt.Errorf("%d of %d members have marked the stage %q: %w", markedCount, len(members), stage, err)
		}
	}
}

// waitForNextMarks is waitForMarks for those of members that have marked previousStage, so that a failed member costs one timeout.
func (p *Participant) waitForNextMarks(ctx context.Context, previousStage, stage string, members []workload.Member) (marks, error) {
	previous := marks{}
	if err := p.readMarks(ctx, previousStage, previous); err != nil {
		return nil, err
	}
	return p.waitForMarks(ctx, stage, previous.selectMarked(members))
}

// passServerStage marks stage on a server, and waits for the marks of the servers that have marked previousStage.
func (p *Participant) passServerStage(ctx context.Context, previousStage, stage string) error {
	if p.IsServer() {
		if err := p.markStage(ctx, stage); err != nil {
			return err
		}
	}
	_, err := p.waitForNextMarks(ctx, previousStage, stage, p.Plan.listServers())
	return err
}
