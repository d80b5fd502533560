// Package hooks holds every use of go-mysql-server and vitess that the compiler cannot check: analyzer rules that are found
// by name, process-wide variables that are changed, and private fields and methods.
//
// Invariants:
//   - No other package assigns a variable of those libraries, finds one of their rules or reaches their private parts.
//   - Each hook has a test that fails if the library no longer behaves as the hook assumes.
package hooks

import (
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/analyzer"
)

// addedRuleID is outside the range of the library's own rules, which it selects by ID.
const addedRuleID analyzer.RuleId = 10_000

// Batch is a list of analyzer rules. Each edit replaces the list, because analyzers share the library's original. A method
// that takes the name of a rule panics if the batch lacks it.
type Batch struct{ rules *[]analyzer.Rule }

// Batches holds the batches that belong to one analyzer, in the order in which they run.
type Batches struct{ OnceBefore, Default, OnceAfter, Validation Batch }

// GetBatches returns the batches of owner.
func GetBatches(owner *analyzer.Analyzer) Batches {
	findBatch := func(description string) Batch {
		index := slices.IndexFunc(owner.Batches, func(batch *analyzer.Batch) bool { return batch.Desc == description })
		if index < 0 {
			panic(fmt.Sprintf("go-mysql-server has no batch of rules %q", description))
		}
		return Batch{&owner.Batches[index].Rules}
	}
	return Batches{findBatch("once-before"), findBatch("default-rules"), findBatch("once-after"), findBatch("validation")}
}

// GetGlobalBatches returns the only batches that a simple write runs. Every later analyzer of the process copies them.
func GetGlobalBatches() (first, last Batch) {
	return Batch{&analyzer.AlwaysBeforeDefault}, Batch{&analyzer.OnceAfterAll}
}

// GetOriginalRule returns a rule as the library defines it.
func GetOriginalRule(name string) analyzer.Rule {
	rules := slices.Concat(analyzer.OnceBeforeDefault, analyzer.DefaultRules, analyzer.OnceAfterDefault)
	return rules[Batch{&rules}.findRule(name)]
}

// GetRule returns a rule of owner, with its wrappers.
func GetRule(owner *analyzer.Analyzer, name string) analyzer.Rule {
	var rules []analyzer.Rule
	for _, batch := range owner.Batches {
		rules = append(rules, batch.Rules...)
	}
	return rules[Batch{&rules}.findRule(name)]
}

// WrapFunc returns a rule that runs in place of another.
type WrapFunc = func(analyzer.RuleFunc) analyzer.RuleFunc

// WrapRules wraps the rules with the given names in every batch of owner or, without names, all rules.
func WrapRules(owner *analyzer.Analyzer, wrap WrapFunc, names ...string) {
	var wrapped []analyzer.Rule
	for _, batch := range owner.Batches {
		batch.Rules = slices.Clone(batch.Rules)
		for index, rule := range batch.Rules {
			if len(names) == 0 || slices.Contains(names, rule.Id.String()) {
				batch.Rules[index].Apply, wrapped = wrap(rule.Apply), append(wrapped, rule)
			}
		}
	}
	for _, name := range names {
		Batch{&wrapped}.findRule(name)
	}
}

func (b Batch) findRule(name string) (index int) {
	if index = slices.IndexFunc(*b.rules, func(rule analyzer.Rule) bool { return rule.Id.String() == name }); index < 0 {
		panic(fmt.Sprintf("go-mysql-server has no rule %q in the expected batch", name))
	}
	return index
}

func (b Batch) insertRules(index int, added []analyzer.RuleFunc) {
	rules := slices.Clone((*b.rules)[:index])
	for _, apply := range added {
		rules = append(rules, analyzer.Rule{Id: addedRuleID, Apply: apply})
	}
	*b.rules = append(rules, (*b.rules)[index:]...)
}

// PrependRules adds rules at the start.
func (b Batch) PrependRules(added ...analyzer.RuleFunc) { b.insertRules(0, added) }

// AppendRules adds rules at the end.
func (b Batch) AppendRules(added ...analyzer.RuleFunc) { b.insertRules(len(*b.rules), added) }

// InsertRulesBefore adds rules directly before the rule name.
func (b Batch) InsertRulesBefore(name string, added ...analyzer.RuleFunc) {
	b.insertRules(b.findRule(name), added)
}

// InsertRulesAfter adds rules directly after the rule name.
func (b Batch) InsertRulesAfter(name string, added ...analyzer.RuleFunc) {
	b.insertRules(b.findRule(name)+1, added)
}

// WrapRule applies wrappers to the rule name. The last is the outermost.
func (b Batch) WrapRule(name string, wrappers ...WrapFunc) {
	*b.rules = slices.Clone(*b.rules)
	rule := &(*b.rules)[b.findRule(name)]
	for _, wrap := range wrappers {
		rule.Apply = wrap(rule.Apply)
	}
}

// ReplaceRule runs replacement whenever the library would run the rule name.
func (b Batch) ReplaceRule(name string, replacement analyzer.RuleFunc) {
	b.WrapRule(name, func(analyzer.RuleFunc) analyzer.RuleFunc { return replacement })
}

// RemoveRule removes the rule name.
func (b Batch) RemoveRule(name string) {
	index := b.findRule(name)
	*b.rules = slices.Concat((*b.rules)[:index], (*b.rules)[index+1:])
}
