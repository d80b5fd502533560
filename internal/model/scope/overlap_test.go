package scope

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

func TestVoidChangeOnlyRestricts(t *testing.T) {
	one, two := value.FromInteger(1), value.FromInteger(2)
	changes := []Change{
		{Clock: 1, Values: &Values{"north", []value.Value{one}}}, // format 4
		{Clock: 2, Values: &Values{"north", []value.Value{one, two}}},
		{Clock: 9, SeenClocks: []causal.Clock{1, 2}, IsVoid: true, Values: &Values{"north", []value.Value{two, value.FromInteger(3)}}},
		{Clock: 9, IsVoid: true, Values: &Values{"south", []value.Value{one}}},
		{Clock: 9, IsVoid: true, Accounts: &Accounts{Scope: "north", Names: []string{"nurse"}}},
		{Clock: 9, IsVoid: true, Table: &TableRule{Kind: KindShared}},
		{Clock: 9, IsVoid: true, Pin: &Pin{Scope: "north"}},
		{Clock: 9, IsVoid: true, Root: &Root{}},
	}
	definitions := NewDefinitions(changes)
	assert.Equal(t, map[string][]value.Value{"north": {two}}, definitions.Scopes)
	assert.Equal(t, map[string]Accounts{"north": {Scope: "north", Names: []string{"nurse"}}}, definitions.Accounts)
	assert.Equal(t, []any{0, 0, (*Root)(nil), 2}, []any{len(definitions.Tables), len(definitions.Pins), definitions.Root, len(definitions.Disputes)})

	change := Change{Clock: 3, Values: &Values{"north", []value.Value{one}}}
	change.SeenClocks = definitions.ListSeenClocks(change.GetKey())
	assert.Equal(t, []value.Value{one}, definitions.WithChange(change).Scopes["north"], "a change replaces one that it saw, whatever their clocks")
}

func TestAssignmentIsOnlyForItsCredentials(t *testing.T) {
	older, first, second := Credential{InvitationKey: []byte("0")}, Credential{[]byte("1"), true}, Credential{[]byte("2"), true}
	definitions := NewDefinitions([]Change{
		{Clock: 1, Assignment: &Assignment{Member: "laptop", Scope: "south"}}, // format 4
		{Clock: 2, SeenClocks: []causal.Clock{1}, Assignment: &Assignment{"laptop", "west", [][]byte{first.InvitationKey}, true}},
	})
	listScopes := func() (names []string) {
		for _, credential := range []Credential{older, first, second} {
			name, _ := definitions.FindAssignment("laptop", credential)
			names = append(names, name)
		}
		return names
	}
	assert.Equal(t, []string{"south", "west", ""}, listScopes())
	for clock, name := range []string{"east", "north"} {
		definitions = definitions.WithChange(Change{
			Clock: causal.Clock(3 + clock), SeenClocks: []causal.Clock{1, 2}, Assignment: &Assignment{"laptop", name, [][]byte{first.InvitationKey}, false},
		})
		assert.Equal(t, [][]string{{"east", "east", ""}, {"", "", ""}}[clock], listScopes())
	}
}

func TestTableIsWritableOnlyIfEveryConcurrentRuleAllowsIt(t *testing.T) {
	for _, flags := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		definitions := NewDefinitions([]Change{
			{Clock: 1, SeenClocks: []causal.Clock{}, Table: &TableRule{Kind: KindShared, IsWritable: flags[0]}},
			{Clock: 2, SeenClocks: []causal.Clock{}, Table: &TableRule{Kind: KindShared, IsWritable: flags[1]}},
		})
		assert.Equal(t, []TableRule{{Kind: KindShared, IsWritable: flags[0] && flags[1]}}, definitions.Tables, flags)
		assert.Empty(t, definitions.Disputes)
	}
}
