package conformance

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var accountGrammar = grammar{
	"statement": {
		"CREATE USER $ifNotExists$account$password", "CREATE USER $ifNotExists$account$password, $account$lock",
		"CREATE ROLE $ifNotExists$role", "DROP USER $ifExists$accounts", "DROP ROLE $ifExists$role",
		"ALTER USER $ifExists$account$password$lock", "SET PASSWORD FOR $account = 'a'",
		"RENAME USER $account TO $account", "REVOKE ALL PRIVILEGES, GRANT OPTION FROM $grantee",
		"$grant", "$grant", "$grant", "$grant", "$grant", "$grant", "$grant WITH GRANT OPTION",
		"GRANT CREATE USER ON *.* TO $user", "REVOKE CREATE USER ON *.* FROM $user",
		"$revoke", "$revoke", "$revoke", "$revoke", "$revoke IGNORE UNKNOWN USER",
		"GRANT $role TO $grantees", "GRANT $role TO $grantees WITH ADMIN OPTION",
		"REVOKE $ifExists$role FROM $grantees",
	},
	"grant":       {"GRANT $privileges ON $object TO $grantees", "GRANT SELECT, $privilege ON $object TO $grantees"},
	"revoke":      {"REVOKE $ifExists$privileges ON $object FROM $grantee", "REVOKE SELECT ON $object FROM $grantees"},
	"ifExists":    {"", "IF EXISTS "},
	"ifNotExists": {"", "IF NOT EXISTS "},
	"password":    {"", " IDENTIFIED BY 'a'", " IDENTIFIED BY ''"},
	"lock":        {"", "", "", " ACCOUNT LOCK", " ACCOUNT UNLOCK", " ACCOUNT UNLOCK"},
	"user":        {"clerk$seed", "Clerk$seed"},
	"account":     {"$user", "$user", "'$user'@'%'", "$user@localhost", "`$user`@'LocalHost'", "$user@'10.1.2.3'"},
	"accounts":    {"$account", "$account", "clerk$seed, Clerk$seed@localhost"},
	"role":        {"reader$seed", "writer$seed"},
	"grantee":     {"$account", "$user", "$role"},
	"grantees":    {"$accounts", "$user", "$role"},
	"privileges":  {"ALL", "ALL PRIVILEGES", "SELECT", "$privilege", "$privilege"},
	"privilege":   {"INSERT", "UPDATE", "DELETE", "CREATE", "DROP", "GRANT OPTION"},
	"object":      {"*.*", "$database.*", "$database.*", "$database.$table", "TABLE $database.$table"},
	"table":       {"orders", "Orders", "`ITEMS`"},
	"database":    {"shop$seed", "Shop$seed"},
}

// accessProbes change no row. "shop" stands for the seed's database.
var accessProbes = []string{
	"SELECT total FROM shop.orders WHERE id = 1", "SELECT COUNT(*) FROM shop.items",
	"SELECT 1 FROM shop.items WHERE id IN (SELECT id FROM shop.orders)", "INSERT INTO shop.orders VALUES (1, 1)",
	"INSERT INTO shop.orders VALUES (1, 1) ON DUPLICATE KEY UPDATE total = 1",
	"INSERT INTO shop.orders VALUES (1, 1) ON DUPLICATE KEY UPDATE total = total * 1",
	"INSERT INTO shop.orders SELECT id, 1 FROM shop.items", "UPDATE shop.orders SET total = 1",
	"UPDATE shop.orders SET total = 1 WHERE id = 1", "DELETE FROM shop.items", "DELETE FROM shop.items WHERE id = 1",
	"DROP TABLE IF EXISTS shop.absent",
}

// accountSequence changes accounts through one router and uses them through the other.
type accountSequence struct {
	*fixture
	generator
	t                  *testing.T
	reference, subject *connection
	// openConnections are kept, with their prepared statements, by CURRENT_USER().
	openConnections map[string]*connection
	// orphan is the latest open connection whose account was dropped.
	orphan *connection
	script []string
}

func TestAccountStatementsMatchMySQL(t *testing.T) {
	const stepCount = 80
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		setup := strings.Split(g.expand(grammar{"setup": {`CREATE DATABASE shop$seed;
			CREATE TABLE shop$seed.orders (id INT PRIMARY KEY, total INT); INSERT INTO shop$seed.orders VALUES (1, 1);
			CREATE TABLE shop$seed.items (id INT PRIMARY KEY);
			CREATE USER clerk$seed, Clerk$seed; CREATE ROLE reader$seed, writer$seed`}}, "setup"), ";")
		s := &accountSequence{
			fixture: f, generator: g, t: t, openConnections: map[string]*connection{},
			reference: connectAsRoot(t, f.referenceAddress, setup...),
			subject:   connectAsRoot(t, f.routerAddresses[0], setup...),
		}
		for range stepCount {
			s.runStatement()
			s.compareAccounts()
			s.compareAccess(fmt.Sprint("clerk", g.seed))
			s.compareAccess(fmt.Sprint("Clerk", g.seed))
		}
	})
}

// denialPattern matches the errors for a missing privilege, among which MySQL chooses by statement.
var denialPattern = regexp.MustCompile(`^error (1044|1045|1142|1143|1227)$`)

func (s *accountSequence) requireEqual(expected, actual, description string) {
	s.t.Helper()
	if denialPattern.ReplaceAllString(actual, "denied") != denialPattern.ReplaceAllString(expected, "denied") {
		s.t.Fatalf("%s;\n%s: actual %q, expected %q", strings.Join(s.script, ";\n"), description, actual, expected)
	}
}

