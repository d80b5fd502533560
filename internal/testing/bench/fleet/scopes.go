package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/record"
)

// clinicCount is the number of values of patients.clinic.
const clinicCount = 3

// scopeNames has a scope for each clinic but the last. A scope's name is its clinic's value.
var scopeNames = []string{"0", "1"}

// getScopeName returns "" for a full node.
func getScopeName(nodeName string) string {
	number, err := strconv.ParseUint(strings.TrimPrefix(nodeName, scopedPrefix), 10, 31)
	if err != nil || !strings.HasPrefix(nodeName, scopedPrefix) {
		return ""
	}
	return scopeNames[int(number)%len(scopeNames)]
}

func listInviteFlags(nodeName string) []string {
	if name := getScopeName(nodeName); name != "" {
		return []string{"--scope", name}
	}
	return nil
}

// listScopeStatements leaves prescriptions and samples to follow their patients.
func listScopeStatements() []string {
	statements := []string{"CALL mesh_set_scope_root('patients', 'clinic')"}
	for _, table := range []string{"counters", "mirrors", "measurements", "probes", "forms", "beds", "meals", "badges", "supplies", "dispensings", "photos"} {
		statements = append(statements, fmt.Sprintf("CALL mesh_set_scope_table('%s', 'shared_writable')", table))
	}
	for _, name := range scopeNames {
		statements = append(statements, fmt.Sprintf("CALL mesh_set_scope('%s', '[%[1]s]')", name))
	}
	return statements
}

func (d *driver) fetchPatient(ctx context.Context) {
	operation := d.newOperation(record.KindFetch)
	operation.Target = strconv.Itoa(1 + rand.IntN(patientCount))
	d.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		return send(func() error {
			_, err := d.database.ExecContext(ctx, "CALL mesh_fetch_row('patients', 'id', ?)", operation.Target)
			return err
		})
	})
}

// readScopeDigests returns a full node's digests of each scope, or nil if the fleet has no scopes.
func readScopeDigests(ctx context.Context, node *api.Client) (map[string]record.Digest, error) {
	digests := make(map[string]record.Digest)
	for _, name := range scopeNames {
		digest, err := node.GetScopeDigest(ctx, name)
		if apiError, isAPIError := errors.AsType[*api.Error](err); isAPIError && apiError.Status == http.StatusNotFound {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		digests[name] = record.Digest(digest)
	}
	return digests, nil
}

// readBaseDigest returns the digests of a scoped node. It fails if the node has a tail, because they are then comparable with no other's.
func readBaseDigest(ctx context.Context, node *api.Client) (*record.Digest, error) {
	digest, err := node.GetDigest(ctx)
	if err != nil {
		return nil, err
	}
	status, err := node.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	// A download can cover the tail without changing the commit set.
	later, err := node.GetDigest(ctx)
	if err == nil && (status.Scope == nil || status.Scope.TailCommitCount > 0 || later != digest) {
		return nil, errors.New("the scoped node has commits beyond its last download")
	}
	return new(record.Digest(digest)), err
}

// waitForEqualStates waits until the full nodes have converged, and each scoped node shows their state of its scope. It requests no sync.
// A scoped node's commit set can lag, because a commit outside its scope causes no download.
func waitForEqualStates(ctx context.Context, nodes []*cluster.Node) error {
	fullCount := slices.IndexFunc(nodes, func(node *cluster.Node) bool { return getScopeName(node.Name) != "" })
	if fullCount < 0 {
		return cluster.WaitUntilConverged(ctx, nodes...)
	}
	return cluster.WaitUntil(ctx, func() error {
		expected, err := readScopeDigests(ctx, nodes[0].GetClient())
		if err != nil {
			return err
		}
		err = cluster.ForEach(ctx, nodes[fullCount:], func(ctx context.Context, node *cluster.Node) error {
			actual, err := readBaseDigest(ctx, node.GetClient())
			if err == nil && !actual.HasEqualContent(expected[getScopeName(node.Name)]) {
				return fmt.Errorf("its digests differ from those of %s for its scope", nodes[0].Name)
			}
			return err
		})
		if err := errors.Join(err, cluster.WaitUntilConverged(ctx, nodes[:fullCount]...)); err != nil {
			return err
		}
		status, err := nodes[0].GetClient().GetStatus(ctx)
		if err == nil && status.CommitSet != expected[scopeNames[0]].CommitSet {
			return fmt.Errorf("%s received commits during the comparison", nodes[0].Name)
		}
		return err
	})
}
