# internal/store/options.go
# This breaks nothing. Rows go first from 1,024 operations instead of 262,144.
s/cmp.Or(o.MinDeferredWeight, minDeferredWeight)/minDeferredWeight \/ 256/
