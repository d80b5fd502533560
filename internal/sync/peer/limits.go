package peer

import "time"

// Sizes.
const (
	// maxHandshakeCount bounds the unauthenticated connections. Further ones wait in the listener's backlog.
	maxHandshakeCount = 256
	// maxConnectionCount lets a fleet of 2,000 fall back to its last server.
	maxConnectionCount = 4096
	// maxQueuedMessageCount is eight times the messages in the largest window. Only a peer that grants
	// credit or sends pings without reading can reach it.
	maxQueuedMessageCount = 4096

	// From minBulkMessageCount, messages are written as bulk work, in groups of up to maxGroupedMessageCount. A group that takes
	// bulkWriteTimeout is waiting for its socket, and uses no core.
	minBulkMessageCount, maxGroupedMessageCount = 4, 32
	bulkWriteTimeout                            = 3 * time.Millisecond

	// minFlushedBytes is the size from which a TLS record ends with its last message.
	minFlushedBytes = 2 << 10
	// maxStartupCutCount is the number of cut connections after which a starting node stops waiting for a peer.
	maxStartupCutCount = 4
	// maxReportCount lets each of 2,000 members have met 30 others. maxReportBatchCount, at about 70 bytes a report,
	// bounds what a link carries in one sampleInterval. Every dotsPerReportSize unreceived commits count as another report.
	maxReportCount      = 1 << 16
	maxReportBatchCount = 64
	dotsPerReportSize   = 6
	// maxSmallClusterSize is the member count up to which laptops get contact reports too. At a few reports a day for
	// each member, more would not fit an idle laptop's 1 MB a day.
	maxSmallClusterSize = 64

	// RingCount is the number of links that a server opens. With as many inbound, 40 servers are at most 3 hops apart and 640 about 5.
	RingCount = 4
)

// Timeouts.
const (
	// completionTimeout replaces lingerTimeout for a completed sync, which the dialler reports as failed unless the last message arrives.
	completionTimeout = 10 * time.Second
	// dialGracePeriod is how long a connection attempt may take before a substitute is dialled too.
	dialGracePeriod = 1500 * time.Millisecond
	// The delay between attempts doubles from minRedialDelay to shortRedialDelay. It grows beyond that, to a
	// tenth of the outage, up to maxRedialDelay.
	minRedialDelay   = 50 * time.Millisecond
	shortRedialDelay = time.Second
	maxRedialDelay   = 15 * time.Second
	// startupConnectTimeout is how long a starting node waits for a TCP connection with a peer.
	startupConnectTimeout = 2 * time.Second
	// valueGracePeriod is how long a sync that does not wait for lazy values still tries to end with its link.
	valueGracePeriod = 250 * time.Millisecond
	// referralLifetime is how long a laptop syncs through another before it asks a server again.
	referralLifetime = 5 * time.Minute
	// A referred laptop waits up to valueLinkDialTimeout for a link to a server for lazy values, and closes it after valueLinkIdleTimeout without one.
	valueLinkDialTimeout = 10 * time.Second
	valueLinkIdleTimeout = time.Minute
	// A laptop scans the lazy values of its branches at branchValueInterval, or branchValueRetryInterval after a failure.
	branchValueInterval      = time.Hour
	branchValueRetryInterval = time.Minute
	// deliveryTimeout bounds how long a collection waits for a peer that answers but is far behind. A longer
	// catch-up costs more than the state sync that replaces it.
	deliveryTimeout = 10 * time.Second
	// stateSaveInterval is how stale the stored contact of a connected member can be after a crash.
	stateSaveInterval = time.Minute
	// maxClockError is how far in the future a time can be before it counts as that of a wrong clock.
	maxClockError = time.Minute
	// partialItemLifetime is how long the start of an interrupted commit stays on disk.
	partialItemLifetime = 24 * time.Hour
	// sampleInterval paces the measurement of rates and the exchange of contact reports.
	sampleInterval = time.Second
	// lagReportInterval is the least time between two reports that differ only in a member's lag.
	lagReportInterval = 20 * time.Second
	// backlogReportInterval is the time between two batches of reports to a server while the link has a backlog.
	backlogReportInterval = 10 * time.Second
	// While a commit waits for more replicas than have confirmed it, the neighbours are asked again at
	// intervals that double between these bounds.
	minHolderQueryInterval = 20 * time.Millisecond
	maxHolderQueryInterval = 500 * time.Millisecond
	progressInterval       = 250 * time.Millisecond
)
