package commit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkSegment(b *testing.B) {
	g := newGenerator(1, 1)
	g.generateClinicCommits(1)
	for _, workload := range []struct {
		name    string
		commits []Commit
	}{
		{"one-commit", []Commit{g.generateCommit(4, g.generateClinicOperation, nil)}},
		{"one-epoch", g.generateClinicCommits(SegmentOperationCount)},
		{"640-epochs", newGenerator(1, 640).generateClinicCommits(SegmentOperationCount)},
		{"large-commit", []Commit{g.generateCommit(100_000, g.generateClinicOperation, nil)}},
	} {
		segment := EncodeSegment(workload.commits)
		size, err := segment.DecodeSize()
		require.NoError(b, err)
		runBenchmark := func(name string, process func() error) {
			b.Run(workload.name+"/"+name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := process(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.OperationCount), "ns/row")
				b.ReportMetric(float64(len(segment.Headers)+len(segment.Bodies))/float64(size.OperationCount), "bytes/row")
			})
		}
		runBenchmark("encode", func() error { EncodeSegment(workload.commits); return nil })
		runBenchmark("decode", func() error { _, err := segment.Decode(); return err })
		runBenchmark("decode-headers", func() error { _, err := DecodeHeaders(segment.Headers); return err })
	}
}
