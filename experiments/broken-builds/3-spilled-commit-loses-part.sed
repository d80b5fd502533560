# internal/storage/store/spilled_body.go
# With: thresholds/small-steps.sed
# Flags: --import-rows 5000 --servers 2 --laptops 2
# A large local commit is logged whole, but its first part is not applied.
s/^\tfor _, part := range b.parts {/\tfor _, part := range b.parts[1:] {/
