# internal/storage/store/options.go
# This breaks nothing. Transactions spill, and merges run in steps, from 512 KiB instead of 32 MiB.
s/cmp.Or(o.StepBytes, maxStepBytes)/512 << 10/
