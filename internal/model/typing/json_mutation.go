package typing

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
)

// This file changes a JSON document at a path. go-mysql-server ignores the rest of a path after an index that does not exist.

// mutableDocument is the copy that one of mutatingFunctions changes.
type mutableDocument struct{ types.JSONDocument }

type mutationKind int

const (
	mutationSet mutationKind = iota
	mutationInsert
	mutationReplace
	mutationArrayInsert
	mutationArrayAppend
	mutationRemove
)

var (
	errWildcardPath = mysql.NewSQLError(3149, mysql.SSClientError, "The path of a JSON function that changes a document cannot have *, ** or a range")
	errRootPath     = mysql.NewSQLError(3153, mysql.SSClientError, "JSON_REMOVE cannot take the path '$'")
	errElementPath  = mysql.NewSQLError(3165, mysql.SSClientError, "The path of JSON_ARRAY_INSERT must end in an array index")
)

func (d mutableDocument) Set(ctx context.Context, path string, written sql.JSONWrapper) (types.MutableJSON, bool, error) {
	return d.applyMutation(ctx, mutationSet, path, written)
}

func (d mutableDocument) Insert(ctx context.Context, path string, written sql.JSONWrapper) (types.MutableJSON, bool, error) {
	return d.applyMutation(ctx, mutationInsert, path, written)
}

func (d mutableDocument) Replace(ctx context.Context, path string, written sql.JSONWrapper) (types.MutableJSON, bool, error) {
	return d.applyMutation(ctx, mutationReplace, path, written)
}

func (d mutableDocument) ArrayInsert(ctx context.Context, path string, written sql.JSONWrapper) (types.MutableJSON, bool, error) {
	return d.applyMutation(ctx, mutationArrayInsert, path, written)
}

func (d mutableDocument) ArrayAppend(ctx context.Context, path string, written sql.JSONWrapper) (types.MutableJSON, bool, error) {
	return d.applyMutation(ctx, mutationArrayAppend, path, written)
}

func (d mutableDocument) Remove(ctx context.Context, path string) (types.MutableJSON, bool, error) {
	return d.applyMutation(ctx, mutationRemove, path, types.JSONDocument{})
}

// applyMutation always reports a change, which no function reads.
func (d mutableDocument) applyMutation(ctx context.Context, kind mutationKind, text string, written sql.JSONWrapper) (types.MutableJSON, bool, error) {
	path, err := ParseJSONPath(text)
	switch {
	case err != nil:
		return nil, false, err
	case path.HasWildcard:
		return nil, false, errWildcardPath
	case kind == mutationRemove && len(path.legs) == 0:
		return nil, false, errRootPath
	case kind == mutationArrayInsert && (len(path.legs) == 0 || path.legs[len(path.legs)-1].kind != legElements):
		return nil, false, errElementPath
	}
	operand, err := written.ToInterface(ctx)
	d.Val = mutation{kind, copyJSON(operand, keepNumber)}.changeNode(d.Val, path.legs) // a later path can change the operand
	return d, true, err
}

type mutation struct {
	kind    mutationKind
	operand any
}

func (m mutation) canAdd() bool { return m.kind == mutationSet || m.kind == mutationInsert }

// changeNode returns node, which it can modify, after the mutation at legs.
func (m mutation) changeNode(node any, legs []pathLeg) any {
	elements, isArray := node.(types.JsonArray)
	switch {
	case len(legs) > 0 && legs[0].kind == legMember:
		m.changeMember(node, legs[0].name, legs[1:])
	case len(legs) > 0 && isArray:
		return m.changeElement(elements, legs[0].first, legs[1:])
	case len(legs) > 0 && (legs[0].first == 0 || legs[0].first == -1): // any other value is an array of itself
		return m.changeNode(node, legs[1:])
	case len(legs) == 1 && m.canAdd():
		return m.changeElement(types.JsonArray{node}, legs[0].first, nil)
	case len(legs) > 0:
	case m.kind == mutationSet || m.kind == mutationReplace:
		return m.operand
	case m.kind == mutationArrayAppend && isArray:
		return append(elements, m.operand)
	case m.kind == mutationArrayAppend:
		return types.JsonArray{node, m.operand}
	}
	return node
}

func (m mutation) changeMember(node any, name string, legs []pathLeg) {
	object, isObject := node.(types.JsonObject)
	switch member, exists := object[name]; {
	case len(legs) == 0 && m.kind == mutationRemove:
		delete(object, name)
	case exists:
		object[name] = m.changeNode(member, legs)
	case isObject && len(legs) == 0 && m.canAdd():
		object[name] = m.operand
	}
}

func (m mutation) changeElement(elements types.JsonArray, index int, legs []pathLeg) types.JsonArray {
	if index < 0 {
		index += len(elements)
	}
	switch exists := index >= 0 && index < len(elements); {
	case len(legs) == 0 && (m.kind == mutationArrayInsert || !exists && m.canAdd()):
		return slices.Insert(elements, min(max(index, 0), len(elements)), m.operand)
	case exists && len(legs) == 0 && m.kind == mutationRemove:
		return slices.Delete(elements, index, index+1)
	case exists:
		elements[index] = m.changeNode(elements[index], legs)
	}
	return elements
}
