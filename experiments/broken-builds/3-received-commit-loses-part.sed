# internal/storage/store/large_commit.go
# With: thresholds/small-steps.sed
# Flags: --import-rows 5000 --gc-age 10m --servers 2 --laptops 2
# A peer's large commit is merged without its first part.
s/copy(operations.AddRuns(len(runs)), runs)/copy(operations.AddRuns(len(runs)-1), runs[1:])/
