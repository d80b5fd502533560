package peer

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"meshdb/internal/model/commit"
	"meshdb/internal/sync/membership"
)

// A node appends the latest cluster version that it supports to the text of its release. The contact reports carry that text, so it reaches
// every server through nodes of any release, and needs no commit.

const clusterVersionSuffixFormat = " (cluster version %d)"

var clusterVersionSuffixPattern = regexp.MustCompile(` \(cluster version (\d+)\)$`)

// describeRelease returns the version text of this node's greetings and bundles. Receivers truncate it to membership.MaxNameBytes.
func (n *Network) describeRelease() string {
	suffix := fmt.Sprintf(clusterVersionSuffixFormat, commit.LatestClusterVersion)
	return fmt.Sprintf("%.*s%s", membership.MaxNameBytes-len(suffix), n.version, suffix)
}

// parseRelease is the inverse of describeRelease. A text without the suffix is of version 5 or earlier.
func parseRelease(text string) (release string, isOutdated bool) {
	match := clusterVersionSuffixPattern.FindStringSubmatch(text)
	if match == nil {
		return text, true
	}
	version, _ := strconv.ParseUint(match[1], 10, 64) // the maximum after an overflow
	return text[:len(text)-len(match[0])], version < commit.LatestClusterVersion
}

// recordReleaseLocked takes the describeRelease of member.
func (n *Network) recordReleaseLocked(member, text string) {
	recorded := n.contacts[member]
	recorded.version, recorded.isUnsaved = fmt.Sprintf("%.*s", membership.MaxNameBytes, text), true
	n.contacts[member] = recorded
}

// findLastReleasesLocked returns the version text of the last contact, with any member, of each selected member that has reported one.
func (n *Network) findLastReleasesLocked(isSelected func(member string) bool) map[string]string {
	releases, reportedAt := map[string]string{}, map[string]time.Time{}
	observe := func(member, text string, contactedAt time.Time) {
		if text != "" && !contactedAt.Before(reportedAt[member]) && isSelected(member) {
			releases[member], reportedAt[member] = text, contactedAt
		}
	}
	for _, report := range n.reports.newest {
		if report.Observer != n.identity.GetName() {
			observe(report.Member, report.Version, report.getLastContact(n.reachability))
		}
	}
	for member, known := range n.contacts {
		observe(member, known.version, known.contactedAt)
	}
	for link, c := range n.connections {
		if link.IsCompared() && link.IsResponsive() {
			observe(c.member, n.contacts[c.member].version, reportedAt[c.member])
		}
	}
	return releases
}

// describeVersions sets the Version and IsOutdated of members. One that has reported no release is outdated until the finalization.
func (n *Network) describeVersions(members []Member) error {
	clusterVersion, err := n.store.GetClusterVersion()
	if err != nil {
		return err
	}
	n.mutex.Lock()
	releases := n.findLastReleasesLocked(func(string) bool { return true })
	n.mutex.Unlock()
	for index := range members {
		if member := &members[index]; !member.IsSelf {
			text, isKnown := releases[member.Name]
			member.Version, member.IsOutdated = parseRelease(text)
			member.IsOutdated = member.IsOutdated && !member.IsRevoked && (isKnown || clusterVersion < commit.LatestClusterVersion)
		}
	}
	return nil
}
