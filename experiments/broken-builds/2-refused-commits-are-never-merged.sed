# internal/sync/replication/refusal.go
# With: faults/corrupt-segments.sed
# Flags: --gc-age 10m --faults pause
# The commits of an invalid segment stay out of every merge, also when they arrive intact.
s/if m.hasRetried = len(m.firstRefused) > 0 /if m.hasRetried = false /
