# internal/storage/store/apply.go
# With: faults/change-batch.sed
# Flags: --import-rows 2000 --importers server1,server2,server3,server4 --rate 60 --gc-age 10m
# The first job of a split merge applies a wrong key.
s/^\t\tif count == len(batches) {/if count < len(batches) { batches[0] = batches[0].ChangeKeys() }; &/
