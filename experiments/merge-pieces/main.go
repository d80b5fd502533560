// Command merge-pieces applies the commits that one stopped store lacks of another, in pieces of a given size, to a copy of
// the former. It prints the processor time and the disk writes, with the compactions that follow. See journal/merge-in-pieces.md.
//
//	go run ./experiments/merge-pieces -operations 1000 FIXTURE/server/store FIXTURE/laptop01/store
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"runtime/pprof"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/memory"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
	"meshdb/internal/testing/bench/measure"
)

var cacheMebibytes = flag.Int64("cache", 48, "size of the block cache in MiB")

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// openCopy opens a copy of a store, which closeCopy deletes.
func openCopy(directory string) (opened *store.Store, closeCopy func()) {
	copied := fmt.Sprintf("%s-copy%d", directory, os.Getpid())
	exitOnError(cluster.CopyDirectory(directory, copied))
	opened, err := store.Open(store.Options{Directory: copied, Node: "experiment", CacheBytes: *cacheMebibytes << 20})
	exitOnError(err)
	return opened, func() { exitOnError(errors.Join(opened.Close(), os.RemoveAll(copied))) }
}

// readPieces returns the commits outside held, as lists of segments with about operationCount operations in each list.
func readPieces(directory string, held causal.Coverage, operationCount int) (pieces [][]commit.Batch, totalCount int) {
	source, closeSource := openCopy(directory)
	defer closeSource()
	view := source.AcquireView()
	defer view.Release()
	var piece []commit.Batch
	var commits []commit.Commit
	pieceCount, segmentCount := 0, 0
	exitOnError(view.ScanLog(false, func(block *commitlog.Block) error {
		stored, err := block.GetCommits()
		for _, next := range stored {
			if held.Covers(next.Dot) {
				continue
			}
			commits, pieceCount, segmentCount = append(commits, next), pieceCount+next.OperationCount, segmentCount+next.OperationCount
			if pieceCount >= operationCount || segmentCount >= commit.SegmentOperationCount {
				piece, commits, segmentCount = append(piece, commit.Batch{Segment: commit.EncodeSegment(commits)}), nil, 0
			}
			if pieceCount >= operationCount {
				pieces, piece, totalCount, pieceCount = append(pieces, piece), nil, totalCount+pieceCount, 0
			}
		}
		return err
	}))
	if len(commits) > 0 {
		piece = append(piece, commit.Batch{Segment: commit.EncodeSegment(commits)})
	}
	return append(pieces, piece), totalCount + pieceCount
}

func readIdleUsage() measure.Usage {
	exitOnError(measure.WaitForCompactions(context.Background(), os.Getpid()))
	usage, err := measure.ReadUsage(os.Getpid())
	exitOnError(err)
	return usage
}

func printReplayTime(options store.Options) {
	crashed := options.Directory + "-crashed"
	exitOnError(cluster.CopyDirectory(options.Directory, crashed))
	options.Directory = crashed
	start := time.Now()
	opened, err := store.Open(options)
	exitOnError(err)
	fmt.Printf("opened after a crash in %.2f s\n", time.Since(start).Seconds())
	exitOnError(errors.Join(opened.Close(), os.RemoveAll(crashed)))
}

func main() {
	operationCount := flag.Int("operations", 1000, "operations in a piece")
	profilePath := flag.String("cpu-profile", os.DevNull, "file for the processor profile")
	replayMegabytes := flag.Uint64("replay", 0, "if positive, only time the start after a crash with this many MB of write-ahead log")
	flag.Parse()
	memory.TuneCollector()
	memory.ConfigureServer(*cacheMebibytes << 20)
	target, closeTarget := openCopy(flag.Arg(1))
	defer closeTarget()
	pieces, totalCount := readPieces(flag.Arg(0), target.GetGraph().SelectAll().ToCoverage(), *operationCount)
	profile, err := os.Create(*profilePath)
	exitOnError(err)
	before := readIdleUsage()
	exitOnError(pprof.StartCPUProfile(profile))
	start := time.Now()
	for _, piece := range pieces {
		_, err := target.Apply(context.Background(), piece)
		exitOnError(err)
		if *replayMegabytes > 0 && target.GetDatabase().Metrics().WAL.Size >= *replayMegabytes*1e6 {
			printReplayTime(target.GetOptions())
			return
		}
	}
	duration, after, millions := time.Since(start), readIdleUsage(), float64(totalCount)/1e6
	pprof.StopCPUProfile()
	metrics := target.GetDatabase().Metrics()
	fmt.Printf("pieces of %d, per million operations: %.2f s, %.1f CPU s, %.0f MB written; then %d MB in %d levels\n",
		*operationCount, duration.Seconds()/millions, (after.CPUSeconds-before.CPUSeconds)/millions,
		(after.WrittenMegabytes-before.WrittenMegabytes)/millions, metrics.Total().TablesSize/1e6, metrics.ReadAmp())
	total := metrics.Total()
	fmt.Printf("  peak memory %.0f MB; logged %d MB, flushed %d, ingested %d, compacted %d\n", after.PeakMegabytes,
		metrics.WAL.BytesIn/1e6, metrics.Levels[0].TableBytesFlushed/1e6, total.TableBytesIngested/1e6, total.TableBytesCompacted/1e6)
}
