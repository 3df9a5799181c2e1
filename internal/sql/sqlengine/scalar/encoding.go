package scalar

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

var encodingFunctions = map[string]builtin{
	"hex":          {"a", newHex},
	"unhex":        {"b", newDecoder(decodeHex)},
	"to_base64":    {"b", newEncoder(encodeBase64, encodingCopyCount)},
	"from_base64":  {"b", newDecoder(decodeBase64)},
	"md5":          {"b", newEncoder(func(data []byte) string { return formatDigest(md5.New(), data) }, 0)},
	"sha sha1":     {"b", newEncoder(func(data []byte) string { return formatDigest(sha1.New(), data) }, 0)},
	"sha2":         {"bi", newSHA2},
	"crc32":        {"b", newChecksum},
	"ascii":        {"b", newCharacterCode},
	"ord":          {"s", newCharacterCode},
	"char":         {"u*", newCharacters},
	"random_bytes": {"i", newRandomBytes},
	"uuid":         {"", newUUID},
	"is_uuid":      {"s", newFormatTest(func(text string) bool { return parseUUID(text) != nil })},
	"uuid_to_bin":  {"s?f", newUUIDToBinary},
	"bin_to_uuid":  {"b?f", newBinaryToUUID},
}

func newInvalidArgumentError(value Value) *sqlerror.Error {
	return sqlerror.New(sqlerror.InvalidFunctionValue, "Incorrect value %.60q for a function argument", value.String())
}

// encodingCopyCount is the memory of HEX or TO_BASE64 for each byte of the argument.
const encodingCopyCount = 4

// newEncoder reserves copyCount times the argument's size while encode runs.
func newEncoder(encode func([]byte) string, copyCount int) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(c.getTextType(), arguments[0], func(value Value) (Value, error) {
			return c.buildText(textType, copyCount*len(value.Text()), func() string { return encode(value.Bytes()) })
		})
	}
}

// newDecoder builds a function that is NULL, with a warning, if decode fails.
func newDecoder(decode func(string) ([]byte, error)) callBuilder {
	return func(c Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(bytesType, arguments[0], func(value Value) (Value, error) {
			if data, err := decode(value.Text()); err == nil {
				return rowcodec.NewBytes(data), nil
			}
			return Value{}, c.addWarning(newInvalidArgumentError(value))
		})
	}
}

func newFormatTest(isValid func(string) bool) callBuilder {
	return func(_ Compiler, arguments []*Expression) *Expression {
		return newUnaryFunction(booleanType, arguments[0], func(value Value) (Value, error) {
			return rowcodec.NewBoolean(isValid(value.Text())), nil
		})
	}
}

func newHex(c Compiler, arguments []*Expression) *Expression {
	if !arguments[0].Kind.IsNumber() {
		encode := func(data []byte) string { return fmt.Sprintf("%X", data) }
		return c.newCall(builtin{"b", newEncoder(encode, encodingCopyCount)}, arguments...)
	}
	return newUnaryFunction(c.getTextType(), c.toBits(arguments[0]), func(value Value) (Value, error) {
		return rowcodec.NewString(fmt.Sprintf("%X", value.Uint())), nil
	})
}

func decodeHex(digits string) ([]byte, error) {
	return hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
}

func encodeBase64(data []byte) string {
	const lineLength = 76
	lines := slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, data), lineLength))
	return string(bytes.Join(lines, []byte("\n")))
}

func decodeBase64(text string) ([]byte, error) {
	return base64.StdEncoding.DecodeString(strings.Map(func(character rune) rune {
		if strings.ContainsRune(whitespace, character) {
			return -1
		}
		return character
	}, text))
}

func formatDigest(digest hash.Hash, data []byte) string {
	digest.Write(data)
	return hex.EncodeToString(digest.Sum(nil))
}

var sha2Variants = map[int64]func() hash.Hash{
	0: sha256.New, 224: sha256.New224, 256: sha256.New, 384: sha512.New384, 512: sha512.New,
}

