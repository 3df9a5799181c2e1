package accounts

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

var root = Identity{Name: Name{rootUser, localHost}}

func tryApply(current *Accounts, text string) (*Accounts, error) {
	parsed, err := syntax.Parse(text, syntax.Options{})
	if err != nil {
		return nil, err
	}
	statement, ok := parsed.Node.(syntax.AccountStatement)
	if !ok {
		return nil, errors.New("not an account statement")
	}
	hasTable := func(string, string) bool { return true }
	return current.Apply(Caller{Identity: root, HasTable: hasTable, AddNote: func(*sqlerror.Error) {}}, statement)
}

func applyAll(t *testing.T, current *Accounts, script string) *Accounts {
	for text := range strings.SplitSeq(script, ";") {
		var err error
		current, err = tryApply(current, text)
		require.NoError(t, err, text)
	}
	return current
}

// formatGrants lists the grants of all accounts but root.
func formatGrants(t *testing.T, current *Accounts) (lines []string) {
	for _, account := range current.sorted {
		_, shown, err := current.ShowGrants(root, &syntax.ShowGrants{Name: syntax.AccountName(getName(account))})
		if require.NoError(t, err); account.User != rootUser {
			lines = append(lines, strings.ReplaceAll(strings.Join(shown, "; "), "`", ""))
		}
	}
	return lines
}

func encodeAndDecode(t *testing.T, current *Accounts) *Accounts {
	encoded, err := current.Encode()
	require.NoError(t, err)
	decoded, err := Decode(&protocol.Catalog{Privileges: encoded})
	require.NoError(t, err)
	return decoded
}

func requireEqualAccounts(t *testing.T, expected, actual *Accounts) {
	require.True(t, proto.Equal(
		&protocol.AccountList{Accounts: expected.sorted}, &protocol.AccountList{Accounts: actual.sorted}))
}

func TestRevokeRemovesExactlyTheNamedGrants(t *testing.T) {
	const usage = "GRANT USAGE ON *.* TO u@%"
	for script, expected := range map[string]string{
		"GRANT SELECT ON Sales.* TO u; REVOKE SELECT ON Sales.* FROM u":           usage,
		"GRANT SELECT ON shop.Orders TO u; REVOKE SELECT ON SHOP.orders FROM u":   usage,
		"GRANT SELECT ON shop.* TO u; REVOKE ALL PRIVILEGES, GRANT OPTION FROM u": usage,
		"GRANT SELECT ON `a\\_b`.* TO u; REVOKE SELECT ON a_b.* FROM u":           usage,
		"GRANT SELECT ON shop.* TO u; GRANT INSERT ON shop.t TO u; REVOKE SELECT ON shop.* FROM u": usage +
			"; GRANT INSERT ON shop.t TO u@%",
	} {
		changed := applyAll(t, NewRoot("", false), "CREATE USER u;"+script)
		require.Equal(t, []string{expected}, formatGrants(t, changed), script)
	}
}

func TestStatementsNameAccountsExactly(t *testing.T) {
	initial := applyAll(t, NewRoot("", false), `CREATE USER u IDENTIFIED BY 'it\'s', v@localhost`)
	for text, code := range map[string]sqlerror.Code{
		"GRANT SELECT ON *.* TO u@'10.1.2.3'": sqlerror.GrantToUnknownAccount,
		"DROP USER v@'127.0.0.1'":             sqlerror.AccountOperationFailed,
		"GRANT SELECT ON ``.* TO u":           sqlerror.WrongTableName,
		"GRANT SELECT ON `shop%`.* TO u":      sqlerror.NotSupported,
		"GRANT SELECT (id) ON shop.t TO u":    sqlerror.NotSupported,
		"ALTER USER u PASSWORD EXPIRE":        sqlerror.NotSupported,
	} {
		_, err := tryApply(initial, text)
		require.True(t, sqlerror.HasCode(err, code), "%s: %v", text, err)
	}
	changed := applyAll(t, initial, "DROP USER IF EXISTS u@localhost; ALTER USER u")
	_, hash, found := changed.FindLogin("u", "127.0.0.1")
	require.True(t, found)
	require.Equal(t, hashPassword("it's"), hash)
}

func TestLoginUsesTheMostSpecificHost(t *testing.T) {
	current := applyAll(t, NewRoot("", false),
		"CREATE USER u, u@localhost, u@'10.%', u@'10.1.0.0/16', u@'10.1.2.0/255.255.255.0', u@10.1.2.3")
	for address, expected := range map[string]string{
		"::1": localHost, "192.0.2.1": "%", "10.9.9.9": "10.%", "10.1.9.9": "10.1.0.0/16",
		"10.1.2.9": "10.1.2.0/255.255.255.0", "10.1.2.3": "10.1.2.3",
	} {
		identity, _, _ := current.FindLogin("u", address)
		require.Equal(t, expected, identity.Host, address)
	}
}

