package plan

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// Group is an inner join of any number of members.
type Group struct {
	Members []*Member
	// Conditions are conjuncts.
	Conditions []*scalar.Expression
}

// Member is a Table if Kind is InnerJoin. Otherwise it is a Group that includes the join conditions.
type Member struct {
	Kind  JoinKind
	Table Table
	Group *Group
}

// ListTables returns the tables of g at any depth.
func (g *Group) ListTables() (tables []Table) {
	for _, member := range g.Members {
		tables = append(tables, member.ListTables()...)
	}
	return tables
}

// ListTables returns the tables of m at any depth.
func (m *Member) ListTables() []Table {
	if m.Kind == InnerJoin {
		return []Table{m.Table}
	}
	return m.Group.ListTables()
}

// ListConditions returns the conditions of g at any depth.
func (g *Group) ListConditions() []*scalar.Expression {
	conditions := slices.Clip(g.Conditions)
	for _, member := range g.Members {
		if member.Kind != InnerJoin {
			conditions = append(conditions, member.Group.ListConditions()...)
		}
	}
	return conditions
}
