package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// listNameErrors returns the errors of MySQL for the names in table, and nil for the valid ones.
func listNameErrors(table *protocol.Table) []error {
	errs := []error{CheckPortableName(table.Name)}
	for _, column := range table.Columns[:table.CountVisibleColumns()] {
		errs = append(errs, checkColumnName(column), checkEnumLabels(column))
	}
	for _, index := range table.Indexes {
		if errs = append(errs, CheckPortableName(index.Name)); strings.EqualFold(index.Name, "GEN_CLUST_INDEX") {
			errs = append(errs, sqlerror.New(sqlerror.WrongIndexName, "Incorrect index name '%s'", index.Name))
		}
	}
	for _, check := range catalog.ListChecks(table) {
		errs = append(errs, CheckPortableName(check.Name))
	}
	for _, key := range table.ForeignKeys {
		errs = append(errs, CheckPortableName(key.Name))
	}
	return errs
}

// listPortabilityErrors is listNameErrors with the other reasons for which MySQL refuses table although the stores could keep it.
// Earlier releases accepted such a table. withPortableDefinition removes the reasons other than names.
func listPortabilityErrors(table *protocol.Table) []error {
	errs := listNameErrors(table)
	for _, column := range table.Columns[:table.CountVisibleColumns()] {
		for _, check := range column.Checks {
			errs = append(errs, checkTypeConstraint(table, column, check))
		}
		for _, input := range listLaterDefaults(table, column) {
			errs = append(errs, sqlerror.New(sqlerror.LaterGeneratedColumn,
				"Generated column '%s' must follow column '%s', whose default is an expression.", column.Name, input.Name))
		}
	}
	for _, check := range table.Checks {
		if node, err := syntax.ParseExpression(check.Sql); err == nil && !isBoolean(node) {
			errs = append(errs, newNonBooleanError("check constraint '"+check.Name+"'"))
		}
	}
	for _, key := range table.ForeignKeys {
		errs = append(errs, checkSelfReference(table, key), checkCascadedInputs(table, key))
	}
	return errs
}

// listLaterDefaults returns the inputs of column that follow it in table and have an expression as their default.
func listLaterDefaults(table *protocol.Table, column *protocol.Column) (inputs []*protocol.Column) {
	for _, id := range column.Generation.GetColumnIds() {
		input := table.FindColumnByID(id)
		if strings.HasPrefix(formatDefault(input, time.UTC), "(") && slices.Index(table.Columns, input) > slices.Index(table.Columns, column) {
			inputs = append(inputs, input)
		}
	}
	return inputs
}

func isPortableForeignKey(table *protocol.Table, key *protocol.ForeignKey) bool {
	return checkSelfReference(table, key) == nil && checkCascadedInputs(table, key) == nil
}

// withPortableDefinition omits the attributes and constraints that MySQL refuses. A replica needs none of them to apply
// full row images. The result is only for formatting.
func withPortableDefinition(schema *rowcodec.Schema) *rowcodec.Schema {
	return editSchema(withPortableAutoIncrement(schema), func(table *protocol.Table) {
		table.ForeignKeys = slices.DeleteFunc(table.ForeignKeys, func(key *protocol.ForeignKey) bool { return !isPortableForeignKey(table, key) })
		table.Checks = slices.DeleteFunc(table.Checks, func(check *protocol.ColumnCheck) bool {
			return slices.ContainsFunc(check.ColumnIds, func(id uint32) bool { return schema.Table.FindColumnByID(id).GetAutoIncrement() })
		})
		for _, column := range table.Columns {
			column.Checks = slices.DeleteFunc(column.Checks, func(check *protocol.ColumnCheck) bool { return checkTypeConstraint(table, column, check) != nil })
			for _, input := range listLaterDefaults(table, column) {
				input.DefaultSql = ""
			}
		}
	})
}

// CheckPortability returns the first of listPortabilityErrors that final has and current, which may be nil, does not.
func CheckPortability(current, final *protocol.Table) error {
	return findAddedError(current, final, listPortabilityErrors)
}

// CheckPortableNames is CheckPortability for the reasons that the feed cannot remove.
func CheckPortableNames(current, final *protocol.Table) error {
	return findAddedError(current, final, listNameErrors)
}

func findAddedError(current, final *protocol.Table, listErrors func(*protocol.Table) []error) error {
	isTolerated := map[string]bool{}
	if current != nil {
		for _, err := range listErrors(current) {
			isTolerated[fmt.Sprint(err)] = true
		}
	}
	return cmp.Or(slices.DeleteFunc(listErrors(final), func(err error) bool { return isTolerated[fmt.Sprint(err)] })...)
}

