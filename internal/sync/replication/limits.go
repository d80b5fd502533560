package replication

import (
	"time"

	"meshdb/internal/model/commit"
)

// Sizes. Together they bound the memory that a peer can make this node use.
const (
	// MaxMessageBytes bounds a message. The largest is a request with a range for each of maxEpochCount epochs.
	MaxMessageBytes = 32 * maxEpochCount
	// MaxItemBytes bounds a segment or snapshot chunk. It leaves room for a largest commit that does not
	// compress. The buffer grows in proportion to the bytes that arrive.
	MaxItemBytes = commit.MaxSegmentBodyBytes + commit.MaxSegmentHeaderBytes + 64<<20
	// maxEpochCount bounds the epochs in which a peer can be ahead of this node, not counting those that have expired there.
	maxEpochCount = 1 << 23
	// maxListLength bounds a list that does not have an element for each epoch.
	maxListLength = 1 << 20
	// maxDictionaryEpochCount bounds the epochs that a link's announcements can name by index.
	maxDictionaryEpochCount = 1 << 14
	// maxTextBytes bounds a name, or the reason in a Close, which ends up in the log.
	maxTextBytes = 1024
	// dataBytes is the payload of a Data message: one TLS record. Other messages pass between two of them.
	dataBytes = 16<<10 - 64
	// minDataBytes is that payload in a small window. It takes 250 ms at 64 kbit/s.
	minDataBytes = 2 << 10

	// maxRequestCount bounds a link's unanswered requests. At one announcement per announcementInterval,
	// it fills a round trip of 400 ms.
	maxRequestCount = 8
	// maxResponseCount adds two requests that have moved to the link (hasFreeSlot), and a snapshot.
	maxResponseCount = maxRequestCount + 3
	// maxBufferedBytes bounds a link's received segments that wait for a decoder, and so its window:
	// enough for 800 Mbit/s over 80 ms.
	maxBufferedBytes = 8 << 20
	// maxTotalBufferedBytes stops new requests while small segments, or those of closed links, wait to be applied.
	maxTotalBufferedBytes = 16 * maxBufferedBytes
	// initialWindowBytes fills 256 kbit/s over 500 ms. minWindowBytes fills 64 kbit/s when credits queue too.
	initialWindowBytes = 16 << 10
	minWindowBytes     = 12 << 10
	// A response of up to maxSmallResponseBytes passes larger ones. A larger segment is relayed.
	maxSmallResponseBytes = 32 << 10
	// readAheadBytes is how much of a response is read from the store before it is sent.
	readAheadBytes = 1 << 20

	// Reading a response of minBulkCommitCount is bulk work. An item that takes bulkReadTimeout no longer delays those of others.
	minBulkCommitCount = 512
	bulkReadTimeout    = 20 * time.Millisecond

	// maxSharedReadCount responses of up to maxSharedReadBytes are kept for other links that request the same
	// commits: those of the last few announcements.
	maxSharedReadCount = 8
	maxSharedReadBytes = 256 << 10

	// A batch closes at any of these limits. Larger batches cost the store less per operation. Segments stay
	// encoded in memory, and the decoded size is temporary disk space.
	maxBatchOperationCount = 3_000_000
	maxBatchItemBytes      = 72 << 20
	maxBatchDecodedBytes   = 1 << 30
	// maxHeldItemBytes bounds the batch that is applied together with the next, which a laptop's 512 MB allow. A
	// link that fills a batch is fast enough to deliver the next while its first segments are decoded.
	maxHeldItemBytes = 80 << 20
	// minBulkApplyBytes is the size from which an Apply reads blocks all over the store.
	minBulkApplyBytes = 128 << 10
	// smallSegmentBytes is the size up to which a request's first segment is decoded whatever
	// else waits, so that segments with missing dependencies cannot starve other links.
	smallSegmentBytes = 1 << 20

	// maxRefusedEpochCount bounds the epochs whose refused commits are remembered.
	maxRefusedEpochCount = 1 << 14
	// maxPartialItemCount bounds the interrupted items kept for a later connection: a clinic's laptops.
	maxPartialItemCount = 16
	// maxExportCount bounds the open snapshots, each of which holds a view and a few chunks, and maxActiveExportCount those that
	// are not waiting for a slow link. Further requests wait.
	maxExportCount, maxActiveExportCount = 128, 16
	// maxHolderEpochCount bounds the epochs with a HolderQuery on one link: one for each SQL connection.
	maxHolderEpochCount = 1024
)

