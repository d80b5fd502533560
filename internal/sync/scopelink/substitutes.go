package scopelink

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// warmServerCount is the number of servers that index a scope without a request. The first can be the scope's own server.
const warmServerCount = 2

// SortSubstitutes returns servers in the order in which the nodes of the named scope try them. It is stable as servers come and go.
func SortSubstitutes(scopeName string, servers []string) []string {
	getRank := func(server string) uint64 { return xxhash.Sum64String(scopeName + "/" + server) }
	return slices.SortedFunc(slices.Values(servers), func(left, right string) int { return cmp.Compare(getRank(left), getRank(right)) })
}

// WarmIndexes makes this server index, in the background, each scope with a member for which it is one of the first substitutes.
func (r *Replica) WarmIndexes() error {
	names, err := r.listWarmScopes()
	for _, name := range names {
		r.exporter.WarmIndex(name)
	}
	return err
}

func (r *Replica) listWarmScopes() (names []string, _ error) {
	roster, rosterErr := r.Members.GetRoster()
	definitions, err := r.Authority.GetScopeDefinitions()
	if err := cmp.Or(rosterErr, err); err != nil {
		return nil, err
	}
	self, isVisited := r.Members.GetIdentity().GetName(), map[string]bool{}
	servers := append(slices.DeleteFunc(roster.ListServers(self), roster.IsScoped), self)
	for member, name := range definitions.Assignments {
		if len(servers) < 2 || isVisited[name] || !roster.IsScoped(member) || roster.IsRevoked(member) || definitions.CheckScope(name) != nil {
			continue
		}
		if isVisited[name] = true; slices.Index(SortSubstitutes(name, servers), self) < warmServerCount {
			names = append(names, name)
		}
	}
	return names, nil
}
