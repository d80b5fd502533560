package membership

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"meshdb/internal/model/commit"
)

// The replicated settings of the cluster. Any member can write any setting, so an enrolment or a revocation
// counts only with an administrator's signature.
const (
	settingPrefix    = "member/"
	enrolmentPrefix  = settingPrefix + "enrolment/"  // NAME/INVITATION: the accepted chain
	revocationPrefix = settingPrefix + "revocation/" // NAME/SIGNATURE: a revocation of format 1; see SignRecord
	addressPrefix    = settingPrefix + "address/"    // NAME: the advertised address
)

// Roster is the immutable content of the membership settings in one view.
type Roster struct {
	SettingsGeneration uint64
	enrolments         map[string]*Chain // by setting key, which the founder has none of
	// Newest holds, by name, the enrolment that ranks highest; see compareEnrolments.
	Newest        map[string]*Chain
	revocations   map[string][]*revocation // by name
	Addresses     map[string]string
	signedRecords map[string]*Record // by the signer's key and ID, since a member with a weak key can choose an ID
	// ListNames returns the sorted keys of newest.
	ListNames func() []string
	// records lets the next membership verify only the settings that changed.
	records map[settingText]membershipRecord
}

type settingText struct{ key, value string }

// membershipRecord is the result of verifying a setting. At most one field is set.
type membershipRecord struct {
	enrolment  *Chain
	revocation *revocation
	signed     *Record
	// copiedKey is the key of the enrolment of which the setting is a copy. Its signatures are not checked.
	copiedKey string
	err       error
}

func GetEnrolmentKey(enrolled *Certificate) string {
	return enrolmentPrefix + enrolled.Name + "/" + hex.EncodeToString(enrolled.InvitationKey)
}

// verifySettings returns the record of each of settings. It takes over those of m, and checks no signature that cached, if not nil, covers.
func (m *Roster) verifySettings(root *Chain, settings []settingText, cached *verifiedMembership) []membershipRecord {
	const settingsPerTask = 512
	records := make([]membershipRecord, len(settings))
	var tasks sync.WaitGroup
	for first := 0; first < len(settings); first += settingsPerTask {
		tasks.Go(func() {
			verifier := newRecordVerifier(root)
			for index := first; index < min(first+settingsPerTask, len(settings)); index++ {
				setting, isKnown := settings[index], false
				if records[index], isKnown = m.records[setting]; !isKnown {
					verifier.skipsSignatures = cached != nil && !slices.Contains(cached.InvalidKeys, setting.key)
					records[index] = verifySetting(verifier, setting.key, []byte(setting.value))
				}
			}
		})
	}
	tasks.Wait()
	return records
}

func verifySetting(verifier recordVerifier, key string, value []byte) (record membershipRecord) {
	categoryIndex := slices.IndexFunc(recordCategories, func(category string) bool { return strings.HasPrefix(key, commit.GetImmutablePrefix(category)) })
	switch {
	case strings.HasPrefix(key, addressPrefix):
	case strings.HasPrefix(key, enrolmentCopyPrefix):
		var copied *Chain
		if copied, record.err = DecodeChain(value); record.err == nil {
			record.copiedKey = GetEnrolmentKey(copied.GetLeaf())
		}
	case IsRevocation(commit.Setting{Key: key}):
		record.revocation, record.err = verifyRevocation(verifier, value)
	case categoryIndex >= 0:
		record.signed, record.err = verifier.decodeRecord(recordCategories[categoryIndex], key, value)
	default:
		record.enrolment, record.err = verifyEnrolment(verifier, key, value)
	}
	return record
}

// addSetting takes the result of verifySetting. verifier checks the copy of an enrolment that is missing.
func (m *Roster) addSetting(verifier recordVerifier, setting settingText, record membershipRecord) error {
	if name, isAddress := strings.CutPrefix(setting.key, addressPrefix); isAddress {
		m.Addresses[name] = setting.value
	}
	switch m.records[setting] = record; {
	case record.copiedKey != "" && m.enrolments[record.copiedKey] == nil:
		return m.addSetting(verifier, settingText{record.copiedKey, setting.value}, verifySetting(verifier, record.copiedKey, []byte(setting.value)))
	case record.revocation != nil:
		m.revocations[record.revocation.Name] = append(m.revocations[record.revocation.Name], record.revocation)
	case record.enrolment != nil:
		m.enrolments[setting.key] = record.enrolment
	case record.signed != nil:
		m.signedRecords[string(record.signed.Signer.GetLeaf().NodeKey)+record.signed.ID] = record.signed
	}
	return record.err
}

func verifyEnrolment(verifier recordVerifier, key string, value []byte) (*Chain, error) {
	accepted, err := DecodeChain(value)
	if err != nil {
		return nil, err
	}
	if !verifier.skipsSignatures {
		if err := verifier.root.VerifyPeer(accepted, StageAccepted); err != nil {
			return nil, err
		}
	}
	if GetEnrolmentKey(accepted.GetLeaf()) != key {
		return nil, errors.New("the enrolment is stored under another invitation's key")
	}
	return accepted, nil
}

// compareEnrolments ranks two enrolments of one name: by not being revoked, then by generation, then by conversionCount, then by role.
// A scoped one outranks an ordinary one, so that a bundle for the name discloses less.
func (m *Roster) compareEnrolments(left, right *Chain) int {
	getRank := func(enrolled *Chain) []uint64 {
		rank := []uint64{0, enrolled.GetLeaf().generation, enrolled.GetLeaf().conversionCount, 0}
		if m.CheckRevocations(enrolled) == nil {
			rank[0] = 1
		}
		if enrolled.GetLeaf().IsAdministrator {
			rank[3] = 2
		} else if enrolled.GetLeaf().IsScoped {
			rank[3] = 1
		}
		return rank
	}
	return slices.Compare(getRank(left), getRank(right))
}

