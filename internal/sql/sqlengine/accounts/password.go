package accounts

import (
	"crypto/sha1"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const nativePasswordPlugin = "mysql_native_password"

// hashPassword returns the hash of mysql_native_password.
func hashPassword(password string) []byte {
	if password == "" {
		return nil
	}
	first := sha1.Sum([]byte(password))
	second := sha1.Sum(first[:])
	return second[:]
}

// formatPasswordHash spells hash as mysql.user does.
func formatPasswordHash(hash []byte) string {
	if len(hash) == 0 {
		return ""
	}
	return fmt.Sprintf("*%X", hash)
}

func parsePasswordHash(text string) ([]byte, error) {
	digits, hasPrefix := strings.CutPrefix(text, "*")
	hash, err := hex.DecodeString(digits)
	if text != "" && (!hasPrefix || err != nil || len(hash) != sha1.Size) {
		return nil, sqlerror.New(sqlerror.WrongPasswordHash,
			"The password hash doesn't have the expected format: * and 40 hexadecimal digits")
	}
	return hash, nil
}

// setPassword leaves the password unchanged if definition has none.
func setPassword(account *protocol.Account, definition syntax.AccountDefinition) (err error) {
	if definition.Password != nil {
		account.PasswordHash = hashPassword(*definition.Password)
	} else if definition.PasswordHash != nil {
		account.PasswordHash, err = parsePasswordHash(*definition.PasswordHash)
	}
	return err
}
