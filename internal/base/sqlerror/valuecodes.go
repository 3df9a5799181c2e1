package sqlerror

// MySQL's codes for invalid arguments of operators and functions.
const (
	InvalidFunctionValue  Code = 1411
	InvalidLiteral        Code = 1525
	InvalidLogarithm      Code = 3020
	InvalidJSONArgument   Code = 3141
	InvalidJSONPath       Code = 3143
	BinaryJSONArgument    Code = 3144
	WrongJSONArgumentType Code = 3146
	WildcardInJSONPath    Code = 3149
	JSONKeyTooLong        Code = 3151
	EmptyJSONPath         Code = 3153
	WrongJSONQuantifier   Code = 3154
	InvalidJSONCast       Code = 3156
	JSONTooDeep           Code = 3157
	NullJSONKey           Code = 3158
	JSONPathNotInArray    Code = 3165
	UnequalBitOperands    Code = 3513
)

// The errors of the size of a BIT, FLOAT or DOUBLE column.
const (
	DisplayWidthTooBig Code = 1439
	InvalidColumnSize  Code = 3013
)
