package accounts

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The first format is the FlatBuffers schema of go-mysql-server, which clusters at version 1 and
// their backups hold. These are the indexes of the fields that have an effect.
const (
	fieldUsers, fieldRoleEdges, fieldSuperUsers = 0, 1, 3

	fieldUser, fieldHost, fieldPrivilegeSet, fieldPlugin, fieldPassword, fieldLocked = 0, 1, 2, 3, 4, 6

	fieldRoleHost, fieldRoleUser, fieldMemberHost, fieldMemberUser = 0, 1, 2, 3

	fieldGlobalBits, fieldDatabases = 0, 2

	// A table has the first two fields of a database.
	fieldObjectName, fieldObjectBits, fieldTables = 0, 1, 2
)

func decodeFirstFormat(encoded []byte) ([]*protocol.Account, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	var decoded Accounts
	root := (&flatReader{buffer: encoded}).readRoot()
	for _, user := range slices.Concat(root.readTables(fieldSuperUsers), root.readTables(fieldUsers)) {
		decoded.addAccount(decodeUser(user))
	}
	for _, edge := range root.readTables(fieldRoleEdges) {
		member := decoded.getAccount(Name{edge.readString(fieldMemberUser), edge.readString(fieldMemberHost)})
		if member != nil {
			addRole(member, Name{edge.readString(fieldRoleUser), strings.ToLower(edge.readString(fieldRoleHost))}, false)
		}
	}
	if root.isMalformed {
		return nil, errors.New("malformed accounts of cluster version 1")
	}
	// Of hosts that differ only in case, Decode keeps the first, which is the one that logins used.
	for _, account := range decoded.sorted {
		account.Host = strings.ToLower(account.Host)
	}
	return decoded.sorted, nil
}

func decodeUser(user flatTable) *protocol.Account {
	hash, err := parsePasswordHash(user.readString(fieldPassword))
	account := &protocol.Account{User: user.readString(fieldUser), Host: user.readString(fieldHost), PasswordHash: hash}
	account.Locked = user.readBool(fieldLocked) || err != nil
	// One object can appear in several spellings, and all of them were in effect.
	addPrivileges := func(target object, bits []int) {
		for _, bit := range bits {
			setPrivileges(account, target, getPrivileges(account, target)|1<<bit)
		}
	}
	privileges := user.readTable(fieldPrivilegeSet)
	addPrivileges(object{}, privileges.readIntegers(fieldGlobalBits))
	for databaseName, database := range listObjects(privileges.readTables(fieldDatabases)) {
		if databaseName != wildcardUnescaper.Replace(databaseName) {
			continue // It matched no database, and must not begin to.
		}
		addPrivileges(newObject(databaseName, ""), database.readIntegers(fieldObjectBits))
		for tableName, table := range listObjects(database.readTables(fieldTables)) {
			addPrivileges(newObject(databaseName, tableName), table.readIntegers(fieldObjectBits))
		}
	}
	return account
}

// listObjects yields databases or tables by name. Of those with one spelling, only the last was in effect.
func listObjects(objects []flatTable) iter.Seq2[string, flatTable] {
	objectsByName := map[string]flatTable{}
	for _, current := range objects {
		objectsByName[current.readString(fieldObjectName)] = current
	}
	return func(yield func(string, flatTable) bool) {
		for _, name := range slices.Sorted(maps.Keys(objectsByName)) {
			if name != "" && !yield(name, objectsByName[name]) {
				return
			}
		}
	}
}
