package replication

import (
	"slices"
	"time"
)

// This file decides from which link a scoped node downloads, and when a full node asks for sealed copies.

const (
	// sourceChangeDelay lets the server of the last download connect before another one, which sends a whole copy, is asked.
	sourceChangeDelay = time.Second
	// laptopCopyInterval spaces the whole copies on a lasting link between two scoped nodes.
	laptopCopyInterval = 10 * time.Second
)

func (m *Machine) advanceScopes() {
	if m.scopes.isScoped {
		m.scheduleDownload()
	}
	for _, link := range m.links {
		if link.scopeExchange.isServer() {
			m.requestSealedCopies(link)
		}
		if link.scopeExchange.isActive() {
			link.scopeExchange.advance()
		}
	}
	for _, current := range m.scopes.imports {
		current.stageChunks()
	}
}

func (m *Machine) requestSealedCopies(link *Link) {
	s := &link.scopeExchange
	if s.holdsPeerBase || !link.requester.isUsable() || !s.peerBase.HasSealedCopies || s.isBaseArriving() || !m.isDue(s.nextImportAt) {
		return
	}
	index := slices.IndexFunc(m.scopes.imports, func(current *scopeImport) bool { return current.link.options.Member == link.options.Member })
	if index >= 0 && !m.scopes.imports[index].link.IsResponsive() {
		m.scopes.imports[index].stopReceiving()
	} else if index < 0 {
		m.startScopeImport(link, false)
	}
}

// canDownload reports whether the peer of a scoped node can have newer rows. A full node is asked before the comparison.
func (s *scopeExchange) canDownload() bool {
	l := s.link
	if !l.IsResponsive() || l.isFinishSent || l.isFinishRequested || l.drain.receiveErr != nil || s.peerFault != "" {
		return false
	}
	own := l.machine.scopes.base
	return s.isClient() || l.IsCompared() && s.peerBase.includes(own) && !own.includes(s.peerBase)
}

// selectSource prefers the link that is delivering a download, then the server of the last one, whose cursor is valid, then any full node.
func (m *Machine) selectSource() (best *Link) {
	bestRank := 0
	for _, link := range m.links {
		rank := 1
		switch current := m.findScopeImport(link); {
		case link.options.IsOneShot || link.isPeerOneShot || link.scopeExchange.isUploadOnly || !link.scopeExchange.canDownload():
			continue
		case current != nil && current.hasData:
			rank = 4
		case link.options.IsPeerScoped:
		case link.options.Member == m.scopes.base.Source:
			rank = 3
		default:
			rank = 2
		}
		if rank > bestRank {
			best, bestRank = link, rank
		}
	}
	return best
}

// scheduleDownload runs one download at a time, since each continues the one before. A requested round goes first.
func (m *Machine) scheduleDownload() {
	m.scopes.source = m.selectSource()
	selected, isRequested := m.scopes.source, false
	for _, link := range slices.Backward(m.links) {
		s, source := &link.scopeExchange, m.scopes.source
		if s.requestedRound == 0 && (source == nil || source.scopeExchange.hasDownloaded) && !m.holdsAll(link.ListLost()) {
			link.RequestDownload() // only this peer has commits that this node has lost
		}
		if s.requestedRound > s.finishedRound && s.canDownload() {
			selected, isRequested = link, true
		}
	}
	if selected == nil {
		return
	}
	for _, current := range m.scopes.imports {
		isOutdated := !current.hasData && (current.base != m.scopes.base || current.waitsForChanges && isRequested)
		if isOutdated || current.isDelayedByUpload() || current.link.options.Member != selected.options.Member || !current.link.scopeExchange.canDownload() {
			current.stopReceiving()
		}
	}
	s, base := &selected.scopeExchange, m.scopes.base
	isNewSource := !isRequested && base.Source != "" && base.Source != selected.options.Member
	if len(m.scopes.imports) == 0 && m.isDue(s.nextImportAt) && (!isNewSource || m.isDue(max(selected.openedAt, m.scopes.installedAt)+sourceChangeDelay)) {
		m.startScopeImport(selected, !isRequested && s.hasDownloaded && s.isClient())
	}
}