// CheckForeignKeyNames refuses a name of a foreign key that final adds to its database, if it is too long for MySQL or equals another
// in MySQL's dictionary, which ignores accents. current is nil for a new table. tables are those in the database of final.
func CheckForeignKeyNames(current, final *protocol.Table, tables []*rowcodec.Schema) error {
	collation, err := rowcodec.LookupCollation("utf8mb3_general_ci")
	if err != nil {
		return err
	}
	keys := slices.Clone(final.ForeignKeys)
	for _, other := range tables {
		if current == nil || other.Table.Id != current.Id {
			keys = append(keys, other.Table.ForeignKeys...)
		}
	}
	for _, key := range final.ForeignKeys {
		if strings.EqualFold(current.GetDatabase(), final.Database) &&
			slices.ContainsFunc(current.GetForeignKeys(), func(existing *protocol.ForeignKey) bool { return existing.Name == key.Name }) {
			continue
		} else if utf8.RuneCountInString(key.Name) > catalog.MaxNameLength {
			return sqlerror.New(sqlerror.IdentifierTooLong, "Identifier name '%.100s' is too long; the maximum is %d characters", key.Name, catalog.MaxNameLength)
		}
		for _, other := range keys {
			// The controller refuses the names that differ only by case.
			if order, _ := rowcodec.Compare(rowcodec.NewString(key.Name), rowcodec.NewString(other.Name), collation); order == 0 && !strings.EqualFold(key.Name, other.Name) {
				return sqlerror.New(sqlerror.DuplicateForeignKeyName, "Duplicate foreign key constraint name '%s'", key.Name)
			}
		}
	}
	return nil
}

// CheckPortableName refuses an identifier that MySQL, which stores them as utf8mb3, would change or refuse.
func CheckPortableName(name string) error {
	if strings.ContainsFunc(name, isOutsideUTF8MB3) {
		return sqlerror.New(sqlerror.InvalidCharacterString, "Invalid utf8mb3 character string: %+q; a name cannot have a character above U+FFFF", name)
	}
	return nil
}

func isOutsideUTF8MB3(character rune) bool { return character > 0xffff && character <= unicode.MaxRune }

// CheckPortableViewColumns refuses names that are equal in MySQL, which replaces each character outside utf8mb3 by "?".
func CheckPortableViewColumns(names []string) error {
	isUsed := map[string]bool{}
	for _, name := range names {
		converted := strings.Map(func(character rune) rune {
			if isOutsideUTF8MB3(character) {
				return '?'
			}
			return unicode.ToLower(character)
		}, name)
		if isUsed[converted] {
			return sqlerror.New(sqlerror.DuplicateColumn, "Duplicate column name '%s'", converted)
		}
		isUsed[converted] = true
	}
	return nil
}

func checkEnumLabels(column *protocol.Column) error {
	const maxCharacterCount = 255
	if slices.ContainsFunc(column.Type.EnumValues, func(label string) bool { return utf8.RuneCountInString(label) > maxCharacterCount }) {
		return syntax.NewUnsupportedError("an ENUM label of more than %d characters in column '%s'", maxCharacterCount, column.Name)
	}
	return nil
}

func checkColumnName(column *protocol.Column) error {
	isReserved := slices.Contains([]string{rowIDName, "DB_TRX_ID", "DB_ROLL_PTR"}, strings.ToUpper(column.Name))
	isDocumentID := column.Name == "FTS_DOC_ID" && column.Type.Kind == protocol.TypeKind_TYPE_BIGINT && !column.Nullable
	if isReserved || strings.EqualFold(column.Name, "FTS_DOC_ID") && !isDocumentID {
		return sqlerror.New(sqlerror.WrongColumnName, "Incorrect column name '%s', which InnoDB reserves", column.Name)
	}
	return CheckPortableName(column.Name)
}

// checkTypeConstraint applies the restrictions of any CHECK to one that is part of the type of column.
func checkTypeConstraint(table *protocol.Table, column *protocol.Column, check *protocol.ColumnCheck) error {
	if column.AutoIncrement {
		return sqlerror.New(sqlerror.AutoIncrementInCheck, "Check constraint '%s' cannot refer to an auto-increment column.", check.Name)
	}
	for _, key := range table.ForeignKeys {
		if slices.Contains(key.ColumnIds, column.Id) && (key.OnDelete == protocol.ForeignKey_SET_NULL || catalog.ChangesChildren(key.OnUpdate)) {
			return newActionUnderCheckError(column, check, key)
		}
	}
	return nil
}

func checkSelfReference(table *protocol.Table, key *protocol.ForeignKey) error {
	isOwnName := func(id uint32, name string) bool { return strings.EqualFold(table.FindColumnByID(id).Name, name) }
	if catalog.IsParent(key, table) && slices.EqualFunc(key.ColumnIds, key.ParentColumns, isOwnName) {
		return sqlerror.New(sqlerror.MissingParentKey, "Failed to add the foreign key constraint '%s': its columns reference themselves", key.Name)
	}
	return nil
}

// checkCascadedInputs refuses ON DELETE CASCADE on an input of a stored column. checkReferentialActions has the other actions.
func checkCascadedInputs(table *protocol.Table, key *protocol.ForeignKey) error {
	dependentIDs := slices.Clone(key.ColumnIds)
	for _, column := range table.Columns {
		if key.OnDelete != protocol.ForeignKey_CASCADE ||
			!slices.ContainsFunc(column.Generation.GetColumnIds(), func(id uint32) bool { return slices.Contains(dependentIDs, id) }) {
			continue
		} else if !column.Generation.IsVirtual {
			return sqlerror.New(sqlerror.CannotAddForeignKey,
				"Cannot add foreign key constraint '%s': ON DELETE CASCADE on a column from which the stored column '%s' is generated", key.Name, column.Name)
		}
		dependentIDs = append(dependentIDs, column.Id)
	}
	return nil
}
