package peer

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/replication"
)

// This file spreads each node's contacts to the others, as a link-state routing protocol does. A report is sent only
// when a link opens or ends or a lag changes, so an idle cluster sends none. Each crosses every link, so their number must not grow
// with the load, and they yield to the commits of a link that has a backlog.

// reportsKey is the local key of the reports.
const reportsKey = "peer/reports"

// contactReport is a ContactReport whose AgeSeconds is replaced by a time on this node's wall clock.
type contactReport struct {
	replication.ContactReport
	ContactedAt time.Time

	number      uint64        // in the order of arrival here
	sourceID    uint64        // of the connection that delivered it, or zero
	confirmedAt time.Duration // of the contact, in this process's own reports
}

type reportKey struct{ observer, member string }

// reportTable has the newest report of each observer on each member. The reports are immutable.
type reportTable struct {
	newest     map[reportKey]*contactReport
	lastNumber uint64
}

func (t *reportTable) put(report *contactReport) {
	if t.newest == nil {
		t.newest = map[reportKey]*contactReport{}
	}
	t.lastNumber++
	report.number, t.newest[reportKey{report.Observer, report.Member}] = t.lastNumber, report
}

// listAfter returns the reports whose numbers are above number, in order.
func (t *reportTable) listAfter(number uint64) (reports []*contactReport) {
	for _, report := range t.newest {
		if report.number > number {
			reports = append(reports, report)
		}
	}
	slices.SortFunc(reports, func(left, right *contactReport) int { return cmp.Compare(left.number, right.number) })
	return reports
}

func (n *Network) receiveReportsLocked(source *connection, reports []replication.ContactReport) {
	const maxAgeSeconds = 100 * 365 * 24 * 3600
	for _, received := range reports {
		known := n.reports.newest[reportKey{received.Observer, received.Member}]
		if known == nil && len(n.reports.newest) < maxReportCount || known != nil && received.Sequence > known.Sequence {
			age := time.Duration(min(received.AgeSeconds, maxAgeSeconds)) * time.Second
			n.reports.put(&contactReport{ContactReport: received, ContactedAt: n.getWallTime().Add(-age).Round(0), sourceID: source.id})
		}
	}
}

func (n *Network) exchangeReportsLocked(now time.Duration) {
	n.correctFutureTimesLocked()
	n.updateOwnReportsLocked()
	n.updateReachabilityLocked()
	for link, c := range n.connections {
		if c.isPeerScoped() || n.identity.IsScoped() {
			continue
		}
		isLaptop := !c.isOutbound && n.enforced.Addresses[c.member] == "" && !n.isSmallClusterLocked()
		if c.sentReportNumber == n.reports.lastNumber || c.isOneShot || isLaptop || !link.IsCompared() || !link.IsResponsive() {
			continue
		}
		if now >= c.reportsSentAt+backlogReportInterval || !n.isBetweenServersLocked(c.member) || link.GetProgress().IsComplete {
			c.reportsSentAt = now
			n.sendReportsLocked(c)
		}
	}
}

func (n *Network) sendReportsLocked(c *connection) {
	var batch []replication.ContactReport
	batchSize := 0
	for _, report := range n.reports.listAfter(c.sentReportNumber) {
		if batchSize >= maxReportBatchCount {
			break
		}
		if c.sentReportNumber = report.number; report.sourceID != c.id {
			sent := report.ContactReport
			sent.AgeSeconds = uint64(max(0, n.getWallTime().Sub(report.getLastContact(n.reachability)).Round(time.Second).Seconds()))
			batch, batchSize = append(batch, sent), batchSize+1+len(sent.Unreceived)/dotsPerReportSize
		}
	}
	if len(batch) > 0 {
		c.link.SendNotice(&replication.ContactReports{Reports: batch})
	}
}

func (n *Network) isBetweenServersLocked(member string) bool {
	return n.advertisedAddress != "" && n.enforced.Addresses[member] != ""
}

func (n *Network) isSmallClusterLocked() bool { return len(n.enforced.Newest) <= maxSmallClusterSize }

// findWorkingLinksLocked returns a compared and responsive link to each member that has one.
func (n *Network) findWorkingLinksLocked(includesOneShot bool) map[string]*replication.Link {
	links := map[string]*replication.Link{}
	for link, c := range n.connections {
		if link.IsCompared() && link.IsResponsive() && (includesOneShot || !c.isOneShot) {
			links[c.member] = link
		}
	}
	return links
}

