package sqlerror

// Code is a MySQL error number.
type Code uint16

// The codes that hotsplit returns, in numeric order.
const (
	DatabaseExists            Code = 1007
	DropUnknownDatabase       Code = 1008
	DiskFull                  Code = 1021
	TooManyConnections        Code = 1040
	BadHandshake              Code = 1043
	DatabaseAccessDenied      Code = 1044
	AccessDenied              Code = 1045
	NoDatabaseSelected        Code = 1046
	UnknownCommand            Code = 1047
	NullNotAllowed            Code = 1048
	UnknownDatabase           Code = 1049
	TableExists               Code = 1050
	DropUnknownTable          Code = 1051
	AmbiguousColumn           Code = 1052
	ServerShutdown            Code = 1053
	UnknownColumn             Code = 1054
	CannotGroupOn             Code = 1056
	IdentifierTooLong         Code = 1059
	DuplicateColumn           Code = 1060
	DuplicateIndexName        Code = 1061
	DuplicateKey              Code = 1062
	WrongColumnSpecifier      Code = 1063
	Syntax                    Code = 1064
	DuplicateAlias            Code = 1066
	InvalidDefault            Code = 1067
	MultiplePrimaryKeys       Code = 1068
	TooManyIndexes            Code = 1069
	TooManyKeyColumns         Code = 1070
	KeyTooLong                Code = 1071
	UnknownKeyColumn          Code = 1072
	ColumnLengthTooBig        Code = 1074
	WrongAutoIncrementKey     Code = 1075
	WrongFieldTerminators     Code = 1083
	WrongKeyPrefix            Code = 1089
	CannotDropColumnOrIndex   Code = 1091
	UnknownConnection         Code = 1094
	KillDenied                Code = 1095
	NoTablesUsed              Code = 1096
	TableNotLockedForWrite    Code = 1099
	TableNotLocked            Code = 1100
	BlobDefault               Code = 1101
	WrongDatabaseName         Code = 1102
	WrongTableName            Code = 1103
	Unknown                   Code = 1105
	UnknownTargetTable        Code = 1109
	ColumnSpecifiedTwice      Code = 1110
	InvalidGroupFunction      Code = 1111
	TableWithoutColumns       Code = 1113
	UnknownCharacterSet       Code = 1115
	TooManyTables             Code = 1116
	TooManyColumns            Code = 1117
	RowTooLarge               Code = 1118
	NoMatchingAccount         Code = 1133
	ValueCountMismatch        Code = 1136
	InvalidNull               Code = 1138
	InvalidRegexp             Code = 1139
	NoSuchGrant               Code = 1141
	TableAccessDenied         Code = 1142
	IllegalGrant              Code = 1144
	UnknownTable              Code = 1146
	NoSuchTableGrant          Code = 1147
	LocalFileDisabled         Code = 1148
	PacketTooLarge            Code = 1153
	PacketsOutOfOrder         Code = 1156
	WrongColumnName           Code = 1166
	BlobInKey                 Code = 1170
	NullablePrimaryKey        Code = 1171
	TooManyRows               Code = 1172
	PrimaryKeyRequired        Code = 1173
	UnknownIndex              Code = 1176
	OutcomeUnknown            Code = 1180
	ActiveTableLocks          Code = 1192
	UnknownSystemVariable     Code = 1193
	TransactionTooLarge       Code = 1197
	LockWaitTimeout           Code = 1205
	NoBinaryLogging           Code = 1381
	LockUnavailable           Code = 3572
	UnresolvedTableLock       Code = 3568
	WrongArguments            Code = 1210
	Retryable                 Code = 1213
	WrongUsage                Code = 1221
	SelectColumnCount         Code = 1222
	ConflictingReadLock       Code = 1223
	AccountLimitReached       Code = 1226
	PrivilegeRequired         Code = 1227
	WrongVariableValue        Code = 1231
	WrongOptionPlacement      Code = 1234
	NotSupported              Code = 1235
	BinlogUnavailable         Code = 1236
	ReadOnlyVariable          Code = 1238
	OperandColumnCount        Code = 1241
	SubqueryRowCount          Code = 1242
	UnknownStatement          Code = 1243
	IllegalReference          Code = 1247
	CollationMismatch         Code = 1253
	GroupTruncated            Code = 1260
	TooFewFields              Code = 1261
	TooManyFields             Code = 1262
	OutOfRange                Code = 1264
	DataTruncated             Code = 1265
	IllegalCollationMix       Code = 1267
	CannotRevokeAll           Code = 1269
	UnknownCollation          Code = 1273
	WrongIndexName            Code = 1280
	UnknownEngine             Code = 1286
	NotUpdatable              Code = 1288
	OptionPreventsStatement   Code = 1290
	DuplicateEnumValue        Code = 1291
	IncorrectTemporalValue    Code = 1292
	InvalidOnUpdate           Code = 1294
	NotPreparable             Code = 1295
	UnknownTimeZone           Code = 1298
	InvalidCharacterString    Code = 1300
	ResultTooLong             Code = 1301
	DoesNotExist              Code = 1305
	Interrupted               Code = 1317
	NoData                    Code = 1329
	ColumnListMismatch        Code = 1353
	NoDefault                 Code = 1364
	DivisionByZero            Code = 1365
	IncorrectValue            Code = 1366
	IllegalValue              Code = 1367
	TooManyPlaceholders       Code = 1390
	AccountOperationFailed    Code = 1396
	DataTooLong               Code = 1406
	GrantToUnknownAccount     Code = 1410
	TableDefinitionChanged    Code = 1412
	ScaleTooBig               Code = 1425
	PrecisionTooBig           Code = 1426
	ScaleAbovePrecision       Code = 1427
	NestingTooDeep            Code = 1436
	DateTimeOverflow          Code = 1441
	TooManyPreparedStatements Code = 1461
	AutoIncrementExhausted    Code = 1467
	NameTooLong               Code = 1470
	UnknownPartitionColumn    Code = 1488
	TooManyPartitions         Code = 1499
	KeyLacksPartitionColumn   Code = 1503
	TransactionInProgress     Code = 1568
	WrongArgumentCount        Code = 1582
	DuplicatePartitionColumn  Code = 1652
	TooManyPartitionColumns   Code = 1655
	ArithmeticOverflow        Code = 1690
	KeyUpdateThroughAliases   Code = 1706
	UnknownPartition          Code = 1735
	TableGroupMismatch        Code = 1736
	ReadOnlyTransaction       Code = 1792
	UnknownAlgorithm          Code = 1800
	UnknownLockType           Code = 1801
	WrongPasswordHash         Code = 1827
	MalformedPacket           Code = 1835
	UnsupportedAlgorithm      Code = 1845
	AutoIncrementConflict     Code = 1869
	QueryTimeout              Code = 3024
	WrongLockName             Code = 3057
	NamedLockDeadlock         Code = 3058
	InvalidJSON               Code = 3140
	JSONInKey                 Code = 3152
	SecureTransportRequired   Code = 3159
	ServerUnavailable         Code = 3168
	CapacityExceeded          Code = 3170
	UnknownRole               Code = 3523
	RoleNotGranted            Code = 3530
	CannotRenameRole          Code = 3532
	InvalidWindowFunction     Code = 3593
	RecursionTooDeep          Code = 3636
	CheckViolated             Code = 3819
	UnknownCheck              Code = 3821
	DuplicateCheckName        Code = 3822
	AmbiguousConstraint       Code = 3939
	UnknownConstraint         Code = 3940
	LocalFilesDisabled        Code = 3948
	RoleCycle                 Code = 4027
)

