package testmysql

import (
	"database/sql"
	"strings"
)

// ScanRows returns the values of all rows, and closes rows.
func ScanRows(rows *sql.Rows) (table [][]sql.NullString, err error) {
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		values, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for index := range values {
			targets[index] = &values[index]
		}
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		table = append(table, values)
	}
	return table, rows.Err()
}

// FormatRows returns one line for each row, with separator between its values, and closes rows.
func FormatRows(rows *sql.Rows, separator string) (lines []string, err error) {
	table, err := ScanRows(rows)
	for _, values := range table {
		fields := make([]string, len(values))
		for index, value := range values {
			if fields[index] = value.String; !value.Valid {
				fields[index] = "NULL"
			}
		}
		lines = append(lines, strings.Join(fields, separator))
	}
	return lines, err
}
