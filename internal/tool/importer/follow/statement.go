package follow

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

type statementKind int

const (
	// ignoredStatement changes neither a table nor a row of the source's database.
	ignoredStatement statementKind = iota
	dataStatement
	programStatement
	schemaStatement
)

// schemaChange is a statement of the binlog. As an error, it says that a reader has stopped before it.
type schemaChange struct {
	tableFilter
	id *transactionID
	// skipID is the value of --skip-transaction that leaves out only this statement.
	skipID                string
	text, defaultDatabase string
	session               statementContext
}

func (c *schemaChange) Error() string { return "the source has run " + c.summarize() }

func (c *schemaChange) summarize() string {
	return fmt.Sprintf("%.300q", strings.Join(strings.Fields(c.text), " "))
}

// listTokens returns the state of the lexer at each token.
func listTokens(text string) (tokens []lexer.Lexer) {
	token := lexer.Lexer{Text: text}
	for token.ScanToken(); token.Kind != lexer.End && token.Kind != lexer.Unterminated; token.ScanToken() {
		tokens = append(tokens, token)
	}
	return tokens
}

func isAnyKeyword(token *lexer.Lexer, keywords ...string) bool {
	return slices.ContainsFunc(keywords, token.Is)
}

func (c *schemaChange) isDatabaseName(token *lexer.Lexer) bool {
	text := token.GetToken()
	switch token.Kind {
	case lexer.Word, lexer.QuotedName:
		return c.isSourceDatabase(lexer.DecodeName(text))
	case lexer.String: // A name under ANSI_QUOTES.
		return c.isSourceDatabase(strings.Trim(text, `"`))
	}
	return false
}

// getExecutedText makes MariaDB's executable comments known to the lexer.
func (c *schemaChange) getExecutedText() string {
	if c.source.IsMariaDB {
		return mariaDBComment.ReplaceAllString(c.trimText(), "/*!")
	}
	return c.trimText()
}

// listStatementTokens omits MariaDB's SET STATEMENT ... FOR.
func (c *schemaChange) listStatementTokens() []lexer.Lexer {
	tokens := listTokens(c.getExecutedText())
	if len(tokens) > 1 && tokens[0].Is("SET") && tokens[1].Is("STATEMENT") {
		tokens = tokens[slices.IndexFunc(tokens, func(token lexer.Lexer) bool { return token.Is("FOR") })+1:]
	}
	return tokens
}

func (c *schemaChange) classify() statementKind {
	text, tokens := c.getExecutedText(), c.listStatementTokens()
	if len(tokens) == 0 || isAnyKeyword(&tokens[0], "GRANT", "REVOKE", "FLUSH", "ANALYZE", "OPTIMIZE", "SET", "INSTALL", "UNINSTALL") {
		return ignoredStatement
	}
	if !isAnyKeyword(&tokens[0], "CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE", "REPAIR") {
		return dataStatement // Through a trigger or a function, it can write any database.
	}
	namesDatabase := slices.ContainsFunc(tokens, func(token lexer.Lexer) bool { return c.isDatabaseName(&token) })
	if !namesDatabase && !c.isSourceDatabase(c.defaultDatabase) {
		return ignoredStatement
	}
	for index := 1; index < len(tokens) && !tokens[0].Is("TRUNCATE"); index++ {
		token := &tokens[index]
		if isAnyKeyword(token, "TABLE", "TABLES", "INDEX", "VIEW", "SEQUENCE") {
			break
		}
		switch {
		case isAnyKeyword(token, "USER", "ROLE", "TEMPORARY", "TABLESPACE", "SERVER", "INSTANCE"):
			return ignoredStatement
		case isAnyKeyword(token, "TRIGGER", "PROCEDURE", "FUNCTION", "EVENT", "PACKAGE"):
			return programStatement
		case isAnyKeyword(token, "DATABASE", "SCHEMA"):
			if tokens[0].Is("CREATE") && !tokens[1].Is("OR") || tokens[0].Is("DROP") && !namesDatabase {
				return ignoredStatement
			}
			return schemaStatement
		}
	}
	if statement, err := syntax.Parse(text, syntax.Options{}); err == nil {
		if names := listChangedTables(statement.Node); names != nil && !slices.ContainsFunc(names, c.isSourceTable) {
			return ignoredStatement
		}
	} else if name, ok := findOnlyChangedTable(tokens); ok && !c.isSourceTable(name) {
		return ignoredStatement
	}
	return schemaStatement
}