// testdata/f897b38.bin holds the accounts that the release f897b38 stored for testdata/f897b38.sql.
func TestFirstFormatKeepsTheGrantsInEffect(t *testing.T) {
	stored, err := os.ReadFile("testdata/f897b38.bin")
	require.NoError(t, err)
	migrated, err := Decode(&protocol.Catalog{Privileges: stored})
	require.NoError(t, err)
	for _, current := range []*Accounts{migrated, encodeAndDecode(t, migrated)} {
		require.Equal(t, []string{
			"GRANT PROCESS, CREATE USER ON *.* TO admin@10.% WITH GRANT OPTION",
			"GRANT USAGE ON *.* TO auditor@%; GRANT SELECT ON audit.* TO auditor@%",
			"GRANT USAGE ON *.* TO clerk@%; GRANT SELECT, INSERT ON sales.* TO clerk@%; " +
				"GRANT UPDATE ON shop.orders TO clerk@%; GRANT auditor@% TO clerk@%",
		}, formatGrants(t, current))
		clerk, hash, _ := current.FindLogin("clerk", "192.0.2.1")
		require.Equal(t, hashPassword("example"), hash)
		_, _, found := current.FindLogin("auditor", "192.0.2.1")
		require.False(t, found)
		require.NoError(t, current.GetGrants(clerk).Check("audit", "log", PrivilegeSelect))

		current = encodeAndDecode(t, applyAll(t, current, "REVOKE SELECT ON Sales.* FROM clerk"))
		require.Error(t, current.GetGrants(clerk).Check("sales", "orders", PrivilegeSelect))
	}
}

func TestSubnetAccountOfVersion1StaysDormant(t *testing.T) {
	const subnet = "10.0.0.0/255.0.0.0"
	stored, err := os.ReadFile("testdata/subnet.bin") // root, u at subnet, and u at any host, in the first format.
	require.NoError(t, err)
	requireHost := func(current *Accounts, expected string) {
		t.Helper()
		identity, _, _ := current.FindLogin("u", "10.1.2.3")
		require.Equal(t, expected, identity.Host)
	}
	const unlock = "ALTER USER u@'" + subnet + "' ACCOUNT UNLOCK"
	for _, catalog := range []*protocol.Catalog{{}, {ClusterVersion: 3, SkippedVersion_2: true}} {
		catalog.Privileges = stored
		current, err := Decode(catalog)
		require.NoError(t, err)
		requireHost(current, "%")
		requireHost(encodeAndDecode(t, current), "%")
		unlocked := applyAll(t, current, unlock)
		requireHost(encodeAndDecode(t, unlocked), subnet)
	}
	for _, version := range []uint32{2, 3} {
		current, err := Decode(&protocol.Catalog{Privileges: stored, ClusterVersion: version})
		require.NoError(t, err)
		requireHost(current, subnet)
	}
}

func TestRestoreNeverRemovesRootPassword(t *testing.T) {
	encode := func(password string) []byte {
		encoded, err := NewRoot(password, password != "").Encode()
		require.NoError(t, err)
		return encoded
	}
	for _, test := range []struct{ restored, current, expected string }{
		{"", "new", "new"}, {"old", "new", "old"}, {"old", "", "old"},
	} {
		encoded, err := KeepRootPassword(&protocol.Catalog{Privileges: encode(test.restored)}, &protocol.Catalog{Privileges: encode(test.current)})
		require.NoError(t, err)
		result, err := Decode(&protocol.Catalog{Privileges: encoded})
		require.NoError(t, err)
		_, hash, _ := result.FindLogin(rootUser, "127.0.0.1")
		require.Equal(t, hashPassword(test.expected), hash, test)
	}
}

func FuzzAccountStatement(f *testing.F) {
	for _, text := range []string{
		"CREATE USER IF NOT EXISTS a@b.c IDENTIFIED WITH mysql_native_password BY 'x' ACCOUNT LOCK",
		"GRANT SELECT, LOCK TABLES ON TABLE `d`.* TO u, CURRENT_USER() WITH GRANT OPTION", "RENAME USER u TO v",
		"REVOKE IF EXISTS r FROM u IGNORE UNKNOWN USER", "SET PASSWORD FOR u = 'x'", "DROP ROLE r",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		initial := applyAll(t, NewRoot("", false), "CREATE USER u; CREATE ROLE r; GRANT r TO u")
		if changed, err := tryApply(initial, text); err == nil {
			requireEqualAccounts(t, changed, encodeAndDecode(t, changed))
		}
	})
}

func FuzzDecodeFirstFormat(f *testing.F) {
	stored, err := os.ReadFile("testdata/f897b38.bin")
	require.NoError(f, err)
	f.Add(stored)
	f.Add(stored[:len(stored)/2])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := Decode(&protocol.Catalog{Privileges: encoded}); err == nil && !strings.HasPrefix(string(encoded), formatHeader) {
			repeated := encodeAndDecode(t, decoded)
			for _, account := range decoded.sorted {
				identity := Identity{Name: getName(account)}
				require.Equal(t, decoded.GetGrants(identity), repeated.GetGrants(identity))
			}
		}
	})
}