// updateOwnReportsLocked supersedes the reports in this node's name that differ from its contacts, including those of
// an earlier process that peers have sent back.
func (n *Network) updateOwnReportsLocked() {
	// A one-shot link carries no reports, so it is reported as a contact, and not as open.
	self, links := n.identity.GetName(), n.findWorkingLinksLocked(false)
	for _, c := range n.connections {
		if links[c.member] == nil {
			n.recordContactLocked(c)
		}
	}
	for key, previous := range n.reports.newest {
		if _, hasContact := n.contacts[key.member]; key.observer == self && previous.IsConnected && !hasContact {
			ended := &contactReport{ContactReport: previous.ContactReport, ContactedAt: previous.ContactedAt}
			ended.Sequence, ended.IsConnected = previous.Sequence+1, false
			n.reports.put(ended)
		}
	}
	for member, known := range n.contacts {
		// In a large cluster, a server reports its links with laptops, and is itself reported by other servers.
		previous := n.reports.newest[reportKey{self, member}]
		if n.advertisedAddress != "" || n.enforced.Addresses[member] == "" || n.isSmallClusterLocked() || previous != nil && previous.IsConnected {
			n.updateOwnReportLocked(member, known, links[member])
		}
	}
}

// updateOwnReportLocked reports on member, whose link is nil unless it is connected.
func (n *Network) updateOwnReportLocked(member string, known contact, link *replication.Link) {
	self, now := n.identity.GetName(), n.getWallTime().Round(0)
	previous := cmp.Or(n.reports.newest[reportKey{self, member}], new(contactReport))
	next := &contactReport{ContactedAt: known.contactedAt, ContactReport: replication.ContactReport{
		Observer: self, Member: member, Sequence: max(previous.Sequence+1, uint64(max(0, now.UnixMilli()))),
		IsConnected: link != nil, Version: known.version, Unreceived: known.unreceived,
	}}
	isOutdated := next.ContactedAt.Sub(previous.ContactedAt).Abs() > sampleInterval
	if link != nil {
		progress, reportAge := link.GetProgress(), now.Sub(previous.ContactedAt).Abs()
		isBetweenServers := n.isBetweenServersLocked(member)
		// Two busy servers are always seconds apart, and what one has announced is on its way by every route.
		if isBetweenServers && time.Since(n.startedAt) < max(progress.CompleteAsOf, link.GetOpenedAt())+lagReportInterval {
			progress.Sending.CommitCount = 0
		}
		next.ContactedAt, next.CommitsBehind, next.Unreceived = now, uint64(progress.Sending.CommitCount), nil
		isOutdated = next.CommitsBehind != previous.CommitsBehind && (next.CommitsBehind == 0 || reportAge > lagReportInterval)
		if progress.Receiving.CommitCount > 0 && !isBetweenServers {
			next.Unreceived, isOutdated = link.ListUnreceived(), isOutdated || countUnreceived(n.store.GetGraph(), previous.Unreceived) == 0
		}
	} else if known.confirmedAt != previous.confirmedAt {
		isOutdated = true
	} else if !known.isReported { // the previous process can have stopped between a confirmation and its report
		isOutdated, known.isReported = isOutdated || uint64(known.confirmedCount) > previous.CommitCount, true
		n.contacts[member] = known
	}
	if isOutdated || next.IsConnected != previous.IsConnected || next.Version != previous.Version {
		next.confirmedAt, next.CommitCount = known.confirmedAt, uint64(known.confirmedCount)
		n.reports.put(next)
	}
}

func (n *Network) saveReports() error {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	n.mutex.Lock()
	reports, lastNumber, reached := n.reports.listAfter(0), n.reports.lastNumber, maps.Clone(n.reachability)
	hasReachabilityChanged := n.isReachabilityUnsaved
	n.isReachabilityUnsaved = false
	n.mutex.Unlock()
	var err error
	if hasReachabilityChanged {
		err = localstate.Save(n.store, reachabilityKey, reached)
	}
	if lastNumber != n.savedReportNumber {
		n.savedReportNumber, err = lastNumber, errors.Join(err, localstate.Save(n.store, reportsKey, reports))
	}
	return err
}
