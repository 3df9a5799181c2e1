package catalog

import (
	"regexp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

var (
	// zoneTermPattern matches FROM_UNIXTIME, and a literal with a UTC offset, which is converted to the session's zone.
	zoneTermPattern = regexp.MustCompile(`from_unixtime\(|\d:\d\d:[\d.]+[-+]\d\d:\d\d'`)
	// temporalTermPattern matches the functions and casts that can parse a string as a time.
	temporalTermPattern = regexp.MustCompile(`(?i)(date|time|year|quarter|month|week|day|hour|minute|second)\w*\(|\bextract\(| (as|returning) (date|time)|interval `)
)

// RuleDependsOnZone reports whether the session's time zone can affect the rule of table with sql and columnIDs.
func RuleDependsOnZone(table *protocol.Table, sql string, columnIDs []uint32) bool {
	isVisited := map[uint32]bool{}
	isString := func(id uint32) bool {
		return hasKind(table.FindColumnByID(id), protocol.TypeKind_TYPE_CHAR, protocol.TypeKind_TYPE_VARCHAR, protocol.TypeKind_TYPE_TEXT, protocol.TypeKind_TYPE_JSON)
	}
	var dependsOnZone func(sql string, columnIDs []uint32, isTemporal bool) bool
	dependsOnZone = func(sql string, columnIDs []uint32, isTemporal bool) bool {
		if zoneTermPattern.MatchString(sql) || slices.ContainsFunc(columnIDs, isString) && (isTemporal || temporalTermPattern.MatchString(sql)) {
			return true // A string can have a UTC offset.
		}
		return slices.ContainsFunc(columnIDs, func(id uint32) bool {
			column := table.FindColumnByID(id)
			if isVisited[id] || column == nil {
				return false
			}
			isVisited[id] = true
			return hasKind(column, protocol.TypeKind_TYPE_TIMESTAMP) || column.Generation != nil && dependsOnZone(column.Generation.Sql, column.Generation.ColumnIds,
				hasKind(column, protocol.TypeKind_TYPE_DATETIME, protocol.TypeKind_TYPE_DATE, protocol.TypeKind_TYPE_TIME))
		})
	}
	return dependsOnZone(sql, columnIDs, false)
}

// ColumnDependsOnZone reports whether column, one of table, is generated and its value can depend on the session's time zone.
func ColumnDependsOnZone(table *protocol.Table, column *protocol.Column) bool {
	return column.Generation != nil && RuleDependsOnZone(table, "", []uint32{column.Id})
}

// HasZoneRule reports whether table has a CHECK or a generated column that satisfies RuleDependsOnZone.
func HasZoneRule(table *protocol.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool { return ColumnDependsOnZone(table, column) }) ||
		slices.ContainsFunc(table.Checks, func(check *protocol.ColumnCheck) bool { return RuleDependsOnZone(table, check.Sql, check.ColumnIds) })
}

// IndexesZoneColumn reports whether a key of table has a virtual column that satisfies ColumnDependsOnZone. MySQL evaluates it whenever it builds that index.
func IndexesZoneColumn(table *protocol.Table) bool {
	return slices.ContainsFunc(table.Columns, func(column *protocol.Column) bool {
		return column.Generation.GetIsVirtual() && (isIndexed(table, column.Id) || slices.Contains(table.PrimaryKeyColumnIds, column.Id)) && ColumnDependsOnZone(table, column)
	})
}

func hasKind(column *protocol.Column, kinds ...protocol.TypeKind) bool {
	return slices.Contains(kinds, column.GetType().GetKind())
}