// findOnlyChangedTable returns the table of a CREATE TABLE or ALTER TABLE whose other clauses the cluster cannot parse.
func findOnlyChangedTable(tokens []lexer.Lexer) (name ast.TableName, ok bool) {
	if len(tokens) < 3 || !isAnyKeyword(&tokens[0], "CREATE", "ALTER") || !tokens[1].Is("TABLE") {
		return name, false
	}
	tokens = tokens[2:]
	for len(tokens) > 1 && isAnyKeyword(&tokens[0], "IF", "NOT", "EXISTS") {
		tokens = tokens[1:]
	}
	for index, token := range tokens {
		if isAnyKeyword(&token, "RENAME", "TABLE") || token.Kind == lexer.String && index < 3 && token.GetToken()[0] == '"' {
			return name, false
		}
	}
	name.Name = lexer.DecodeName(tokens[0].GetToken())
	if len(tokens) > 2 && tokens[1].Is(".") {
		name = ast.TableName{Database: name.Name, Name: lexer.DecodeName(tokens[2].GetToken())}
	}
	return name, true
}

// hasCollateClause reports whether the column or the clause that tokens continue names a collation.
func hasCollateClause(tokens []lexer.Lexer) bool {
	depth := 0
	for _, token := range tokens {
		if token.Is("(") {
			depth++
		} else if token.Is(")") {
			depth--
		}
		if depth < 0 || depth == 0 && isAnyKeyword(&token, ",", "COLLATE", "BINARY") {
			return isAnyKeyword(&token, "COLLATE", "BINARY")
		}
	}
	return false
}

// needsDefaultCollation reports whether tokens[index] is the character set utf8mb4 of a column or a table that names no collation.
func needsDefaultCollation(tokens []lexer.Lexer, index int, node any) bool {
	before := tokens[:index]
	if len(before) > 0 && before[len(before)-1].Is("=") {
		before = before[:len(before)-1]
	}
	if len(before) < 3 || !isAnyKeyword(&before[len(before)-1], "CHARSET", "SET") || before[len(before)-2].Is("BINARY") || before[len(before)-3].Is("BINARY") ||
		!strings.EqualFold(strings.Trim(tokens[index].GetToken(), "`'\""), "utf8mb4") || hasCollateClause(tokens[index+1:]) {
		return false
	}
	// The options of a table have any order, and can have commas between them.
	depth := 0
	for _, token := range before {
		if token.Is("(") {
			depth++
		} else if token.Is(")") {
			depth--
		}
	}
	creation, isCreation := node.(*syntax.CreateTable)
	return depth > 0 || !isCreation || creation.Options.Collation == ""
}

// trimText removes the clause that MySQL adds to the definition of CREATE TABLE ... SELECT.
func (c *schemaChange) trimText() string { return strings.TrimSuffix(c.text, " START TRANSACTION") }

func (c *schemaChange) isSourceTable(name ast.TableName) bool {
	return c.isImportedTable(cmp.Or(name.Database, c.defaultDatabase), name.Name)
}

// listChangedTables returns nil unless node changes tables or views.
func listChangedTables(node any) []ast.TableName {
	switch node := node.(type) {
	case *syntax.CreateTable:
		return []ast.TableName{node.Table}
	case *syntax.AlterTable:
		names := []ast.TableName{node.Table}
		for _, clause := range node.Clauses {
			if rename, ok := clause.(*syntax.RenameTable); ok {
				names = append(names, rename.To)
			}
		}
		return names
	case *syntax.DropTables:
		return node.Tables
	case *syntax.RenameTable:
		return []ast.TableName{node.From, node.To}
	case *syntax.TruncateTable:
		return []ast.TableName{node.Table}
	case *syntax.CreateView:
		return []ast.TableName{node.Name}
	case *syntax.DropViews:
		return node.Views
	}
	return nil
}

