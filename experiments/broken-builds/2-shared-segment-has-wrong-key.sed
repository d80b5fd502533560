# internal/storage/commitlog/combiner_cache.go
# Flags: --servers 1 --laptops 2 --import-rows 20000 --gc-age 10m --faults pause
# All stored segments share one entry of the cache.
s/string(kv.EncodeNumbers(stored.bodyID))/""/
