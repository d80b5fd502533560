package replication

import "meshdb/internal/model/causal"

// Notice is a message between two drivers. The machine only carries it.
type Notice interface {
	Message
	markNotice()
}

// SendNotice sends a notice on a compared link.
func (l *Link) SendNotice(notice Notice) { l.send(notice) }

// ContactReports lists reports that the receiver may not have.
type ContactReports struct{ Reports []ContactReport }

// ContactReport is what Observer knows of Member from their own connections and bundles.
type ContactReport struct {
	Observer, Member string
	// Sequence orders the reports of one Observer on one Member.
	Sequence uint64
	// AgeSeconds is the time from the contact to the sending of this message, so that no wall clocks are compared.
	AgeSeconds uint64
	// IsConnected means that the contact continues until a later report ends it.
	IsConnected bool
	// Member held CommitCount commits at the contact, and lacked CommitsBehind of Observer's.
	CommitCount, CommitsBehind uint64
	Version                    string
	// Unreceived is Link.ListUnreceived of the contact.
	Unreceived []causal.Dot
}

func (*ContactReports) markNotice() {}

func (m *ContactReports) code(c *coder) {
	codeList(c, &m.Reports, func(report *ContactReport) {
		c.codeText(&report.Observer, maxTextBytes)
		c.codeText(&report.Member, maxTextBytes)
		c.codeNumber(&report.Sequence)
		c.codeNumber(&report.AgeSeconds)
		c.codeFlag(&report.IsConnected)
		c.codeNumber(&report.CommitCount)
		c.codeNumber(&report.CommitsBehind)
		c.codeText(&report.Version, maxTextBytes)
		codeBoundedList(c, &report.Unreceived, maxUnreceivedEpochCount, c.codeDot)
	})
}

// Referral tells a laptop whose own server is down the address of another laptop of that server, to sync through.
type Referral struct{ Address string }

func (*Referral) markNotice()     {}
func (m *Referral) code(c *coder) { c.codeText(&m.Address, maxTextBytes) }

// RelayStatus says whether the sender passes on commits. It replaces the previous one, and is initially zero.
type RelayStatus struct {
	// Fault, unless empty, is why the sender merges or spreads no commit.
	Fault string
	// LacksServer is set by a laptop of a site that has no path to a server.
	LacksServer bool
	// FallbackMillis is the sender's current fallback time, in Unix milliseconds. Initially it is that of the greeting.
	FallbackMillis uint64
}

func (*RelayStatus) markNotice() {}

func (m *RelayStatus) code(c *coder) {
	c.codeText(&m.Fault, maxTextBytes)
	c.codeFlag(&m.LacksServer)
	c.codeNumber(&m.FallbackMillis)
}
