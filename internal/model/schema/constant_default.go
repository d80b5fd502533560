package schema

import "meshdb/internal/model/value"

// FindConstantDefault returns the value that every insert without the column gives it, or nil if its default is absent or can vary.
func (d *ColumnDefinition) FindConstantDefault() value.Value {
	if !d.Default.IsSet() || len(d.Default.Columns) > 0 {
		return nil
	} else if constant, err := evaluateConstant(d.Default, d.Type); err == nil {
		return constant
	}
	return nil
}