// GetSQLState returns the SQLSTATE that MySQL sends with c.
func (c Code) GetSQLState() string {
	switch c {
	case DataTruncated, TooFewFields, TooManyFields:
		return "01000"
	case TooManyConnections:
		return "08004"
	case BadHandshake, UnknownCommand, ServerShutdown, PacketTooLarge, PacketsOutOfOrder:
		return "08S01"
	case OperandColumnCount, SubqueryRowCount, SelectColumnCount:
		return "21000"
	case ValueCountMismatch:
		return "21S01"
	case DataTooLong:
		return "22001"
	case OutOfRange, ArithmeticOverflow:
		return "22003"
	case IncorrectTemporalValue, IllegalValue:
		return "22007"
	case InvalidNull:
		return "22004"
	case DivisionByZero:
		return "22012"
	case InvalidJSON, JSONKeyTooLong:
		return "22032"
	case NullNotAllowed, AmbiguousColumn, DuplicateKey, RowIsReferenced, MissingParentRow, DuplicateInCascade:
		return "23000"
	case ReadOnlyTransaction:
		return "25006"
	case AccessDenied:
		return "28000"
	case UnsupportedAlgorithm:
		return "0A000"
	case NoDatabaseSelected:
		return "3D000"
	case Retryable:
		return "40001"
	case DatabaseAccessDenied, UnknownDatabase, IdentifierTooLong, DuplicateIndexName,
		WrongColumnSpecifier, Syntax, DuplicateAlias, InvalidDefault, BlobDefault, MultiplePrimaryKeys,
		TooManyIndexes, TooManyKeyColumns, KeyTooLong, UnknownKeyColumn, ColumnLengthTooBig,
		WrongAutoIncrementKey, CannotDropColumnOrIndex, WrongDatabaseName,
		UnknownEngine, WrongTableName, ColumnSpecifiedTwice, TableWithoutColumns, UnknownCharacterSet, RowTooLarge,
		TableAccessDenied, WrongColumnName, BlobInKey, NullablePrimaryKey, PrimaryKeyRequired, UnknownIndex,
		PrivilegeRequired, WrongVariableValue, NotSupported, WrongIndexName, DoesNotExist, ScaleTooBig,
		PrecisionTooBig, ScaleAbovePrecision, TooManyPreparedStatements, JSONInKey, CannotGroupOn,
		WrongArgumentCount, InvalidRegexp, TooManyRows, NoSuchGrant, LocalFileDisabled,
		CollationMismatch, WrongFieldTerminators, NoMatchingAccount, IllegalGrant, NoSuchTableGrant,
		GrantToUnknownAccount, WrongOptionPlacement, WrongLockName, WrongForeignKeyDefinition, CannotTruncateParent,
		UngroupedColumn, ColumnBesideAggregate, AccountLimitReached:
		return "42000"
	case TableExists:
		return "42S01"
	case DropUnknownTable, UnknownTable, UnknownTargetTable:
		return "42S02"
	case DuplicateColumn:
		return "42S21"
	case UnknownColumn, IllegalReference:
		return "42S22"
	case Interrupted:
		return "70100"
	case DateTimeOverflow:
		return "22008"
	case TransactionInProgress:
		return "25001"
	default:
		return "HY000"
	}
}
