# internal/storage/store/apply.go
s/^\t\tif count == len(batches) {/if count < len(batches) { println("trace: splitting a merge") }; &/
