package conflict

import (
	"fmt"

	"meshdb/internal/history"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

// Obstacle says why a resolution was refused, for a client that words its own message.
type Obstacle struct {
	// Kind is "closed" for a conflict that is not open, and otherwise the kind of the conflict that the resolution would open.
	Kind        string `json:"kind"`
	Table       string `json:"table_name,omitempty"`
	ParentTable string `json:"parent_table,omitempty"`
	// Columns are those of a unique index, and Holder is a row that has the value already, if there is one.
	Columns []string         `json:"columns,omitempty"`
	Holder  *history.RowName `json:"holder,omitempty"`
}

// ObstacleError is an error with its Obstacle.
type ObstacleError struct {
	error
	Obstacle Obstacle
}

func (e *ObstacleError) Unwrap() error { return e.error }

func newClosedError(id string) error {
	return &ObstacleError{history.NewError(history.ErrNotFound, "no open conflict has the ID %q", id), Obstacle{Kind: "closed"}}
}

// describeViolation explains why target refused the commit of request.
func describeViolation(target *store.Store, request *Request, broken *store.Conflict) error {
	obstacle := Obstacle{Kind: broken.Kind.String(), Table: broken.Table.Name}
	problem := fmt.Sprintf("break a %s constraint of table %s", broken.Kind, broken.Table.Name)
	if key := getForeignKey(broken); key != nil {
		obstacle.ParentTable = key.ParentTable
		problem = fmt.Sprintf("leave a row of table %s without its parent in table %s (foreign key %s)", broken.Table.Name, key.ParentTable, key.Name)
	} else if broken.Kind == merge.ConflictUnique {
		if err := obstacle.findHolder(target, broken); err != nil {
			return err
		} else if request.isUnreadable(broken.Table.DatabaseName, broken.Table.Name) {
			obstacle.Holder = nil
		} else if obstacle.Holder != nil {
			problem += fmt.Sprintf(", since row %s has the value", obstacle.Holder)
		}
	}
	return &ObstacleError{history.NewError(history.ErrRefused, "%s would %s; change the rows with SQL first", request.Action, problem), obstacle}
}

func (o *Obstacle) findHolder(source *store.Store, broken *store.Conflict) error {
	index := getUniqueIndex(broken)
	for _, position := range index.Positions {
		o.Columns = append(o.Columns, broken.Table.Columns[position].Name)
	}
	view := source.AcquireView()
	defer view.Release()
	if view.GetCatalog().Tables[broken.Table.ID] != broken.Table {
		return nil // the index can have changed
	}
	conflicts := newReader(view)
	defer conflicts.close()
	return conflicts.rows.FindRowIDs(broken.Table, index, broken.ConstraintValue, func(id merge.RowID) error {
		row, err := readRow(conflicts.parents, broken.Table, id)
		if err != nil {
			return err
		}
		name, err := history.NameRow(broken.Table, []byte(id.Key), row)
		o.Holder = &name
		return err
	})
}
