# internal/naming/expansion.go
s/^\texpanded := slices.Clone(batches)/&; println("trace: expanding key prefixes of segments", len(batches))/
