// Command abbreviation measures the backlog of a `meshbench return` fixture in each encoding, and expands it on the laptop.
//
//	go run ./experiments/abbreviation FIXTURE/server/store FIXTURE/laptop01/store
package main

import (
	"fmt"
	"log"
	"os"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/keyprefix"
	"meshdb/internal/storage/store"
)

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func readBacklog(server, laptop *store.Store) (segments []*commit.Segment, err error) {
	var ranges []causal.Range
	for _, record := range server.GetGraph().ListRecords() {
		if held, _ := laptop.GetGraph().GetRecord(record.Epoch); held.Last < record.Last {
			ranges = append(ranges, causal.Range{Epoch: record.Epoch, First: held.Last + 1, Last: record.Last})
		}
	}
	view := server.AcquireView()
	defer view.Release()
	err = view.ReadSegments(ranges, func(segment *commit.Segment) error {
		segments = append(segments, segment)
		return nil
	})
	return segments, err
}

func measureEncoding(name string, segments []*commit.Segment, byteCount int, encode func(*commit.Segment) *commit.Segment) {
	start, headerBytes := time.Now(), 0
	for _, segment := range segments {
		encoded := encode(segment)
		byteCount, headerBytes = byteCount+len(encoded.Headers)+len(encoded.Bodies), headerBytes+len(encoded.Headers)
	}
	fmt.Printf("%-50s %9d bytes, %d of headers, %.1f s\n", name, byteCount, headerBytes, time.Since(start).Seconds())
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("expected the store directories of a server and a laptop")
	}
	server := requireResult(store.Open(store.Options{Directory: os.Args[1], Node: "server", DisableBackgroundWork: true}))
	defer server.Close()
	laptop := requireResult(store.Open(store.Options{Directory: os.Args[2], Node: "laptop", DisableBackgroundWork: true}))
	defer laptop.Close()
	segments := requireResult(readBacklog(server, laptop))
	measureEncoding("as stored", segments, 0, func(segment *commit.Segment) *commit.Segment { return segment })
	measureEncoding("encoded again", segments, 0, func(segment *commit.Segment) *commit.Segment {
		return commit.EncodeSegment(requireResult(segment.Decode()))
	})
	var batches []commit.Batch
	for _, sampleCount := range []int{0, 4, 16} {
		var builder commit.DictionaryBuilder
		for _, segment := range segments[:min(sampleCount, len(segments))] {
			builder.AddCommits(requireResult(segment.Decode()))
		}
		dictionary, encoded, err := builder.Build()
		name := fmt.Sprintf("names, and a dictionary of %d segments (%d KB)", sampleCount, len(requireResult(encoded, err))/1000)
		batches = nil
		measureEncoding(name, segments, len(encoded), func(segment *commit.Segment) *commit.Segment {
			batches = append(batches, commit.Batch{Segment: requireResult(server.AbbreviateSegment(segment, dictionary)), Dictionary: dictionary})
			return batches[len(batches)-1].Segment
		})
	}
	var expander keyprefix.Expander
	view, start := laptop.AcquireView(), time.Now()
	defer view.Release()
	for _, batch := range batches {
		requireResult(expander.Expand(view.GetState(), batch))
	}
	fmt.Printf("expanded and verified in %.1f s\n", time.Since(start).Seconds())
}
