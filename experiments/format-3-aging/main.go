//go:build ignore

// Command format-3-aging is meshbench's --aging-program for format 3, which stores a record for each epoch. build.sh builds it.
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"

	"meshdb/internal/app/node"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// These equal the constants of package aging.
const maxEpochLength, membersPerCommit = 1600, 100

func requireValue[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: format-3-aging DATA_DIRECTORY MEMBER_COUNT EPOCH_COUNT")
	}
	ctx, memberCount, epochCount := context.Background(), requireValue(strconv.Atoi(os.Args[2])), requireValue(strconv.Atoi(os.Args[3]))
	aged := requireValue(node.Open(node.Options{Directory: os.Args[1]}))
	var settings []commit.Setting
	names := make([]string, memberCount)
	for index := range names {
		names[index] = fmt.Sprint("past-", index)
		if settings = append(settings, aged.Identity.DescribeAbsentMember(names[index], false)...); (index+1)%membersPerCommit == 0 || index == memberCount-1 {
			requireValue(aged.Store.Begin().Commit(ctx, store.CommitOptions{Kind: commit.KindMembership, Author: aged.Identity.GetName(), Settings: settings}))
			settings = nil
		}
	}
	unlock := requireValue(aged.Store.LockMerges(ctx))
	job, tips := aged.Store.StartMergeJob(ctx), make([]causal.Dot, memberCount)
	for index := range epochCount {
		member, length := index%memberCount, 1+rand.Uint64N(maxEpochLength)
		record := causal.EpochRecord{
			Epoch: causal.Epoch(max(1, rand.Uint64())), Node: names[member], Continues: tips[member], Last: length, Pruned: length,
			Hash: causal.Hash(kv.EncodeNumbers(rand.Uint64(), rand.Uint64())),
		}
		job.Admission.Records[record.Epoch], tips[member] = record, record.GetTip()
		job.Admission.Referenced.Add(record.GetTip()) // so that it is no head
	}
	requireValue(0, job.Install())
	job.Close()
	unlock()
	requireValue(0, aged.Close())
}
