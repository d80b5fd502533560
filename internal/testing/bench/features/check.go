package features

import (
	"context"
	"fmt"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/oracle"
)

func checkEqual[Value comparable](subject string, actual, expected Value) error {
	if actual != expected {
		return fmt.Errorf("%w: %s is %v, expected %v", oracle.ErrWrongAnswer, subject, actual, expected)
	}
	return nil
}

// readPairs returns the second column of a query by its first, which is unique.
func (s *suite) readPairs(source member, query string) (map[string]string, error) {
	pairs := map[string]string{}
	return pairs, client.ScanRows(s.ctx, source.database, query, func(row []string) error {
		if _, isRepeated := pairs[row[0]]; isRepeated {
			return fmt.Errorf("%w: %s on %s repeats %s", oracle.ErrWrongAnswer, query, source.Name, row[0])
		}
		pairs[row[0]] = row[1]
		return nil
	})
}

func comparePairs(subject string, actual, expected map[string]string) error {
	for key, value := range expected {
		if actual[key] != value {
			return checkEqual(fmt.Sprintf("%s at %s", subject, key), actual[key], value)
		}
	}
	return checkEqual("the row count of "+subject, len(actual), len(expected))
}

// checkPairs returns a step that syncs the laptop, and compares the readPairs of both nodes with expected.
func (s *suite) checkPairs(query string, expected map[string]string) func() error {
	return func() error {
		if err := s.syncLaptop(); err != nil {
			return err
		}
		for _, source := range []member{s.server, s.laptop} {
			actual, err := s.readPairs(source, query)
			if err != nil {
				return err
			}
			if err := comparePairs(query+" on "+source.Name, actual, expected); err != nil {
				return err
			}
		}
		return nil
	}
}

// checkConflictCount returns a step that counts the conflicts that satisfy an SQL condition on both nodes.
func (s *suite) checkConflictCount(condition string, expectedCount int) func() error {
	return s.checkPairs("SELECT 'count', COUNT(*) FROM mesh_conflicts WHERE "+condition, map[string]string{"count": fmt.Sprint(expectedCount)})
}

// checkDigests returns a step that syncs node with the server, and compares their digests.
func (s *suite) checkDigests(node *cluster.Node) func() error {
	return func() error {
		if err := s.syncWithServer(node, new(int64))(); err != nil {
			return err
		}
		digests := map[*cluster.Node]*api.Digest{node: {}, s.server.Node: {}}
		err := cluster.ForEach(s.ctx, []*cluster.Node{node, s.server.Node}, func(ctx context.Context, node *cluster.Node) (err error) {
			*digests[node], err = node.GetClient().GetDigest(ctx)
			return err
		})
		if err != nil {
			return err
		}
		return checkEqual("the digest of "+node.Name, *digests[node], *digests[s.server.Node])
	}
}
