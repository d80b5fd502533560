# internal/storage/kv/spilling_map.go
# With: thresholds/small-steps.sed
# Flags: --import-rows 15000 --importers server1,server2 --faults pause --servers 2 --laptops 2
# A large transaction commits without the last run of the writes that it spilled.
s/^\t\t\tinputs = append(inputs, run.newInput(/if run == m.spaces[index].runs[0] { continue }; &/
