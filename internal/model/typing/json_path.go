package typing

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
)

// This file implements MySQL's JSON paths. go-mysql-server's are those of another language, with other wildcards.

const errorInvalidJSONPath = 3143

// JSONPath is a parsed path.
type JSONPath struct {
	legs []pathLeg
	// HasWildcard is true if the path can select several values.
	HasWildcard bool
}

type legKind int

const (
	legMember legKind = iota
	legAllMembers
	// legElements is [n] or [m to n], which take any other value for an array of itself.
	legElements
	legAllElements
	legDescendants
)

type pathLeg struct {
	kind legKind
	name string
	// first and last are indexes, or negative to count from the end.
	first, last int
}

// indexPattern and legPattern also accept MariaDB's negative index and unquoted name with spaces, which stored expressions can have.
const indexPattern = `(-?\d+|last(?:\s*-\s*\d+)?)`

// The groups of legPattern are a quoted name, a name, two indexes and a wildcard.
var legPattern = regexp.MustCompile(`^(?s:\.\s*("(?:[^"\\]|\\.)*")|\.\s*([^\s.\[\]*"]+(?: +[^\s.\[\]*"]+)*)|\.?\[\s*` + indexPattern + `(?:\s+to\s+` + indexPattern +
	`)?\s*]|(\.\s*\*|\[\s*\*\s*]|\*\*))`)

// ParseJSONPath returns error 3143 if text is no path.
func ParseJSONPath(text string) (path JSONPath, _ error) {
	rest, isValid := strings.CutPrefix(strings.TrimSpace(text), "$")
	for isValid && rest != "" {
		rest = strings.TrimSpace(rest)
		match := legPattern.FindStringSubmatch(rest)
		if isValid = match != nil; !isValid {
			break
		}
		leg := pathLeg{name: match[2]}
		switch rest = rest[len(match[0]):]; {
		case match[1] != "":
			isValid = json.Unmarshal([]byte(match[1]), &leg.name) == nil
		case match[3] != "":
			leg = pathLeg{kind: legElements, first: parseIndex(match[3]), last: parseIndex(cmp.Or(match[4], match[3]))}
		case match[5] != "":
			leg.kind = map[byte]legKind{'.': legAllMembers, '[': legAllElements, '*': legDescendants}[match[5][0]]
			isValid = leg.kind != legDescendants || rest != ""
		}
		path.legs, path.HasWildcard = append(path.legs, leg), path.HasWildcard || match[4]+match[5] != ""
	}
	if !isValid {
		return path, mysql.NewSQLError(errorInvalidJSONPath, mysql.SSClientError, "Invalid JSON path expression: %.100q", text)
	}
	return path, nil
}

func parseIndex(text string) int {
	digits, isFromEnd := strings.CutPrefix(text, "last")
	index, _ := strconv.ParseInt(strings.TrimLeft(digits, " \t\r\n-"), 10, 32) // 0 without digits, and the limit above it
	if isFromEnd {
		return -1 - int(index)
	} else if text[0] == '-' {
		return -int(index)
	}
	return int(index)
}

// jsonNode is a value in a document. Its children are made once, so that each has one address.
type jsonNode struct {
	value    any
	children []jsonNode
}

// listChildren returns the elements of an array, or the members of an object in MySQL's order.
func (n *jsonNode) listChildren() []jsonNode {
	if n.children == nil {
		elements, _ := n.value.([]any)
		object, _ := n.value.(map[string]any)
		for _, name := range listMemberNames(object) {
			elements = append(elements, object[name])
		}
		for _, element := range elements {
			n.children = append(n.children, jsonNode{value: element})
		}
	}
	return n.children
}

func listMemberNames(object map[string]any) []string {
	return slices.SortedFunc(maps.Keys(object), func(left, right string) int { return cmp.Or(len(left)-len(right), strings.Compare(left, right)) })
}

// FindValues returns the values of document that the path selects, each once. It fails only if ctx is cancelled.
func (p JSONPath) FindValues(ctx *sql.Context, document any) (values []any, _ error) {
	nodes, canRepeat := []*jsonNode{{value: document}}, false
	for _, leg := range p.legs {
		var selected []*jsonNode
		var isSelected map[*jsonNode]bool
		if canRepeat = canRepeat || leg.kind == legDescendants; canRepeat {
			isSelected = map[*jsonNode]bool{}
		}
		for _, node := range nodes {
			leg.selectNodes(node, canRepeat, func(found *jsonNode) bool {
				if isSelected[found] {
					return false
				} else if selected = append(selected, found); canRepeat {
					isSelected[found] = true
				}
				return true
			})
		}
		if nodes = selected; ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	for _, node := range nodes {
		values = append(values, node.value)
	}
	return values, nil
}

// selectNodes calls add, which reports whether its node is new. Unless needsAddresses is set, a member can be a copy.
func (l pathLeg) selectNodes(node *jsonNode, needsAddresses bool, add func(*jsonNode) bool) {
	object, isObject := node.value.(map[string]any)
	elements, isArray := node.value.([]any)
	switch member, hasMember := object[l.name]; {
	case l.kind == legMember && hasMember && needsAddresses:
		add(&node.listChildren()[slices.Index(listMemberNames(object), l.name)])
	case l.kind == legMember && hasMember:
		add(&jsonNode{value: member})
	case l.kind == legAllMembers && isObject, l.kind == legAllElements && isArray:
		for index := range node.listChildren() {
			add(&node.children[index])
		}
	case l.kind == legDescendants && add(node):
		for index := range node.listChildren() {
			l.selectNodes(&node.children[index], needsAddresses, add)
		}
	case l.kind == legElements:
		length := len(elements)
		if !isArray {
			length = 1
		}
		resolve := func(index int) int {
			if index < 0 {
				return length + index
			}
			return index
		}
		for index := max(resolve(l.first), 0); index <= min(resolve(l.last), length-1); index++ {
			if !isArray {
				add(node)
			} else if needsAddresses {
				add(&node.listChildren()[index])
			} else {
				add(&jsonNode{value: elements[index]})
			}
		}
	}
}
