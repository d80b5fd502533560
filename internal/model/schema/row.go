package schema

import (
	"context"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/expression"
	"meshdb/internal/model/value"
)

// addedColumn is the position of a live column that CREATE TABLE did not declare.
type addedColumn struct {
	id       commit.ColumnID
	position int
}

// boundProgram is an expression with the positions of its column references.
type boundProgram struct {
	program *expression.Program
	inputs  []int
	// fingerprint changes whenever the result for any row could.
	fingerprint ID
}

// GetPosition returns the position of a live column, or -1. It is on the merge's critical path.
func (t *Table) GetPosition(id commit.ColumnID) int {
	if uint(id) < uint(len(t.creationPositions)) {
		return t.creationPositions[id]
	}
	for _, column := range t.addedColumns {
		if column.id == id {
			return column.position
		}
	}
	return -1
}

// AppendKey appends the key components of index, which can be t.Primary, for a row's values.
func (t *Table) AppendKey(key []byte, index *Index, values []value.Value) []byte {
	for i, position := range index.Positions {
		if columnType := t.Columns[position].Type; index.PrefixLengths == nil {
			key = columnType.AppendKey(key, values[position])
		} else {
			key = columnType.AppendPrefixKey(key, values[position], index.PrefixLengths[i])
		}
	}
	return key
}

// ComputeGenerated sets the generated columns of values from the others. An evaluation error gives NULL.
func (t *Table) ComputeGenerated(values []value.Value) {
	t.ComputeGeneratedContext(context.Background(), values)
}

// ComputeGeneratedContext is ComputeGenerated, but returns early with meaningless values if ctx ends.
func (t *Table) ComputeGeneratedContext(ctx context.Context, values []value.Value) {
	for _, position := range t.generatedPositions {
		values[position] = value.Null
		if generator := &t.Columns[position].generator; generator.program != nil {
			if result, err := generator.program.Compute(ctx, values, generator.inputs); err == nil {
				values[position] = result
			}
		}
	}
}

// FailsToGenerate reports whether the column, which is NULL in values, is generated and its expression fails.
func (c *Column) FailsToGenerate(values []value.Value) bool {
	return c.FailsToGenerateContext(context.Background(), values)
}

// FailsToGenerateContext is FailsToGenerate, but returns early with a meaningless result if ctx ends.
func (c *Column) FailsToGenerateContext(ctx context.Context, values []value.Value) bool {
	if c.generator.program == nil {
		return false
	}
	_, err := c.generator.program.Compute(ctx, values, c.generator.inputs)
	return err != nil
}

// IsSatisfied reports whether a row's values pass the check. An evaluation error is a failure; an
// unenforced check always passes. It is safe for concurrent use.
func (c *Check) IsSatisfied(values []value.Value) bool {
	return c.IsSatisfiedContext(context.Background(), values)
}

// IsSatisfiedContext is IsSatisfied, but returns early with a meaningless result if ctx ends.
func (c *Check) IsSatisfiedContext(ctx context.Context, values []value.Value) bool {
	return c.NotEnforced || c.condition.program.IsSatisfied(ctx, values, c.condition.inputs)
}

// DividesByZero reports whether the check divides by zero for a row, which satisfies it.
func (c *Check) DividesByZero(values []value.Value) bool {
	return !c.NotEnforced && c.condition.program.DividesByZero(values, c.condition.inputs)
}
