package schema

import "slices"

// InheritGroup gives d, which replaces previous, the group of previous, unless its comment declares a policy or a group.
func (d *ColumnDefinition) InheritGroup(previous *ColumnDefinition) {
	if option := groupPattern.FindString(previous.Comment); option != "" && !optionPattern.MatchString(d.Comment) {
		d.Comment = formatFlag(d.Comment != "", d.Comment+" ") + option
	}
}

// linkKeyColumns sets KeyPositions. The primary key is one register, so its columns are no members of a group.
func (b *builtTable) linkKeyColumns() {
	for position, keyColumn := range b.Columns {
		if !b.source.isKeyColumn(keyColumn.ID) {
			continue
		}
		option := groupPattern.FindString(keyColumn.Comment)
		isLinked := func(column *Column) bool {
			return option != "" && groupPattern.FindString(column.Comment) == option || slices.ContainsFunc(b.source.foreignKeys, func(key member[ForeignKeyDefinition]) bool {
				ids := getColumnIDs(key.definition.Columns)
				return !key.isDropped && slices.Contains(ids, keyColumn.ID) && slices.Contains(ids, column.ID)
			})
		}
		for _, column := range b.Columns {
			if column.IsStored && slices.ContainsFunc(b.Columns, func(member *Column) bool {
				return (member == column || column.Group != "" && member.Group == column.Group) && isLinked(member)
			}) {
				column.KeyPositions = append(column.KeyPositions, position)
			}
		}
	}
}