// getGeneration returns the generation of a new invitation for name.
func (m *Roster) getGeneration(name string) uint64 {
	if m.Newest[name] == nil || m.IsRevoked(name) {
		return m.getMinGeneration(name)
	}
	return m.Newest[name].GetLeaf().generation
}

// countConversions returns the conversionCount of a new invitation for name.
func (m *Roster) countConversions(name string, isScoped bool) uint64 {
	if m.Newest[name] == nil {
		return 0
	}
	newest := m.Newest[name].GetLeaf()
	if newest.IsScoped == isScoped {
		return newest.conversionCount
	}
	return newest.conversionCount + 1
}

// IsRevoked reports whether every known enrolment of name is revoked.
func (m *Roster) IsRevoked(name string) bool {
	if m.Newest[name] == nil {
		return m.getMinGeneration(name) > 0
	}
	return m.Newest[name].GetLeaf().generation < m.getMinGeneration(name) || m.checkIssuers(m.Newest[name]) != nil
}

func (m *Roster) IsEnrolled(checked *Certificate) bool {
	recorded, found := m.enrolments[GetEnrolmentKey(checked)]
	return found && bytes.Equal(recorded.GetLeaf().NodeKey, checked.NodeKey)
}

// IsUnknownNode reports whether checked is neither the founder's certificate nor has the key of an enrolment.
func (m *Roster) IsUnknownNode(checked *Certificate) bool {
	return !m.IsEnrolled(checked) && !bytes.Equal(m.enrolments[""].GetLeaf().NodeKey, checked.NodeKey)
}

// CheckCredentials refuses a verified chain that is revoked, or whose invitation another node has redeemed.
func (m *Roster) CheckCredentials(checked *Chain) error {
	leaf := checked.GetLeaf()
	if m.IsInvitationUsed(leaf) && !m.IsEnrolled(leaf) {
		return NewInvitationUsedError(leaf)
	}
	return m.CheckRevocations(checked)
}

func NewInvitationUsedError(leaf *Certificate) error {
	return fmt.Errorf("the invitation for %s was already used by another node; invite it again", leaf.Name)
}

// IsInvitationUsed reports whether any node has redeemed the invitation of leaf.
func (m *Roster) IsInvitationUsed(leaf *Certificate) bool {
	return m.enrolments[GetEnrolmentKey(leaf)] != nil
}

// DescribeAddress returns the setting that advertises address for the member with name.
func DescribeAddress(name, address string) commit.Setting {
	return commit.Setting{Key: addressPrefix + name, Value: []byte(address)}
}

// ListFullNodeKeys returns the sorted node keys of the selected enrolments that are neither scoped nor revoked.
func (m *Roster) ListFullNodeKeys(isSelected func(*Certificate) bool) []ed25519.PublicKey {
	return m.ListKeys(func(leaf *Certificate) bool { return !leaf.IsScoped && isSelected(leaf) })
}

// ListKeys returns the sorted node keys of the selected enrolments that are not revoked.
func (m *Roster) ListKeys(isSelected func(*Certificate) bool) (keys []ed25519.PublicKey) {
	for _, enrolled := range m.enrolments {
		if isSelected(enrolled.GetLeaf()) && m.CheckRevocations(enrolled) == nil {
			keys = append(keys, enrolled.GetLeaf().NodeKey)
		}
	}
	slices.SortFunc(keys, func(left, right ed25519.PublicKey) int { return bytes.Compare(left, right) })
	return keys
}

// ListScopedCertificates returns, in any order, the scoped enrolments that are not revoked.
func (m *Roster) ListScopedCertificates() (certificates []*Certificate) {
	for _, enrolled := range m.enrolments {
		if enrolled.GetLeaf().IsScoped && m.CheckRevocations(enrolled) == nil {
			certificates = append(certificates, enrolled.GetLeaf())
		}
	}
	return certificates
}

// IsScoped reports whether the newest enrolment of name is scoped.
func (m *Roster) IsScoped(name string) bool {
	return m.Newest[name] != nil && m.Newest[name].GetLeaf().IsScoped
}

// ListServers returns the sorted names of the full nodes that advertise an address and are not revoked, except self.
func (m *Roster) ListServers(self string) (servers []string) {
	for name := range m.Addresses {
		if name != self && !m.IsRevoked(name) && !m.IsScoped(name) {
			servers = append(servers, name)
		}
	}
	slices.Sort(servers)
	return servers
}

// ListSettingPrefixes returns the sorted prefixes of the keys of all settings that a Roster reads.
func ListSettingPrefixes() []string {
	prefixes := []string{settingPrefix, enrolmentCopyPrefix, commit.GetImmutablePrefix(CategoryRevocation)}
	for _, category := range recordCategories {
		prefixes = append(prefixes, commit.GetImmutablePrefix(category))
	}
	slices.Sort(prefixes)
	return prefixes
}

// ListSettingKeys returns the keys of all addresses, revocations and cluster versions, and of the selected enrolments.
func (m *Roster) ListSettingKeys(isSelected func(*Certificate) bool) (keys []string) {
	for setting, record := range m.records {
		isClusterVersion := record.signed != nil && record.signed.Category == CategoryClusterVersion
		if isClusterVersion || record.revocation != nil || strings.HasPrefix(setting.key, addressPrefix) || record.enrolment != nil && isSelected(record.enrolment.GetLeaf()) {
			keys = append(keys, setting.key)
		}
	}
	return keys
}
