package peer

import (
	"testing"

	"meshdb/internal/sync/membership"
)

func TestFormat2AccountChangesImplyVersionsAndGenerations(t *testing.T) {
	t.Parallel()
	founder := createFounder(t, "founder")
	commitChange := func(order int64, isFormat3 bool, key, value string) {
		change := accountChange{Order: order, KeepsRemovals: isFormat3, Writes: []accountWrite{{Key: key, Value: []byte(value)}}}
		founder.commitUnchecked(membership.SignRecord(founder.network.identity, membership.CategoryAccount, change))
	}
	commitChange(2, true, "generation/ada", "random")
	commitChange(1, false, "dropped/ada", "")
	founder.requireAccounts(map[string]string{"generation/ada": "random"})
	commitChange(3, false, "dropped/ada", "")
	founder.requireAccounts(map[string]string{})

	commitChange(4, false, "grant/{}", "")
	commitChange(5, true, "grant/{}", "1")
	founder.requireAccounts(map[string]string{"grant/{}": "1", "grant-version/grant/{}/format-2": "4"})
	commitChange(6, false, "grant/{}", "1")
	founder.requireAccounts(map[string]string{"grant/{}": "1"})

	drop := accountChange{Order: 7, Writes: []accountWrite{{Key: "dropped/ada", Value: []byte("1")}, {Key: "grant/{}"}}}
	founder.commitUnchecked(membership.SignRecord(founder.network.identity, membership.CategoryAccount, drop))
	founder.requireAccounts(map[string]string{"dropped/ada": "1"})
}
