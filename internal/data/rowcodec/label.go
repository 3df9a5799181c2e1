package rowcodec

import (
	"encoding/hex"
	"strings"
)

// FormatLabel returns v as events and the dashboard show it. The result shares no memory with v.
func (v Value) FormatLabel() string {
	if v.Kind() == KindBytes {
		return "0x" + hex.EncodeToString(v.Bytes())
	}
	return strings.Clone(v.String())
}
