package syntax

import (
	"errors"
	"math/bits"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/lexer"
)

// This file finds the token of each column name, star and USING or NATURAL join, for which vitess's tree has no offset. Only the
// parser can tell a column from an equal keyword, and letter case changes no parse. So each further parse transmits one bit of every
// token's index, as the case of its name.

var errUnlocatedName = errors.New("a name was not found in the text of the query")

// namedNode is an unqualified *sqlparser.ColName, a *sqlparser.StarExpr, or a *sqlparser.JoinTableExpr with USING or NATURAL.
type namedNode struct {
	node any
	name string
}

func listNamedNodes(tree sqlparser.Statement) (nodes []namedNode) {
	visitNodes(tree, func(node any) bool {
		switch node := node.(type) {
		case *sqlparser.ColName:
			if node.Qualifier.IsEmpty() && !strings.HasPrefix(node.Name.String(), "@") {
				nodes = append(nodes, namedNode{node, node.Name.String()})
			}
		case *sqlparser.Select: // the star of COUNT(*) is in no select list
			for _, selected := range node.SelectExprs {
				if star, isStar := selected.(*sqlparser.StarExpr); isStar {
					nodes = append(nodes, namedNode{star, star.TableName.Name.String()})
				}
			}
		case *sqlparser.JoinTableExpr:
			if len(node.Condition.Using) > 0 {
				nodes = append(nodes, namedNode{node, node.Condition.Using[0].String()})
			} else if isNaturalJoin(node) {
				nodes = append(nodes, namedNode{node: node})
			}
		}
		return true
	})
	return nodes
}

// visitNodes calls visit for each node from the root down, and skips the children if it returns false. sqlparser.Walk omits many clauses.
func visitNodes(root any, visit func(node any) (visitsChildren bool)) {
	CopyTree(root, func(node any) any {
		if visit(node) {
			return nil
		}
		return node
	})
}

func isNaturalJoin(join *sqlparser.JoinTableExpr) bool {
	return strings.HasPrefix(strings.ToLower(join.Join), "natural")
}

// locateNamedNodes returns the token index of each named node of tree, the parse of e.text: of the name, the star, NATURAL, or the first
// column after USING.
func (e *tokenEditor) locateNamedNodes(tree sqlparser.Statement, parse func(text string) (sqlparser.Statement, error)) (map[any]int, error) {
	nodes, isName, indexes := listNamedNodes(tree), map[string]bool{}, map[any]int{}
	for _, named := range nodes {
		if _, isStar := named.node.(*sqlparser.StarExpr); !isStar {
			isName[strings.ToLower(named.name)] = true
		}
	}
	for bit := 0; bit < bits.Len(uint(len(e.tokens))) && len(nodes) > 0; bit++ {
		encodedTree, err := parse(e.encodeIndexBit(bit, isName))
		if err != nil {
			return nil, err
		}
		encodedNodes := listNamedNodes(encodedTree)
		if len(encodedNodes) != len(nodes) {
			return nil, errUnlocatedName
		}
		for position, encoded := range encodedNodes {
			if strings.ContainsFunc(encoded.name, func(letter rune) bool { return 'A' <= letter && letter <= 'Z' }) {
				indexes[nodes[position].node] |= 1 << bit
			}
		}
	}
	for _, named := range nodes {
		index := indexes[named.node]
		if index == 0 || index >= len(e.tokens) || !e.hasToken(index, "*", "natural") && !MayBeSameName(lexer.UnquoteName(e.tokens[index].Text), named.name) {
			return nil, errUnlocatedName
		}
	}
	return indexes, nil
}

// encodeIndexBit returns the text with an uppercase letter in each named node whose token index has the bit, and none in the others.
func (e *tokenEditor) encodeIndexBit(bit int, isName map[string]bool) string {
	encoded := &tokenEditor{text: e.text, tokens: e.tokens, replacements: map[int]string{}}
	for index, current := range slices.Backward(e.tokens) { // the last token of a natural join can be in a name
		convertCase := strings.ToLower
		if index&(1<<bit) != 0 {
			convertCase = strings.ToUpper
		}
		name, hasLetter := convertCase("`a`"), strings.ContainsFunc(current.Text, func(letter rune) bool { return 'a' <= letter|0x20 && letter|0x20 <= 'z' })
		_, isReplaced := encoded.replacements[index]
		switch start, isStar := e.findStarStart(index); {
		case isStar:
			encoded.replaceTokens(start, index+1, " "+name+".*")
		case e.hasToken(index-1, ".", "@") || e.hasToken(index+1, ".") || isReplaced:
		case e.hasToken(index, "natural"):
			encoded.convertNaturalJoin(index, "USING ("+name+")")
		case !isName[strings.ToLower(lexer.UnquoteName(current.Text))] || current.Kind == lexer.Word && strings.Trim(current.Text, "0123456789") == "":
		case current.Kind == lexer.Word && hasLetter:
			encoded.replacements[index] = convertCase(current.Text)
		case current.Kind == lexer.Word || current.Kind == lexer.QuotedName:
			encoded.replacements[index] = " " + name + " "
		}
	}
	return encoded.String()
}

// findStarStart returns the first token of the * or table.* of a select list that ends at index.
func (e *tokenEditor) findStarStart(index int) (start int, isStar bool) {
	if !e.hasToken(index, "*") {
		return index, false
	}
	for start = index; start >= 2 && e.hasToken(start-1, "."); {
		start -= 2
	}
	return start, e.hasToken(start-1, ",") || e.hasToken(start-1, selectModifiers...) && !e.hasToken(start-2, ".")
}

// clauseTerminators lists the tokens that can follow an element of a select list or of FROM, and tableTerminators those after an operand of a join.
var (
	clauseTerminators = []string{",", ")", "from", "where", "group", "having", "window", "order", "limit", "union", "except", "intersect", "for", "lock", "with", "into"}
	tableTerminators  = append([]string{"join", "inner", "cross", "left", "right", "full", "natural", "straight_join", "on", "using"}, clauseTerminators...)
)

// findKeyword is findToken, without the tokens that are names.
func (e *tokenEditor) findKeyword(start int, texts ...string) int {
	index := e.findToken(start, texts...)
	for index < len(e.tokens) && e.tokens[index].Kind == lexer.Word && e.hasToken(index-1, ".", "@", "as") {
		index = e.findToken(index+1, texts...)
	}
	return index
}

// convertNaturalJoin replaces the NATURAL at index by condition, after the right operand.
func (e *tokenEditor) convertNaturalJoin(index int, condition string) {
	end := e.findKeyword(e.findToken(index, "join")+1, tableTerminators...)
	e.replacements[index] = ""
	e.encloseTokens(end-1, end, "", " "+condition)
}

// findSelectedTokens returns the range of the tokens of an element of a select list, without its alias. vitess's offsets depend on its
// lookahead: the start can include a comma or omit a NOT, and the end an alias.
func (e *tokenEditor) findSelectedTokens(selected *sqlparser.AliasedExpr) (start, end int) {
	start, _ = slices.BinarySearchFunc(e.tokens, selected.StartParsePos, func(current lexer.Token, offset int) int { return current.GetEnd() - offset })
	if e.hasToken(start, ",") {
		start++
	}
	for e.hasToken(start-1, "not") {
		start--
	}
	if end = e.findKeyword(start, clauseTerminators...); !selected.As.IsEmpty() {
		if end--; e.hasToken(end-1, "as") && !e.hasToken(end-2, ".") {
			end--
		}
	}
	return start, end
}