// Relayed segments.
const (
	// A segment has blocks of up to blockBytes, or maxBlockCount larger ones. One above maxRelayedBytes, or with more than
	// maxOfferEntryCount ranges and dependencies, travels from log to log.
	blockBytes         = dataBytes / 2
	maxBlockCount      = 64
	maxRelayedBytes    = 8 << 20
	maxOfferEntryCount = 1024
	// maxRelayedCount is twice the segments of 2,000 laptops with 50,000 operations each.
	maxRelayedCount         = 16384
	maxUnacceptedOfferCount = 1024
	// maxAllocatedBytes bounds the incomplete segments, and maxCachedBytes the applied ones: 50 s at 10 Mbit/s.
	maxAllocatedBytes = 48 << 20
	maxCachedBytes    = 64 << 20
	// With fewer than minBlockRequestCount requests, a slow link is idle while the next one travels.
	minBlockRequestCount = 2
	maxBlockRequestCount = maxBufferedBytes / blockBytes
	// maxRebuildCount bounds the segments that a link is rebuilding, or has rebuilt and not yet sent.
	maxRebuildCount = 4
	// selectionSegmentCount is the number of segments among which a block is chosen. From 4 to 16 it made no difference.
	selectionSegmentCount = 8
	// stalledGroupCount is the segments of one clinic's laptops.
	stalledGroupCount = 64

	availabilityInterval = 50 * time.Millisecond
	reassignmentInterval = 250 * time.Millisecond
	cacheTrimInterval    = time.Second
	// A block is requested from a second neighbour after blockTimeout, two round trips, and the time that the fastest link needs for the blocks up to it.
	blockTimeout = 2 * time.Second
	// A segment of which no neighbour has a missing block for stallTimeout is requested from a log that has it.
	stallTimeout = time.Second
	// While more segments are on their way, the complete ones are merged when their bytes have waited maxMeanBulkDelay on
	// average, or are both minEarlyMergeBytes and earlyMergeFactor times the incomplete ones.
	maxMeanBulkDelay   = 16 * time.Second
	minEarlyMergeBytes = 3 << 20
	earlyMergeFactor   = 2
	// If other commits depend on them, or they complete a node's edits and no segment has followed for stallTimeout, they wait
	// only for bulkIdleFactor times the last bulk merge's duration.
	bulkIdleFactor = 3
	// splitInterval paces the search for commits that need not wait with the rest of their segment.
	splitInterval = 50 * time.Millisecond
)

// Live traffic between servers.
const (
	// A node is congested from a median response delay of minCongestedDelay. The estimate moves by at least
	// minResponseDelayStep, up to maxResponseDelay, and expires after that long without a response.
	minCongestedDelay    = loadedAnnouncementInterval / 2
	minResponseDelayStep = 5 * time.Millisecond
	maxResponseDelay     = 10 * time.Second
	// A congested round lasts until it has minRoundBytesPerEpoch, of which about 200 are overhead among 100 writers.
	minRoundBytesPerEpoch = 2048
	maxRoundDuration      = 2 * time.Second
	// A congested link's window holds what the node receives in congestedWindowDuration. It has one request at a time, of
	// congestedRequestWindowCount windows, and a merge takes congestedMergeWindowCount.
	congestedWindowDuration     = 250 * time.Millisecond
	congestedRequestWindowCount = 2
	congestedMergeWindowCount   = 5
	// A response on such a link is overdue after queueAllowanceFactor times the median delay.
	queueAllowanceFactor = 3
	// maxRelayedLiveEpochCount bounds the epochs of a live segment that is relayed. One of more suits only the node that requested it.
	maxRelayedLiveEpochCount = 4
	// maxPingAllowance bounds what congestion adds to unresponsiveTimeout.
	maxPingAllowance = 5 * time.Second
	// A link keeps up to maxSetSampleCount samples of the peer's set, each of up to maxSampledEpochCount epochs.
	minSetSampleInterval = 200 * time.Millisecond
	maxSetSampleCount    = 256
	maxSampledEpochCount = 1024
)

