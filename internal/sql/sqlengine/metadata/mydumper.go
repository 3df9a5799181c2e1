package metadata

import "regexp"

var generatedColumnProbePattern = regexp.MustCompile(
	`(?s)^select COLUMN_NAME from information_schema\.COLUMNS where TABLE_SCHEMA='.*' and TABLE_NAME='.*' and extra (not )?like '%GENERATED%'$`)

// IsGeneratedColumnProbe reports whether sql is one of the two queries with which mydumper 0.10 finds the columns whose
// values it omits. Their pattern also matches DEFAULT_GENERATED. See journal/bugs/mydumper_omits_default_columns.md.
func IsGeneratedColumnProbe(sql string) bool { return generatedColumnProbePattern.MatchString(sql) }
