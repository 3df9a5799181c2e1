package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableCellsCannotDriveTheTerminal(t *testing.T) {
	var output strings.Builder
	values := []string{"Müller 商店", "\x1b[2Jevil", "a\tb\nc", "\xff", ""}
	require.NoError(t, printTable(&output, "VALUE", values, func(value string) []any { return []any{value} }))
	require.Equal(t, "VALUE\nMüller 商店\n\"\\x1b[2Jevil\"\n\"a\\tb\\nc\"\n\"\\xff\"\n-\n", output.String())
}
