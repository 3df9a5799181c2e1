package sqlengine

import (
	_ "embed"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/google/uuid"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

//go:embed systemvariables.txt
var standardVariables string

// variableDefinition describes a system variable.
type variableDefinition struct {
	// defaultValue is an operand of scalar.NewValue. A bool marks a switch.
	defaultValue any
	isReadOnly   bool
}

// variableDefaults adds to standardVariables.
var variableDefaults = map[string]any{
	"version": ServerVersion, "version_comment": "hotsplit", "license": "Apache-2.0", "max_allowed_packet": MaxPacketBytes,
	"sql_mode": defaultSQLMode, "lower_case_table_names": 2, "system_time_zone": "UTC", "sql_select_limit": uint64(math.MaxUint64),
	"collation_server": rowcodec.DefaultCollationName, "collation_database": rowcodec.DefaultCollationName,
	"group_concat_max_len": MaxPacketBytes, "local_infile": true, "secure_file_priv": nil, "query_cache_size": 0,
	"performance_schema": false, "slow_query_log": true, "slow_query_log_file": "", "log_bin": false, "timestamp": 0,
	"hotsplit_plan_cache": true, "hotsplit_check_inserts": true, "hotsplit_load_batch_rows": 0,
	"innodb_lock_wait_timeout": 50, "hotsplit_pipeline_locks": false, "hotsplit_insert_batch_rows": 0, "hotsplit_operator_memory": 0,
	snapshotIDVariable: nil, importedSnapshotVariable: "",
}

var getVariableDefinitions = sync.OnceValue(func() map[string]variableDefinition {
	definitions := map[string]variableDefinition{}
	for line := range strings.Lines(standardVariables) {
		if fields := append(strings.SplitN(strings.TrimSpace(line), " ", 4), ""); fields[0] != "#" {
			definitions[fields[0]] = variableDefinition{parseDefault(fields[2], fields[3]), fields[1] == "read-only"}
		}
	}
	hostname, _ := os.Hostname() // It is empty after an error.
	for _, defaults := range []map[string]any{variableDefaults, {"hostname": hostname, "server_uuid": uuid.NewString()}} {
		for name, value := range defaults {
			definitions[name] = variableDefinition{value, definitions[name].isReadOnly || name == snapshotIDVariable}
		}
	}
	return definitions
})

func parseDefault(typeName, text string) any {
	switch typeName {
	case "switch":
		return text == "1"
	case "integer":
		number, _ := rowcodec.ParseNumber(text)
		return number
	case "double":
		number, _ := strconv.ParseFloat(text, 64)
		return number
	}
	return text
}

// getDefaultVariable returns a variable's built-in default, which SET GLOBAL can replace.
func getDefaultVariable(name string) (native any, err error) {
	if native, found := getDefaultSettings().getVariable(name); found {
		return native, nil
	}
	definition, found := getVariableDefinitions()[name]
	if !found {
		return nil, sqlerror.New(sqlerror.UnknownSystemVariable, "Unknown system variable '%.64s'", name)
	}
	return definition.defaultValue, nil
}
