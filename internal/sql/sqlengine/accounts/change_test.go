package accounts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func TestSuperThroughRoleProtectsAccount(t *testing.T) {
	current := applyAll(t, NewRoot("", false), `CREATE USER dba, helpdesk, clerk; CREATE ROLE administrator, staff;
		GRANT ALL ON *.* TO administrator; GRANT administrator TO staff; GRANT staff TO dba;
		GRANT CREATE USER, SELECT ON *.* TO helpdesk WITH GRANT OPTION; GRANT staff TO root@localhost`)
	identity, _, _ := current.FindLogin("helpdesk", "10.0.0.1")
	apply := func(text string) error {
		parsed, err := syntax.Parse(text, syntax.Options{})
		require.NoError(t, err)
		_, err = current.Apply(Caller{Identity: identity}, parsed.Node.(syntax.AccountStatement))
		return err
	}
	for _, text := range []string{
		"ALTER USER dba IDENTIFIED BY 'x'", "SET PASSWORD FOR dba = 'x'", "ALTER USER staff ACCOUNT UNLOCK", "DROP USER dba",
		"DROP ROLE staff", "RENAME USER dba TO other", "REVOKE ALL PRIVILEGES, GRANT OPTION FROM dba", "GRANT SELECT ON *.* TO dba",
	} {
		require.True(t, sqlerror.HasCode(apply(text), sqlerror.PrivilegeRequired), text)
	}
	require.NoError(t, apply("RENAME USER clerk TO first, first TO second"))
}