// Timeouts.
const (
	// announcementInterval is the least time between announcements. A commit after a quiet spell is announced
	// at once, and under load neither messages nor the receivers' fsyncs grow with the commit rate.
	announcementInterval = 50 * time.Millisecond
	// From minLoadedCommitRate commits a second, it is loadedAnnouncementInterval on links of minWideAreaRoundTrip or more.
	loadedAnnouncementInterval = 250 * time.Millisecond
	minLoadedCommitRate        = 250
	minWideAreaRoundTrip       = 20 * time.Millisecond

	// A link takes a checkpoint at most every checkpointInterval. One that stays incomplete for maxCompleteLag is a
	// backlog, and no longer the commits that are in flight under continuous writes.
	checkpointInterval = 500 * time.Millisecond
	maxCompleteLag     = 2 * time.Second
	// A response of which only a few segments are sent after measurementDelay is read once more, to report its size.
	measurementDelay = 500 * time.Millisecond

	// A segment waits for the rest of its response before it is applied, for the response's age over
	// batchDelayDivisor, within these bounds. A slow link then shows its first commits early, and applies
	// several segments in each later pass over the tables.
	minBatchDelay     = 400 * time.Millisecond
	maxBatchDelay     = 8 * time.Second
	batchDelayDivisor = 4
	// maxUploadWait is the interval at which laptops dial their server, and so the spread of their links after an outage.
	maxUploadWait = time.Second

	// A silent link is pinged after minPingInterval. While nothing else happens, the side that accepted it repeats that after maxPingInterval.
	minPingInterval = time.Second
	maxPingInterval = 95 * time.Second
	// That side also sends a keep-alive after shortKeepaliveInterval, or longKeepaliveInterval once the link has been idle for
	// shortKeepaliveDuration. The side that dialled pings when one is keepaliveMargin late, and so is already dialling when a
	// longer outage ends. A day costs under 1 MB with packet headers (journal/link-up.md).
	shortKeepaliveInterval = 4 * time.Second
	longKeepaliveInterval  = 32 * time.Second
	shortKeepaliveDuration = time.Hour
	keepaliveMargin        = 500 * time.Millisecond
	// A link whose ping is unanswered for unresponsiveTimeout and two round trips gets no request and is replaced. It is closed
	// only after deadTimeout, because it may be the only one.
	unresponsiveTimeout = 1250 * time.Millisecond
	deadTimeout         = 15 * time.Second
	// A connection seldom survives a sleep, which the driver takes up to a second to notice.
	unresponsiveTimeoutAfterSleep = 400 * time.Millisecond
	// heartbeatInterval is the longest that a receiver stays silent. The sender's pings wait behind its data.
	heartbeatInterval = 500 * time.Millisecond

	// A link's data may queue for minQueueDelayTarget and half a round trip. Blocks have to keep two queues filled, the
	// sender's uplink and the receiver's downlink, which they share with other links.
	minQueueDelayTarget      = 50 * time.Millisecond
	minBlockQueueDelayTarget = 2 * minQueueDelayTarget
	// maxRoundTripQueueDelay bounds that half. A link that opens on a standing queue measures it as its round trip, and would
	// otherwise multiply the queue.
	maxRoundTripQueueDelay = 300 * time.Millisecond
	// clockDriftDivisor allows two nodes' monotonic clocks to differ by 200 parts per million.
	clockDriftDivisor = 5000

	// ratePeriod is the time over which the rate of a link with unanswered requests is measured.
	ratePeriod = time.Second
	// chunkTimeout is how long the sender of a snapshot may take to begin a chunk before its link counts as slow.
	chunkTimeout = 10 * time.Second
	// drainTimeout is how long a link that cannot receive stays open after its last response, for the peer's next request.
	drainTimeout = 5 * time.Second
	// receiveRetryDelay is how long such a link only sends before it requests commits again.
	receiveRetryDelay = 30 * time.Second
	// fastRate, in bytes per ratePeriod, is where a link delivers about as fast as the store applies.
	fastRate = 4 << 20
	// For penaltyDuration after requests were moved off a link, it gets a request only for commits that
	// no other link has announced within penaltyDelay.
	penaltyDuration = 30 * time.Second
	penaltyDelay    = time.Second
	// slowRateBackoffFactor multiplies the time until a slow snapshot or history tries another slow link again.
	slowRateBackoffFactor = 8

	// resumeTimeout is how long a partial item or a snapshot waits for its peer to reconnect.
	resumeTimeout = 5 * time.Minute
)