// sourceSchema is what the source has now, which can be later than a statement.
type sourceSchema struct {
	// databaseCollation is empty if it is uncertain.
	databaseCollation, clientCharacterSet, systemTimeZone string
	// engines has the storage engine of each table, and "" for a view.
	engines map[string]string
	// cascadingNames has the parents and children of the foreign keys with actions, as the cluster has them before the statement.
	cascadingNames []string
}

// translate returns a statement with the same effect in targetDatabase, or the reason why there is none.
func (c *schemaChange) translate(targetDatabase string, current sourceSchema) (string, error) {
	text := c.trimText()
	if err := c.checkText(current.clientCharacterSet); err != nil {
		return "", err
	}
	statement, err := syntax.Parse(text, syntax.Options{})
	if err != nil {
		return "", err
	}
	names := listChangedTables(statement.Node)
	if names == nil {
		return "", errors.New("it changes no table or view")
	}
	suffix := ""
	if node, ok := statement.Node.(*syntax.CreateTable); ok {
		switch {
		case node.Insert != nil:
			return "", errors.New("the binlog lacks its rows; set binlog_format = ROW for all sessions")
		case !node.Like.IsEmpty():
			names = append(names, node.Like)
		case node.Options.CharacterSet == "" && node.Options.Collation == "":
			if current.databaseCollation == "" {
				return "", errors.New("the database has another default collation than in the cluster")
			}
			suffix = "\nCOLLATE = " + current.databaseCollation
		}
	}
	if err := cmp.Or(c.checkColumns(statement.Node, current), c.checkForeignKeyNames(statement.Node), c.checkTables(names, current), c.checkCopyingRename(statement.Node, current)); err != nil {
		return "", err
	}
	if slices.ContainsFunc(names, func(name ast.TableName) bool { return !c.isSourceTable(name) }) {
		return "", errors.New("it also names a table that is not imported")
	}
	return c.replaceNames(text, targetDatabase, statement.Node) + suffix, nil
}

// checkTables refuses names that only the source tells apart, and foreign keys that its storage engine ignores.
func (c *schemaChange) checkTables(names []ast.TableName, current sourceSchema) error {
	tokens := listTokens(c.text)
	hasKeyword := func(keyword string) bool {
		return slices.ContainsFunc(tokens, func(token lexer.Lexer) bool { return token.Is(keyword) })
	}
	for table, engine := range current.engines {
		for _, name := range names {
			if !strings.EqualFold(table, name.Name) {
				continue
			} else if !c.areNamesEqual(table, name.Name) {
				return fmt.Errorf("the source also has %s, and the cluster's names ignore case", table)
			} else if engine != "InnoDB" && hasKeyword("REFERENCES") {
				return fmt.Errorf("the source's engine %s ignores foreign keys", engine)
			}
		}
	}
	if hasKeyword("REFERENCES") && hasKeyword("ENGINE") && !strings.Contains(strings.ToLower(c.text), "innodb") {
		return errors.New("the source's engine ignores foreign keys")
	}
	return nil
}

// checkCopyingRename refuses an ALTER TABLE that may both copy and rename a table with referential actions. InnoDB can then stop
// applying those, which the binlog does not show. MariaDB also copies for a sole RENAME, under alter_algorithm = COPY.
func (c *schemaChange) checkCopyingRename(node any, current sourceSchema) error {
	_, isAlter := node.(*syntax.AlterTable)
	names := listChangedTables(node)
	mayCopy := c.source.IsMariaDB || slices.ContainsFunc(listTokens(c.text), func(token lexer.Lexer) bool { return token.Is(",") })
	if isAlter && len(names) > 1 && mayCopy && slices.ContainsFunc(current.cascadingNames, func(name string) bool { return strings.EqualFold(name, names[0].Name) }) {
		return fmt.Errorf("if the source has copied table %s, it may no longer apply the actions of its foreign keys; "+
			"omit those keys in the cluster, and drop and add them in the source", names[0].Name)
	}
	return nil
}

