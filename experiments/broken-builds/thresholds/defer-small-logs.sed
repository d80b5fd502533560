# internal/storage/store/options.go
# This breaks nothing. Rows go first from 1,024 operations.
s/cmp.Or(o.MinDeferredWeight, minDeferredWeight)/1024/
