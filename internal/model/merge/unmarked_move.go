package merge

import "meshdb/internal/model/commit"

// findUnmarkedArrival is findArrivals for key updates of format 2, which wrote no marks. It follows the row through keys that
// no other row has had.
func (v *Version) findUnmarkedArrival(getRow func(key []byte) (*Row, error)) (keys []string, _ error) {
	isVisited := map[string]bool{}
	for move := *v; move.Kind == commit.KindWrite && move.Priority == commit.Direct && len(move.getMarks().SelectKeyUpdates()) == 0; {
		_, destination := move.getMovedGeneration()
		key := string(destination)
		if destination == nil || isVisited[key] {
			break
		}
		isVisited[key] = true
		row, err := getRow([]byte(key))
		if err != nil || len(row.GetPresence()) != 1 || row.Versions[0].Kind != commit.KindWrite {
			return nil, err
		}
		next := row.Versions[0]
		if row.IsShown() && (next.Generation == 0 || next.Dot == move.Dot && len(isVisited) > 1) {
			// The first move had no marks, but a later one can have them.
			if len(isVisited) > 1 || !row.HasPreviousKey() {
				keys = []string{key}
			}
			break
		} else if next.Generation > 0 {
			break
		}
		move = next
	}
	return keys, nil
}
