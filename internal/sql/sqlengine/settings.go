package sqlengine

import (
	"slices"
	"strings"
	"sync"
	"time"

	// Named time zones must not depend on the router's machine.
	_ "time/tzdata"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/data/temporal"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const defaultSQLMode = "STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION"

// maxIdleSeconds is MySQL's limit on wait_timeout.
const maxIdleSeconds = 365 * 24 * 60 * 60

// acceptedSQLModes are implemented, or only choose between an error and a result. The NO_*_OPTIONS
// modes, which mariadb-dump --skip-opt sets, ask for a shorter SHOW CREATE TABLE; it stays complete.
var acceptedSQLModes = strings.Fields(`ANSI ANSI_QUOTES PIPES_AS_CONCAT NO_AUTO_VALUE_ON_ZERO ALLOW_INVALID_DATES ERROR_FOR_DIVISION_BY_ZERO
	IGNORE_SPACE NO_AUTO_CREATE_USER NO_DIR_IN_CREATE NO_ENGINE_SUBSTITUTION NO_ZERO_DATE NO_ZERO_IN_DATE ONLY_FULL_GROUP_BY
	STRICT_ALL_TABLES STRICT_TRANS_TABLES TRADITIONAL NO_FIELD_OPTIONS NO_KEY_OPTIONS NO_TABLE_OPTIONS`)

// settings holds the system variables that statements consult, in parsed form.
type settings struct {
	isAutocommit bool
	characteristics
	// resultCharacterSet is empty for NULL.
	clientCharacterSet, resultCharacterSet string
	isSingleByteClient                     bool
	queryTimeout                           time.Duration

	mode        syntax.Mode
	keepsZeroID bool
	location    *time.Location
	collation   *rowcodec.Collation
	// requiresFullGrouping is the ONLY_FULL_GROUP_BY mode.
	requiresFullGrouping bool
	// isNonStrict is set while sql_mode has no strict mode.
	isNonStrict bool
	// defersInsertChecks, from hotsplit_check_inserts = OFF, reports the duplicate key of an INSERT
	// in a transaction at COMMIT. It saves an order one round trip to a store. It is off because
	// MySQL reports it at the INSERT; turn it on if keys are unique by construction. See journal/row-locks.md.
	defersInsertChecks bool
	pipelinesLocks     bool          // See kvclient.TransactionOptions.PipelinesLocks.
	lockWaitTimeout    time.Duration // Zero selects the default.
	idleTimeout        time.Duration // Zero until the session sets wait_timeout.
	slowQueryTime      time.Duration
	allowsPlanCache    bool
	skipsForeignKeys   bool
	importedSnapshot   snapshotID
}

// GetIdleTimeout returns the wait_timeout that the session has set, or zero.
func (s *Session) GetIdleTimeout() time.Duration { return s.settings.idleTimeout }

// newSettings returns the settings of a client that logged in with collation.
func newSettings(collation *rowcodec.Collation) settings {
	result := settings{
		isAutocommit: true, characteristics: characteristics{isolation: "SERIALIZABLE"}, location: time.UTC,
		slowQueryTime: defaultSlowQueryTime, allowsPlanCache: true, collation: collation, resultCharacterSet: collation.CharacterSet,
	}
	result.setClientCharacterSet(collation.CharacterSet)
	return result
}

var getDefaultSettings = sync.OnceValue(func() *settings {
	collation, _ := lookupLoginCollation(0)
	return new(newSettings(collation))
})

// getVariable returns the variables that are held only here.
func (s *settings) getVariable(name string) (any, bool) {
	switch name {
	case "autocommit":
		return s.isAutocommit, true
	case "transaction_read_only", "tx_read_only":
		return s.isReadOnly, true
	case "transaction_isolation", "tx_isolation":
		return s.isolation, true
	case "collation_connection":
		return s.collation.Name, true
	case "character_set_connection":
		return s.collation.CharacterSet, true
	case "character_set_client":
		return s.clientCharacterSet, true
	case "character_set_results":
		if s.resultCharacterSet == "" {
			return nil, true
		}
		return s.resultCharacterSet, true
	}
	return nil, false
}

// setVariable applies a value of the variable's type, and returns its canonical form.
func (s *settings) setVariable(name string, value rowcodec.Value) (_ rowcodec.Value, err error) {
	switch name {
	case "autocommit":
		s.isAutocommit = value.IsTrue()
	case "transaction_read_only", "tx_read_only":
		s.isReadOnly = value.IsTrue()
	case "transaction_isolation", "tx_isolation":
		s.isolation = strings.ToUpper(value.Text())
	case "hotsplit_check_inserts":
		s.defersInsertChecks = !value.IsTrue()
	case "foreign_key_checks":
		s.skipsForeignKeys = !value.IsTrue()
	case "hotsplit_pipeline_locks":
		s.pipelinesLocks = value.IsTrue()
	case importedSnapshotVariable:
		s.importedSnapshot, err = parseSnapshotID(value.String())
	case "innodb_lock_wait_timeout":
		s.lockWaitTimeout = time.Duration(min(max(value.Uint(), 1), 1<<30)) * time.Second
	case "wait_timeout":
		value = rowcodec.NewUint(min(max(value.Uint(), 1), maxIdleSeconds))
		s.idleTimeout = time.Duration(value.Uint()) * time.Second
	case "sql_mode":
		return s.setSQLMode(value.String())
	case "time_zone":
		s.location, err = parseTimeZone(value.String())
		value = rowcodec.NewString(temporal.NormalizeZoneName(value.String()))
	case "collation_connection":
		s.collation, err = rowcodec.LookupCollation(value.String())
	case "character_set_client", "character_set_connection", "character_set_results":
		err = s.setCharacterSet(name, value)
	case "long_query_time":
		if value.Kind() == rowcodec.KindString || value.IsNull() {
			return value, sqlerror.New(sqlerror.WrongVariableValue, "Variable 'long_query_time' can't be set to the value of '%.64s'", value)
		}
		value = rowcodec.NewDouble(min(max(value.ToDouble(), 0), maxIdleSeconds))
		s.slowQueryTime = time.Duration(value.ToDouble() * float64(time.Second))
	case "max_execution_time":
		s.queryTimeout = time.Duration(value.Uint()) * time.Millisecond
	}
	return value, err
}

func (s *settings) setSQLMode(text string) (rowcodec.Value, error) {
	var modes []string
	for _, mode := range strings.FieldsFunc(strings.ToUpper(text), func(character rune) bool { return character == ',' || character == ' ' }) {
		if !slices.Contains(acceptedSQLModes, mode) {
			return rowcodec.Value{}, sqlerror.New(sqlerror.WrongVariableValue, "Variable 'sql_mode' can't be set to the value of '%.64s'", mode)
		}
		if !slices.Contains(modes, mode) {
			modes = append(modes, mode)
		}
	}
	isANSI := slices.Contains(modes, "ANSI")
	s.mode = syntax.Mode{ANSIQuotes: isANSI || slices.Contains(modes, "ANSI_QUOTES"), PipesAsConcat: isANSI || slices.Contains(modes, "PIPES_AS_CONCAT")}
	s.mode.RealAsFloat = isANSI
	s.requiresFullGrouping = isANSI || slices.Contains(modes, "ONLY_FULL_GROUP_BY")
	s.isNonStrict = !slices.ContainsFunc(modes, func(mode string) bool { return strings.HasPrefix(mode, "STRICT_") || mode == "TRADITIONAL" })
	s.keepsZeroID = slices.Contains(modes, "NO_AUTO_VALUE_ON_ZERO")
	return rowcodec.NewString(strings.Join(modes, ",")), nil
}

func parseTimeZone(name string) (*time.Location, error) {
	location, found := temporal.LoadZone(name)
	if !found {
		return nil, sqlerror.New(sqlerror.UnknownTimeZone, "Unknown or incorrect time zone: '%.64s'", name)
	}
	return location, nil
}
