package accounts

import (
	"bytes"
	"testing"
)

func TestRestoreNeverRemovesRootPassword(t *testing.T) {
	encode := func(password string) []byte {
		encoded, err := EncodeRoot(password, password != "")
		if err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	getHash := func(encoded []byte) []byte {
		decoded, err := Decode(encoded)
		if err != nil {
			t.Fatal(err)
		}
		_, hash, _ := decoded.FindLogin("root", "127.0.0.1")
		return hash
	}
	for _, test := range []struct{ restored, current, expected string }{{"", "new", "new"}, {"old", "new", "old"}, {"old", "", "old"}} {
		result, err := KeepRootPassword(encode(test.restored), encode(test.current))
		if err != nil || !bytes.Equal(getHash(result), getHash(encode(test.expected))) {
			t.Errorf("restoring password %q over %q did not leave %q; error %v", test.restored, test.current, test.expected, err)
		}
	}
}
