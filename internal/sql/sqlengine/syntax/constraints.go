package syntax

import (
	"cmp"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// Check is a CHECK constraint. Name may be empty. Column is set if it is part of a column's definition.
type Check struct {
	Name, Column  string
	Condition     ast.Expr
	IsNotEnforced bool
}

// AlterCheck is ALTER CHECK or ALTER CONSTRAINT.
type AlterCheck struct {
	Name                        string
	IsAnyConstraint, IsEnforced bool
}

// ForeignKeyDefinition is a FOREIGN KEY or the attribute REFERENCES. Name and IndexName may be empty.
type ForeignKeyDefinition struct {
	Name, IndexName        string
	Columns, ParentColumns []string
	Parent                 ast.TableName
	// OnDelete and OnUpdate are in lower case, or empty.
	OnDelete, OnUpdate string
}

// Generation is the expression of a generated column.
type Generation struct {
	Expression ast.Expr
	IsStored   bool
}

func (p *parser) readParenthesizedExpression() ast.Expr {
	p.expect("(")
	defer p.expect(")")
	return p.readExpression()
}

func (p *parser) readCheck(name string) *Check {
	check := &Check{Name: name, Condition: p.readParenthesizedExpression()}
	check.IsNotEnforced = p.readChoice("NOT ENFORCED", "ENFORCED") == "not enforced"
	return check
}

func (p *parser) readAlterCheck(isAnyConstraint bool) *AlterCheck {
	clause := &AlterCheck{Name: p.readIdentifier(), IsAnyConstraint: isAnyConstraint, IsEnforced: !p.accept("NOT")}
	p.expect("ENFORCED")
	return clause
}

// readForeignKey reads what follows FOREIGN KEY.
func (p *parser) readForeignKey(name string) *ForeignKeyDefinition {
	key := &ForeignKeyDefinition{Name: name}
	if p.isIdentifier() {
		key.IndexName = p.readIdentifier()
	}
	key.IndexName, key.Columns = cmp.Or(name, key.IndexName), readParenthesizedList(p, p.readIdentifier)
	p.expect("REFERENCES")
	return p.readReference(key)
}

// readReference completes key with what follows REFERENCES.
func (p *parser) readReference(key *ForeignKeyDefinition) *ForeignKeyDefinition {
	if key.Parent = p.readTableName(); p.Is("(") {
		key.ParentColumns = readParenthesizedList(p, p.readIdentifier)
	}
	p.refuse("MATCH FULL or MATCH PARTIAL", "MATCH FULL", "MATCH PARTIAL")
	for p.accept("MATCH SIMPLE"); ; {
		switch {
		case key.OnDelete == "" && p.accept("ON DELETE"):
			key.OnDelete = p.readReferentialAction()
		case key.OnUpdate == "" && p.accept("ON UPDATE"):
			key.OnUpdate = p.readReferentialAction()
		default:
			return key
		}
	}
}

func (p *parser) readReferentialAction() string {
	p.refuse("the referential action SET DEFAULT", "SET DEFAULT")
	action := p.readChoice("RESTRICT", "CASCADE", "SET NULL", "NO ACTION")
	if action == "" {
		p.failAtToken("RESTRICT, CASCADE, SET NULL or NO ACTION")
	}
	return action
}

// readGeneration reads what follows GENERATED ALWAYS AS. PERSISTENT is MariaDB's.
func (p *parser) readGeneration() *Generation {
	generation := &Generation{Expression: p.readParenthesizedExpression()}
	generation.IsStored = !p.accept("VIRTUAL") && p.acceptAny("STORED", "PERSISTENT")
	return generation
}
