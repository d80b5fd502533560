package schema

import (
	"fmt"
	"strings"

	"meshdb/internal/model/expression"
)

// String returns the ID as users see it.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

func quoteName(name string) string { return expression.QuoteIdentifier(name) }

var stringEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`)

func quoteString(text string) string { return "'" + stringEscaper.Replace(text) + "'" }

// formatClause returns prefix and text, or nothing if text is empty.
func formatClause(prefix, text string) string {
	if text == "" {
		return ""
	}
	return prefix + text
}

func formatFlag(isSet bool, text string) string {
	if !isSet {
		return ""
	}
	return text
}

// Describe returns a planned change as SQL, or as similar text where SQL has no such statement.
func (c *Change) Describe() string {
	table, target := quoteName(c.TableName), quoteName(c.TargetName)
	switch c.Kind {
	case KindCreateDatabase:
		return "CREATE DATABASE " + quoteName(c.Name) + c.Options.describe()
	case KindAlterDatabase:
		return "ALTER DATABASE " + target + c.Options.describe()
	case KindDropDatabase:
		return "DROP DATABASE " + target
	case KindRestoreDatabase:
		return "RESTORE DATABASE " + target
	case KindCreateTable:
		return c.NewTable.describe()
	case KindRenameTable:
		return "RENAME TABLE " + table + " TO " + formatFlag(c.Database != c.Expected.Database, target+".") + quoteName(c.Name)
	case KindAlterTable:
		return "ALTER TABLE " + table + c.Options.describe()
	case KindDropTable:
		return "DROP TABLE " + table
	case KindRestoreTable:
		return "RESTORE TABLE " + table
	case KindCreateObject:
		return c.NewObject.Statement
	case KindDropObject:
		return "DROP " + c.TargetName
	case KindAcceptDrop, KindConfirmDrop:
		return "ACCEPT DROPPED VALUES OF " + table
	case KindEraseDropped:
		return "ERASE DROPPED VALUES OF " + table
	case KindUndoConfirmation:
		return "UNDO " + (&Change{Kind: c.Expected.Kind, TableName: c.TableName}).Describe()
	case KindRecordRevocation:
		return "REVOKE MEMBER " + c.Name
	case KindSetCredentials:
		return "SET CREDENTIALS OF " + c.Name
	case KindReserveName:
		return "RECORD FORMER NAME " + formatFlag(c.Table != 0, table+".") + quoteName(c.Name)
	case KindAllowOtherTypes:
		return "ALLOW VALUES OF OTHER TYPES IN " + table + "." + target
	case KindDismissConflict:
		return "DISMISS SCHEMA CONFLICT " + c.Object.String()
	default:
		return "ALTER TABLE " + table + " " + c.describeAlteration(target)
	}
}

func (c *Change) describeAlteration(target string) string {
	order := formatFlag(c.Order.First, " FIRST") + formatFlag(c.Order.After.Name != "", " AFTER "+quoteName(c.Order.After.Name))
	switch c.Kind {
	case KindAddColumn:
		return "ADD COLUMN " + c.NewColumn.describe() + order
	case KindModifyColumn:
		return "CHANGE COLUMN " + target + " " + c.NewColumn.describe() + order
	case KindCreateIndex:
		return "ADD " + c.NewIndex.describe()
	case KindRenameIndex:
		return "RENAME INDEX " + target + " TO " + quoteName(c.Name)
	case KindAddForeignKey:
		return "ADD " + c.NewForeignKey.describe()
	case KindAddCheck:
		return "ADD " + c.NewCheck.describe()
	default:
		// The remaining kinds are named for their SQL, such as drop_foreign_key.
		return strings.ToUpper(strings.ReplaceAll(string(c.Kind), "_", " ")) + " " + target
	}
}

func describeComment(comment string) string {
	return formatFlag(comment != "", " COMMENT "+quoteString(comment))
}

// LocalOption ends the comment with which SQL shows and creates a node-local table.
const LocalOption = "mesh:local"

func (o TableOptions) describe() string {
	if o.IsLocal {
		o.Comment = strings.TrimPrefix(o.Comment+" "+LocalOption, " ")
	}
	return formatClause(" COLLATE ", o.Collation) + describeComment(o.Comment)
}

func describeColumnList(references []ColumnReference, prefixLengths []int) string {
	parts := make([]string, len(references))
	for i, reference := range references {
		parts[i] = quoteName(reference.Name)
		if len(prefixLengths) > 0 && prefixLengths[i] > 0 {
			parts[i] += fmt.Sprintf("(%d)", prefixLengths[i])
		}
	}
	return "(" + strings.Join(parts, ", ") + ")"
}

func (d *TableDefinition) describe() string {
	var parts []string
	for _, column := range d.Columns {
		parts = append(parts, column.describe())
	}
	if len(d.PrimaryKey) > 0 {
		parts = append(parts, "PRIMARY KEY "+describeColumnList(ReferToColumns(d.PrimaryKey...), nil))
	}
	for _, index := range d.Indexes {
		parts = append(parts, index.describe())
	}
	for _, foreignKey := range d.ForeignKeys {
		parts = append(parts, foreignKey.describe())
	}
	for _, check := range d.Checks {
		parts = append(parts, check.describe())
	}
	return "CREATE TABLE " + quoteName(d.Name) + " (" + strings.Join(parts, ", ") + ")" + d.TableOptions.describe()
}

func (d *ColumnDefinition) describe() string {
	return quoteName(d.Name) + " " + d.Type.String() +
		formatFlag(d.Generated.IsSet(), " AS ("+d.Generated.Text+")"+formatFlag(!d.Virtual, " STORED")) +
		formatFlag(d.NotNull, " NOT NULL") + formatClause(" DEFAULT ", d.Default.Text) + formatClause(" ON UPDATE ", d.OnUpdate.Text) +
		formatFlag(d.AutoIncrement, " AUTO_INCREMENT") + describeComment(d.FormatComment())
}

func (d *IndexDefinition) describe() string {
	return formatFlag(d.Unique, "UNIQUE ") + formatFlag(d.Fulltext, "FULLTEXT ") + "INDEX " + quoteName(d.Name) + " " +
		describeColumnList(d.Columns, d.PrefixLengths) + describeComment(d.Comment)
}

func (d *ForeignKeyDefinition) describe() string {
	return "CONSTRAINT " + quoteName(d.Name) + " FOREIGN KEY " + describeColumnList(d.Columns, nil) +
		" REFERENCES " + quoteName(d.ParentDatabase) + "." + quoteName(d.ParentTable) + " " + describeColumnList(d.ParentColumns, nil) +
		formatClause(" ON DELETE ", d.OnDelete) + formatClause(" ON UPDATE ", d.OnUpdate)
}

func (d *CheckDefinition) describe() string {
	return "CONSTRAINT " + quoteName(d.Name) + " CHECK (" + d.Expression.Text + ")" + formatFlag(d.NotEnforced, " NOT ENFORCED")
}
