// Package aging gives a stopped node the members and pruned epochs of years of use, in seconds.
package aging

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"meshdb/internal/app/node"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// Options describes the past to add.
type Options struct {
	// MemberCount members are enrolled, and the first RevokedCount of them revoked.
	MemberCount, RevokedCount int
	// EpochCount pruned epochs are divided among those members. Their commits changed no row.
	EpochCount int
}

// FiveYears is the past of 600 laptops that start twice a day, and of those that they replaced.
var FiveYears = Options{MemberCount: 3100, RevokedCount: 2460, EpochCount: 3_750_000}

const (
	// maxEpochLength is twice the commits of a laptop's half day.
	maxEpochLength = 1600
	// membersPerCommit keeps the settings of a commit within their limit.
	membersPerCommit = 100
)

// AgeNode adds a past to the stopped administrator in directory. Other nodes get it by their first copy, or else by a state sync.
func AgeNode(ctx context.Context, directory string, options Options) (err error) {
	if options.MemberCount < 1 || options.EpochCount < options.MemberCount {
		return fmt.Errorf("MemberCount %d must be positive and at most EpochCount %d", options.MemberCount, options.EpochCount)
	}
	aged, err := node.Open(node.Options{Directory: directory})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, aged.Close()) }()

	var settings []commit.Setting
	for index := range options.MemberCount {
		settings = append(settings, aged.Identity.DescribeAbsentMember(getMemberName(index), index < options.RevokedCount)...)
		if (index+1)%membersPerCommit == 0 || index == options.MemberCount-1 {
			commitOptions := store.CommitOptions{Kind: commit.KindMembership, Author: aged.Identity.GetName(), Settings: settings}
			if _, err := aged.Store.Begin().Commit(ctx, commitOptions); err != nil {
				return err
			}
			settings = nil
		}
	}
	return AddPrunedEpochs(ctx, aged.Store, options)
}

func getMemberName(index int) string { return fmt.Sprintf("past-%d", index) }

// AddPrunedEpochs is AgeNode for an open store, without the enrolments.
func AddPrunedEpochs(ctx context.Context, target *store.Store, options Options) error {
	return target.Ingest(ctx, store.SourceFunc(func(ingestion *store.Ingestion) error { return addRuns(ingestion, options) }))
}

func addRuns(ingestion *store.Ingestion, options Options) error {
	referenced := causal.Coverage{}
	var runs []causal.Run
	for index := range options.MemberCount {
		run := causal.Run{Node: getMemberName(index)}
		record := newPrunedRecord(run.Node, causal.Dot{})
		for range (options.EpochCount+index)/options.MemberCount - 1 {
			run.Epochs, record = run.Epochs.Append(record.GetTip(), record.Hash), newPrunedRecord(run.Node, record.GetTip())
		}
		if ingestion.SetEpoch(record); len(run.Epochs) > 0 {
			runs = append(runs, run)
		}
		referenced.Add(record.GetTip()) // so that it is no head
	}
	ingestion.DescribeCommits(0, referenced)
	_, err := ingestion.LocateEpochs(runs)
	return err
}

func newPrunedRecord(member string, continues causal.Dot) causal.EpochRecord {
	length := 1 + rand.Uint64N(maxEpochLength)
	return causal.EpochRecord{
		Epoch: causal.Epoch(max(1, rand.Uint64())), Node: member, Continues: continues, Last: length, Pruned: length,
		Hash: causal.Hash(kv.EncodeNumbers(rand.Uint64(), rand.Uint64())),
	}
}
