package valuesync

import "time"

const (
	// A link has requests for up to maxRequestedBytes or maxRequestCount values, so that it is not idle while one is synced to disk.
	// The sender holds maxRequestedBytes in memory for each priority, or one larger value.
	maxRequestedBytes = 8 << 20
	maxRequestCount   = 32
	// maxPeerTaskCount bounds a peer's unanswered requests and queries: one for each of its SQL connections, and some to spare.
	maxPeerTaskCount = 2048
	// maxOfferedCount bounds the values that a peer has offered and this node lacks.
	maxOfferedCount = 1 << 20
	// maxLaptopLookupCount bounds the missing values that a server looks for in a laptop's cache during one sync.
	maxLaptopLookupCount = 1024
	// maxSearchIDCount bounds the searches for suppliers that a node remembers, so as to forward each once.
	maxSearchIDCount = 1 << 16

	// retryDelay follows a failure of either node's disk.
	retryDelay = 5 * time.Second
	// Requests for a refused value repeat at intervals that double between these bounds.
	minRefusalDelay = time.Second
	maxRefusalDelay = 5 * time.Minute
	// Queries for holders repeat at intervals that double between these bounds.
	minHolderQueryInterval = 10 * time.Millisecond
	maxHolderQueryInterval = 500 * time.Millisecond
	// minEvictionHolderCount is the number of servers that must hold a value before its writer drops it.
	minEvictionHolderCount = 2
)
