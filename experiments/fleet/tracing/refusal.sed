# internal/sync/replication/refusal.go
s/^func (m \*Machine) refuseSegment(.*{$/& println("trace: refusing a segment")/
