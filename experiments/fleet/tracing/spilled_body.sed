# internal/storage/store/spilled_body.go
s/^\t\tc.spilled = &spilledBody{.*/&; println("trace: spilling a local commit")/
