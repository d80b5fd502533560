package asof

import (
	"fmt"
	"time"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/history"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// Present is a result of Rewriter.Evaluate that names the latest state.
type Present struct{}

// state is an earlier state of the node or of a branch.
type state struct {
	branchName              string
	store                   *store.Store
	ordinal                 uint64
	catalog, presentCatalog *schema.Catalog
}

type stateKey struct{ branchName, point string }

// findState returns the state that expression names. It can be later than the transaction's snapshot.
func (r *Rewriter) findState(branchName string, expression sqlparser.Expr) (*state, error) {
	evaluated, err := r.Evaluate(expression)
	if err != nil {
		return nil, err
	}
	text, isText := value.GetStringBytes(evaluated)
	if instant, isTime := evaluated.(time.Time); isTime {
		text = []byte(instant.Format(arrivallog.TimeLayout))
	} else if !isText {
		text = fmt.Append(nil, evaluated)
	}
	key := stateKey{branchName, string(text)}
	if found := r.states[key]; found != nil {
		return found, nil
	}
	source, err := backend.OpenStore(r.Context, branchName)
	if err != nil {
		return nil, err
	}
	view, err := source.AcquireCompleteView(r.Context)
	if err != nil {
		return nil, err
	}
	defer view.Release()
	ordinal := view.GetOrdinal()
	if _, isPresent := evaluated.(Present); !isPresent {
		if ordinal, err = history.FindState(view, key.point); err != nil {
			return nil, fmt.Errorf("AS OF %.80q: %w", text, err)
		}
	}
	found, err := past.NewState(view, ordinal)
	if err != nil {
		return nil, err
	} else if r.states == nil {
		r.states = map[stateKey]*state{}
	}
	r.states[key] = &state{branchName, source, ordinal, found.Catalog, view.GetCatalog()}
	return r.states[key], nil
}