// logIn returns nil connections if user cannot log in with any password.
func (s *accountSequence) logIn(user string) (reference, subject *connection) {
	for _, password := range []string{"", "a"} {
		expected, expectedErr := tryConnect(s.t, user+":"+password+"@"+s.referenceAddress+"/")
		actual, actualErr := tryConnect(s.t, user+":"+password+"@"+s.routerAddresses[1]+"/")
		s.requireEqual(fmt.Sprint(expectedErr == nil), fmt.Sprint(actualErr == nil), "login of "+user+":"+password)
		reference, subject = cmp.Or(expected, reference), cmp.Or(actual, subject)
	}
	return reference, subject
}

// grantTableWriterPattern matches grants that let a MySQL user write the mysql database,
// and therefore change any account. That database is read-only in hotsplit.
var grantTableWriterPattern = regexp.MustCompile(`(INSERT|UPDATE|DELETE).* ON \*\.\*`)

func (s *accountSequence) runStatement() {
	statement, reference, subject := s.expand(accountGrammar, "statement"), s.reference, s.subject
	// In MySQL, SET PASSWORD FOR needs UPDATE on the mysql database.
	if user := s.expand(accountGrammar, "user"); s.IntN(4) == 0 && !strings.HasPrefix(statement, "SET") {
		if expected, actual := s.logIn(user); expected != nil {
			defer expected.close()
			defer actual.close()
			if !grantTableWriterPattern.MatchString(expected.run("SHOW GRANTS")) && !s.hasGrantsOfOtherHost(expected) {
				statement, reference, subject = statement+" /* as "+user+" */", expected, actual
			}
		}
	}
	expected, actual := reference.run(statement), subject.run(statement)
	// A statement can be both invalid and forbidden.
	if !denialPattern.MatchString(expected) || subject.lastError == nil {
		s.requireEqual(expected, actual, statement)
	}
	if reference.lastError == nil {
		s.script = append(s.script, statement)
		s.reference.mustRun("FLUSH PRIVILEGES") // Otherwise a renamed account keeps the rank of its old host.
	}
}

// compareAccounts compares the grant tables, and finds the open connections of dropped accounts.
func (s *accountSequence) compareAccounts() {
	ofSeed := fmt.Sprintf(" IN ('clerk%d', 'Clerk%[1]d', 'reader%[1]d', 'writer%[1]d') ORDER BY HEX(u), 2, 3", s.seed)
	for _, query := range []string{
		"SELECT user u, host, select_priv, grant_priv, create_user_priv FROM mysql.user WHERE user",
		"SELECT user u, host, account_locked, authentication_string FROM mysql.user WHERE user",
		"SELECT user u, host, db, select_priv, update_priv, grant_priv, lock_tables_priv FROM mysql.db WHERE user",
		"SELECT user u, host, table_name, LOWER(table_priv) FROM mysql.tables_priv WHERE table_priv <> '' AND user",
		"SELECT to_user u, to_host, from_user, with_admin_option FROM mysql.role_edges WHERE to_user",
	} {
		s.requireEqual(s.reference.run(query+ofSeed), s.subject.run(query+ofSeed), query)
	}
	existing := strings.Fields(s.reference.run("SELECT CONCAT(user, '@', host) FROM mysql.user"))
	for account, open := range s.openConnections {
		if !slices.Contains(existing, account) {
			s.orphan = open
			delete(s.openConnections, account)
		}
	}
}

func (s *accountSequence) compareAccess(user string) {
	reference, subject := s.logIn(user)
	if reference == nil {
		return
	}
	defer reference.close()
	account := reference.run("SELECT CURRENT_USER()")
	s.requireEqual(account, subject.run("SELECT CURRENT_USER()"), "account of "+user)
	if s.openConnections[account] == nil {
		s.openConnections[account] = subject
	} else {
		defer subject.close()
	}
	if s.hasGrantsOfOtherHost(reference) {
		return
	}
	database := fmt.Sprint("shop", s.seed)
	// Whether GRANT OPTION alone permits USE depends in MySQL on whether the account has a role.
	if !strings.Contains(reference.run("SHOW GRANTS"), "USAGE ON `") {
		s.requireEqual(reference.run("USE "+database), subject.run("USE "+database), account+": USE")
	}
	for _, probe := range accessProbes {
		probe = strings.ReplaceAll(probe, "shop", database)
		expected, open := reference.run(probe), s.openConnections[account]
		// MySQL misses a table's SELECT grant if the statement's other privileges come from a higher level.
		if reference.run("SELECT 1 FROM " + tablePattern.FindString(probe)); reference.lastError == nil {
			expected = strings.Replace(expected, "error 1143", "affected 0, id 0", 1)
		}
		s.requireEqual(expected, open.run(probe), account+": "+probe)
		s.requireEqual(expected, open.runPrepared(probe), account+", prepared: "+probe)
		if s.orphan != nil {
			s.requireEqual("denied", s.orphan.runPrepared(probe), "dropped account: "+probe)
		}
	}
}

var tablePattern = regexp.MustCompile(`shop\d+\.\w+`)

// hasGrantsOfOtherHost reports whether MySQL gives a connection of user@localhost the database or
// table grants of user@'%'. In hotsplit an account has only its own grants and those of its roles.
func (s *accountSequence) hasGrantsOfOtherHost(reference *connection) bool {
	user, isLocal := strings.CutSuffix(reference.run("SELECT CURRENT_USER()"), "@localhost")
	return isLocal && strings.Contains(s.reference.run("SHOW GRANTS FOR "+user), "ON `")
}
