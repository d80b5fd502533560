package peer

import (
	"meshdb/internal/base/concurrent"
	"meshdb/internal/sync/membership"
)

// publishAddress commits the advertised address, or its removal, if the cluster has another one that is not in replaced. It adds
// that one to replaced, which can be nil, and returns the membership by which it judged.
func (n *Network) publishAddress(replaced map[string]bool) (*membership.Roster, error) {
	members, err := n.members.GetRoster()
	name := n.identity.GetName()
	if err != nil || n.store.GetCommitRefusal() != nil || members.Addresses[name] == n.advertisedAddress || replaced[members.Addresses[name]] {
		return members, err
	}
	_, err = n.members.CommitSettings(n.lifetime, name, "Set the address of "+name, membership.DescribeAddress(name, n.advertisedAddress))
	if err == nil && replaced != nil {
		replaced[members.Addresses[name]] = true
	}
	return members, err
}

// maintainAddress publishes the address again when another one arrives, as it does on a restored disk. It replaces each address
// once, or two running copies of a node would never stop.
func (n *Network) maintainAddress() {
	replaced := map[string]bool{}
	for isRunning := true; isRunning; {
		members, err := n.publishAddress(replaced)
		if err != nil {
			n.logger.Error("publishing the advertised address failed", "error", err)
			isRunning = concurrent.Sleep(n.lifetime, stateSaveInterval) == nil
			continue
		}
		isRunning = n.waitUntil(n.lifetime, func() bool {
			return n.enforced.SettingsGeneration > members.SettingsGeneration && n.GetLoss() == nil
		}) == nil
	}
}
