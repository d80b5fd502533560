# `repair` could restore obsolete local values

The second operator tester, a model, found this by reading. A store that is rebuilt from nothing takes its local values, such as the record of
lost commits, from the file with the highest number. A flush gives older values a higher number than the log that holds newer ones.

The value with the highest Pebble sequence number now wins. `TestLatestLocalValueIsRestored` in `internal/recovery/repair` shows it. The fix has no cost.
