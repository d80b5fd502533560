# internal/sync/statesync/segment_staging.go
s/^\t\tr.stagedSegments.appendSegment(segment)/&; println("trace: staged a segment")/
s/^\t\t_, err := r.Apply(ctx, batches)/&; println("trace: recovered staged segments", len(batches))/
