package replication

import "time"

// A download that changes the scope must include every local commit. If the application commits more often than a download takes, none does. After
// two such deferrals in sequence, the driver therefore delays local commits until a download is installed, provided that this is likely to be brief.

const (
	// maxWritePause bounds that delay. A download that has taken more than half of it causes none.
	maxWritePause = 5 * time.Second
	// writePauseLeadTime lets the commits that began before the pause finish before the next request.
	writePauseLeadTime = 50 * time.Millisecond
	// writePauseInterval is the minimum time between the starts of two pauses without an installed download.
	writePauseInterval = time.Minute
)

// writePause is the state of that delay. An installed download resets it.
type writePause struct {
	deferralCount       int
	link                *Link // nil before the first pause
	endsAt, nextStartAt time.Duration
}

// NeedsWritePause reports whether the driver should delay replicated local commits.
func (m *Machine) NeedsWritePause() bool {
	return m.writePause.link != nil && m.now < m.writePause.endsAt && m.writePause.link.scopeExchange.canDownload() && !m.writePause.link.isClosed
}

// updateWritePause takes a download that lacked a local commit, and reports whether that has started a pause.
func (i *scopeImport) updateWritePause() bool {
	m := i.link.machine
	pause := &m.writePause
	pause.deferralCount++
	if pause.deferralCount >= 2 && m.now >= pause.nextStartAt && m.now-i.startedAt <= maxWritePause/2 && i.link.scopeExchange.isClient() {
		pause.link, pause.endsAt, pause.nextStartAt = i.link, m.now+maxWritePause, m.now+writePauseInterval
		return true
	}
	return false
}
