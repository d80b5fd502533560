package expression

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// WithQueryRules returns t with typing.StoredCollation for its literals, and the comparisons of JSON that a query has. Otherwise literals are
// compared by bytes. A stored expression keeps the rules of its declaration, because its results are replicated and indexed.
func (t *Template) WithQueryRules() *Template {
	copied := *t
	copied.hasQueryRules = true
	return &copied
}

// HasVersions reports whether an expression can have had another result in formats 1 to 3: text can name a collation or a
// character set, or it reads or casts to a YEAR, or an ENUM or SET whose collation has two versions.
func HasVersions(text string, inputTypes []*value.Type) bool {
	return versionedSyntaxPattern.MatchString(text) || slices.ContainsFunc(inputTypes, func(inputType *value.Type) bool {
		sqlType := inputType.GetSQLType()
		return types.IsYear(sqlType) || (types.IsEnum(sqlType) || types.IsSet(sqlType)) && value.GetCollation(sqlType).IsLegacy
	})
}

var versionedSyntaxPattern = regexp.MustCompile(`(?i)\bcollate\b|utf8mb4|(\bas|,)\s*year\s*\)`)

// DependsOnQueryRules reports whether WithQueryRules changes one of the comparisons of template, whose references have inputTypes.
func DependsOnQueryRules(template *Template, inputTypes []*value.Type) bool {
	if len(inputTypes) != len(template.ColumnNames) {
		return false
	}
	program := newProgram(template, inputTypes, nil, false)
	cacheKey := fmt.Sprintf("%q %q", program.text, inputTypes)
	if depends, isCached := queryRuleDependencies.Get(cacheKey); isCached {
		return depends
	}
	program.contexts = &contexts
	earlier, earlierErr := program.describeComparisons()
	program.contexts = &queryRulesContexts
	current, currentErr := program.describeComparisons()
	depends := earlierErr == nil && currentErr == nil && !slices.Equal(earlier, current)
	queryRuleDependencies.Add(cacheKey, depends)
	return depends
}

var queryRuleDependencies = newCache[bool]()

// describeComparisons returns each result of typing.DescribeComparison that is not empty.
func (p *Program) describeComparisons() (descriptions []string, err error) {
	defer convertPanic(&err)
	ctx := p.acquireContext()
	defer p.releaseContext(ctx)
	p.build(ctx, func(ctx *sql.Context, part sql.Expression) {
		if typing.ComparesJSONWithText(ctx, part) {
			err = errors.ErrUnsupported // only a dump of an earlier format can declare it, and needs the earlier results
		} else if description := typing.DescribeComparison(ctx, part); description != "" {
			descriptions = append(descriptions, description)
		}
	})
	return descriptions, err
}
