package scalar

import (
	"strings"

	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

// librarySignatures lists what go-mysql-server may evaluate. It leaves out
// LOAD_FILE, the named locks, which would be local to one router, and functions
// whose results differ from MySQL's.
//
// The library's implicit conversions differ from MySQL's too, so each argument
// is converted beforehand, by one letter of the signature: n to a double, i to
// an integer, s to a string, d to a datetime, j to a JSON
// document. Other arguments pass unchanged.
var librarySignatures = indexByName(map[string]string{
	"nn":  "acos asin atan atan2 cos cot degrees exp ln log log10 log2 pow power radians sin sqrt tan",
	"i":   "elt random_bytes rand",
	"sii": "conv sha2",
	"s": `ascii bit_length crc32 from_base64 lcase lower ltrim md5 ord reverse rtrim sha sha1 to_base64 ucase unhex upper
		is_uuid uuid_to_bin inet_aton inet6_aton is_ipv4 is_ipv6 json_quote`,
	"dss": "convert_tz date_format",
	"di":  "day dayname dayofmonth dayofweek dayofyear last_day month monthname quarter to_days weekday year yearweek",
	"j": `json_array_append json_array_insert json_contains_path json_depth json_extract json_insert json_keys json_length
		json_pretty json_remove json_replace json_search json_set json_type`,
	"jj": "json_contains json_merge_preserve",
	"":   "pi uuid char hex bin_to_uuid inet_ntoa inet6_ntoa json_array json_object json_valid",
})

func indexByName(namesBySignature map[string]string) map[string]string {
	signatures := map[string]string{}
	for signature, names := range namesBySignature {
		for name := range strings.FieldsSeq(names) {
			signatures[name] = signature
		}
	}
	return signatures
}

// convertArgument applies one letter of a signature.
func (c Compiler) convertArgument(argument *Expression, letter byte) *Expression {
	switch {
	case letter == 'n':
		return newUnaryFunction(doubleType, c.toNumeric(argument).GetUnrounded(), doubleType.Cast)
	case letter == 'i':
		return newUnaryFunction(integerType, argument, func(value Value) (Value, error) { return rowcodec.NewInt(toInteger(value)), nil })
	case letter == 'd':
		return c.newTemporalCast(argument, Type{Kind: rowcodec.KindDateTime, Scale: c.inferTemporalType(argument).Scale})
	case letter == 'j':
		return newUnaryFunction(jsonType, argument, jsonType.Cast)
	case !argument.Kind.IsString() || argument.IsJSON:
		return newUnaryFunction(textType, argument, textType.Cast)
	}
	return argument
}
