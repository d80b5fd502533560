package scopesync

import "time"

// No shared view expires during a test, however slow the machine is.
func init() { sharingDuration = 24 * time.Hour }
