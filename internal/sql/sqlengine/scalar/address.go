package scalar

import (
	"encoding/binary"
	"math"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

var addressFunctions = map[string]builtin{
	"inet_aton":  {"s", newAddressToNumber},
	"inet_ntoa":  {"u", newNumberToAddress},
	"inet6_aton": {"s", newDecoder(parseAddress)},
	"inet6_ntoa": {"s", newBytesToAddress},
	"is_ipv4":    {"a", newAddressTest(4)},
	"is_ipv6":    {"a", newAddressTest(16)},
}

// parseShortIPv4 accepts one to four numbers, of which the last is the lowest byte.
func parseShortIPv4(text string) ([]byte, error) {
	address, parts := make([]byte, 4), strings.SplitN(text, ".", 4)
	for index, part := range parts {
		if index == len(parts)-1 {
			index = len(address) - 1
		} else if part == "" {
			continue
		}
		number, err := strconv.ParseUint(part, 10, 8)
		if err != nil {
			return nil, err
		}
		address[index] = byte(number)
	}
	return address, nil
}

var ipv4Pattern = regexp.MustCompile(`^\d{1,3}(\.\d{1,3}){3}$`)

// parseAddress differs from netip.ParseAddr in that it accepts leading zeros and refuses a zone.
func parseAddress(text string) ([]byte, error) {
	if start := strings.LastIndexByte(text, ':') + 1; ipv4Pattern.MatchString(text[start:]) {
		octets, err := parseShortIPv4(text[start:])
		if err != nil {
			return nil, err
		}
		text = text[:start] + netip.AddrFrom4([4]byte(octets)).String()
	}
	address, err := netip.ParseAddr(text)
	if address.Zone() != "" {
		return nil, strconv.ErrSyntax
	}
	return address.AsSlice(), err
}

func newAddressTest(byteCount int) callBuilder {
	test := newFormatTest(func(text string) bool {
		address, _ := parseAddress(text)
		return len(address) == byteCount
	})
	return func(c Compiler, arguments []*Expression) *Expression {
		if arguments[0].Kind.IsNumber() {
			arguments[0] = NewConstant(rowcodec.NewInt(0)) // Even NULL of such a type is no address.
		}
		return test(c, []*Expression{c.toText(arguments[0])})
	}
}

func newAddressToNumber(c Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(unsignedType, newDecoder(parseShortIPv4)(c, arguments), func(value Value) (Value, error) {
		return rowcodec.NewUint(uint64(binary.BigEndian.Uint32(value.Bytes()))), nil
	})
}

func newNumberToAddress(c Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(c.getTextType(), arguments[0], func(value Value) (Value, error) {
		if value.Uint() > math.MaxUint32 {
			return Value{}, c.addWarning(newInvalidArgumentError(value))
		}
		address, _ := netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, uint32(value.Uint())))
		return rowcodec.NewString(address.String()), nil
	})
}

var zeroGroupPattern = regexp.MustCompile(`(^|:)0(:|$)`)

func newBytesToAddress(c Compiler, arguments []*Expression) *Expression {
	return newUnaryFunction(c.getTextType(), arguments[0], func(value Value) (Value, error) {
		address, ok := netip.AddrFromSlice(value.Bytes())
		if !ok || value.Kind() != rowcodec.KindBytes {
			return Value{}, c.addWarning(newInvalidArgumentError(value))
		}
		// MySQL writes an IPv4-compatible address with dots.
		if length := len(strings.TrimLeft(value.Text(), "\x00")); address.Is6() && (length == 3 || length == 4) {
			return rowcodec.NewString("::" + netip.AddrFrom4([4]byte(value.Bytes()[12:])).String()), nil
		}
		// It also abbreviates a single group of zeros.
		text := address.String()
		if group := zeroGroupPattern.FindStringIndex(text); group != nil && !strings.Contains(text, "::") {
			text = text[:group[0]] + "::" + text[group[1]:]
		}
		return rowcodec.NewString(text), nil
	})
}