func newSHA2(c Compiler, arguments []*Expression) *Expression {
	return newStrictFunction(c.getTextType(), arguments, func(values []Value) (Value, error) {
		if newDigest := sha2Variants[values[1].Int()]; newDigest != nil {
			return rowcodec.NewString(formatDigest(newDigest(), values[0].Bytes())), nil
		}
		return Value{}, nil
	})
}

func newChecksum(_ Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(unsignedType, arguments[0], func(value Value) (Value, error) {
		return rowcodec.NewUint(uint64(crc32.ChecksumIEEE(value.Bytes()))), nil
	})
}

// newCharacterCode returns the bytes of the first character as a number.
func newCharacterCode(_ Compiler, arguments []*Expression) *Expression {
	operand := arguments[0]
	return newUnaryFunction(integerType, operand, func(value Value) (Value, error) {
		character, _ := operand.cutCharacters(value.Text(), 1)
		code, _ := rowcodec.NewHex(operand.Collation.EncodeText(character)).ToNumber()
		return rowcodec.NewInt(code.Int()), nil
	})
}

// newCharacters builds CHAR, which takes one to four bytes from each argument.
func newCharacters(_ Compiler, arguments []*Expression) *Expression {
	return newFunction(bytesType, arguments, func(values []Value) (Value, error) {
		var data []byte
		for _, value := range values {
			if code := binary.BigEndian.AppendUint32(nil, uint32(value.Uint())); !value.IsNull() {
				data = append(append(data, bytes.TrimLeft(code[:3], "\x00")...), code[3])
			}
		}
		return rowcodec.NewBytes(data), nil
	})
}

func newRandomBytes(_ Compiler, arguments []*Expression) *Expression {
	const maxLength = 1024
	return newStrictFunction(bytesType, append(arguments, newVolatileOperand()), func(values []Value) (Value, error) {
		if length := values[0].Int(); length < 1 || length > maxLength {
			return Value{}, sqlerror.New(
				sqlerror.ArithmeticOverflow,
				"length %d is out of range in 'random_bytes'",
				length,
			)
		}
		data := make([]byte, values[0].Int())
		_, err := rand.Read(data)
		return rowcodec.NewBytes(data), err
	})
}

func newUUID(c Compiler, _ []*Expression) *Expression {
	return newOperation(c.getTextType(), []*Expression{newVolatileOperand()}, func() (Value, error) {
		return rowcodec.NewString(uuid.NewString()), nil
	})
}

// parseUUID accepts 32 digits, with dashes, or with dashes and braces. It returns nil for other text.
func parseUUID(text string) []byte {
	if strings.Contains(text, ":") || uuid.Validate(text) != nil {
		return nil
	}
	id := uuid.MustParse(text)
	return id[:]
}

// newUUIDToBinary builds UUID_TO_BIN. A true second argument moves the high bits of the time to the front.
func newUUIDToBinary(_ Compiler, arguments []*Expression) *Expression {
	return newFunction(bytesType, arguments, func(values []Value) (Value, error) {
		switch id := parseUUID(values[0].Text()); {
		case values[0].IsNull():
			return Value{}, nil
		case id == nil:
			return Value{}, newInvalidArgumentError(values[0])
		case len(values) > 1 && values[1].IsTrue():
			return rowcodec.NewBytes(slices.Concat(id[6:8], id[4:6], id[:4], id[8:])), nil
		default:
			return rowcodec.NewBytes(id), nil
		}
	})
}

func newBinaryToUUID(c Compiler, arguments []*Expression) *Expression {
	return newFunction(c.getTextType(), arguments, func(values []Value) (Value, error) {
		id := values[0].Bytes()
		switch {
		case values[0].IsNull():
			return Value{}, nil
		case len(id) != len(uuid.Nil):
			return Value{}, newInvalidArgumentError(values[0])
		case len(values) > 1 && values[1].IsTrue():
			id = slices.Concat(id[4:8], id[2:4], id[:2], id[8:])
		}
		return rowcodec.NewString(uuid.UUID(id).String()), nil
	})
}
