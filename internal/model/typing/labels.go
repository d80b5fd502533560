package typing

import (
	"bytes"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// An ENUM or SET finds its labels by version 1 of its collation. This file gives them the current version where they are text.

// getCollationAsText returns the collation of the text of a value of type source.
func getCollationAsText(ctx *sql.Context, source sql.Type) value.Collation {
	if hasLabels(source) {
		return getNamedCollation(ctx, value.GetCollation(source).CollationID)
	}
	return value.GetCollation(source)
}

// assignedLabels replaces each element of a text that is assigned to Target, an ENUM or SET, by the label that it equals.
type assignedLabels struct{ Conversion }

func (a *assignedLabels) Type(ctx *sql.Context) sql.Type { return a.Expression.Type(ctx) }

func (a *assignedLabels) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &assignedLabels{Conversion{children[0], a.Target}}, nil
}

func (a *assignedLabels) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	evaluated, err := a.Expression.Eval(ctx, row)
	text, isText := evaluated.(string)
	if !isText {
		return evaluated, err
	} else if _, _, err := a.Target.Convert(ctx, text); err == nil {
		return text, nil
	}
	elements, labels := []string{text}, a.Target.(interface{ Values() []string }).Values()
	if types.IsSet(a.Target) {
		elements = strings.Split(text, ",")
	}
	collation := value.Collation{CollationID: value.GetCollation(a.Target).CollationID}
	for position, element := range elements {
		key := collation.AppendKey(nil, element)
		if index := slices.IndexFunc(labels, func(label string) bool { return bytes.Equal(collation.AppendKey(nil, label), key) }); index >= 0 {
			elements[position] = labels[index]
		}
	}
	return strings.Join(elements, ","), nil
}