// checkForeignKeyNames refuses a statement for which the source can generate other names of foreign keys than the cluster.
func (c *schemaChange) checkForeignKeyNames(node any) error {
	var keys []*syntax.ForeignKeyDefinition
	var changesNames bool
	switch node := node.(type) {
	case *syntax.CreateTable:
		keys = node.ForeignKeys
	case *syntax.AlterTable:
		for _, clause := range node.Clauses {
			switch clause := clause.(type) {
			case *syntax.ForeignKeyDefinition:
				keys = append(keys, clause)
			case *syntax.DropIndex:
				changesNames = changesNames || clause.Kind == syntax.ForeignKey || clause.Kind == syntax.AnyConstraint
			case *syntax.RenameTable:
				changesNames = true
			}
		}
	}
	var unnamedCount, inlineCount int
	for _, key := range keys {
		if key.Name == "" && (!c.source.IsMariaDB || key.IndexName == "") {
			unnamedCount++
		}
		changesNames = changesNames || strings.Contains(key.Name+key.IndexName, "_ibfk_")
	}
	for _, column := range listColumns(node) {
		if column.Reference != nil {
			inlineCount++
		}
	}
	if unnamedCount > 0 && inlineCount > 0 || unnamedCount+inlineCount > 0 && changesNames {
		return errors.New("the cluster may number its unnamed foreign keys otherwise; use the names of the source's SHOW CREATE TABLE")
	}
	return nil
}

// formatConstraintName returns what must precede tokens[index] if that starts FOREIGN KEY name (...), whose name MariaDB gives to the constraint.
func formatConstraintName(tokens []lexer.Lexer, index int) string {
	if index < 2 || index+3 >= len(tokens) || !tokens[index].Is("FOREIGN") || tokens[index+2].Is("(") || !tokens[index+3].Is("(") || tokens[index-2].Is("CONSTRAINT") {
		return ""
	} else if tokens[index-1].Is("CONSTRAINT") {
		return tokens[index+2].GetToken() + " "
	}
	return "CONSTRAINT " + tokens[index+2].GetToken() + " "
}

// replaceNames substitutes the target's database, and spells out what utf8mb4 means in MySQL, and JSON and the name of a foreign key in MariaDB.
func (c *schemaChange) replaceNames(text, targetDatabase string, node any) string {
	isJSONColumn := func(name *lexer.Lexer) bool {
		return slices.ContainsFunc(listColumns(node), func(column definedColumn) bool {
			return strings.EqualFold(column.Type.Name, "JSON") && (name.GetToken() == column.Name || name.GetToken() == ast.QuoteName(column.Name))
		})
	}
	var result strings.Builder
	tokens := append(listTokens(text), lexer.Lexer{Text: text, Start: len(text), End: len(text)})
	result.WriteString(text[:tokens[0].Start])
	for index := range len(tokens) - 1 {
		token, next := &tokens[index], &tokens[index+1]
		if c.source.IsMariaDB {
			result.WriteString(formatConstraintName(tokens, index))
		}
		if c.isDatabaseName(token) && next.Is(".") {
			result.WriteString(ast.QuoteName(targetDatabase))
		} else if c.source.IsMariaDB && index > 0 && token.Is("JSON") && !next.Is("JSON") && isJSONColumn(&tokens[index-1]) {
			fmt.Fprintf(&result, "LONGTEXT COLLATE utf8mb4_bin CHECK (json_valid(%s))", tokens[index-1].GetToken())
		} else {
			result.WriteString(token.GetToken())
		}
		if !c.source.IsMariaDB && needsDefaultCollation(tokens, index, node) {
			result.WriteString(" COLLATE utf8mb4_0900_ai_ci")
		}
		result.WriteString(text[token.End:next.Start])
	}
	return result.String()
}
