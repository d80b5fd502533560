package e2e

import "testing"

func TestEveryInterfaceRefusesAnUnlistedVersionAfterACrash(t *testing.T) {
	t.Parallel()
	for name, listConflicts := range map[string]func(testNode){
		"SQL":     func(n testNode) { n.queryRows("SELECT * FROM mesh_conflicts") },
		"command": func(n testNode) { n.runCommand("conflicts") },
		"API":     func(n testNode) { n.requireResponse(200, "GET", "/conflicts", "") },
	} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, patientSchema, "north", "south", "laptop")
			north := group[0]
			for _, member := range group {
				member.runSQL("UPDATE patients SET phone = '" + member.Name + "' WHERE id = 1")
			}
			group[:2].syncAll()
			id := group[1].findConflict("TRUE")
			listConflicts(north)
			north.killAndStart()
			group.syncAll()

			const refusal = "has changed since it was listed"
			north.requireFailure(refusal, "resolve", id, "keep")
			north.requireFailure(refusal, "resolve", "--all", "keep")
			north.requireFailure(refusal, "sql", "CALL mesh_resolve('"+id+"', 'keep')")
			north.requireFailure(refusal, "sql", "CALL mesh_resolve_all('keep', '--table=patients')")
			north.requireResponse(409, "POST", "/conflicts/"+id+"/resolve", `{"action": "keep"}`)
			north.requireResponse(409, "POST", "/conflicts/resolve", `{"action": "keep", "all": true, "expected_count": 1}`)
			listConflicts(north)
			north.runCommand("resolve", id, "keep")
			group[:1].requireConflicts()
		})
	}
}
