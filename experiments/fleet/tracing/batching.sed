# internal/sync/replication/batching.go
s/^\t\tm.applyDeadline = min(deadline, m.nextLiveApplyAt)/&; println("trace: pacing a merge")/
