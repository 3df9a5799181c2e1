package store

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/cockroachdb/pebble/v2"
)

// initialMemTableBytes is the size from which Pebble doubles its memtables.
const initialMemTableBytes = 256 << 10

// allocateMemTables gives db, which must be new and idle, the two memtables of byteCount bytes that it
// then reuses. Pebble would allocate them when the load rises, and the runtime would then zero each for
// tens of milliseconds. The memory of a new process needs no zeroing, and is not resident until it is used.
//
// Pebble has no option for this, so two private fields are set. See journal/store-scheduling.md.
func allocateMemTables(db *pebble.DB, byteCount uint64) error {
	if byteCount <= 4*initialMemTableBytes {
		return nil
	}
	// A batch that does not fit makes Pebble allocate the next memtable. This one stores nothing.
	batch := db.NewBatch()
	err := errors.Join(batch.LogData(nil, nil),
		setPrivateField(batch, initialMemTableBytes, "memTableSize"), setPrivateField(db, byteCount, "mu", "mem", "nextSize"))
	if err == nil {
		err = db.Apply(batch, pebble.NoSync)
	}
	if err = errors.Join(err, batch.Close()); err == nil {
		_, err = db.AsyncFlush()
	}
	return err
}

// findPrivateField returns the field at path in the struct to which pointer points, or the zero Value.
func findPrivateField(pointer any, path ...string) reflect.Value {
	field := reflect.ValueOf(pointer)
	for _, name := range path {
		if field = reflect.Indirect(field); field.Kind() != reflect.Struct {
			return reflect.Value{}
		}
		field = field.FieldByName(name)
	}
	return field
}

// setPrivateField sets the uint64 at path in the struct to which pointer points.
func setPrivateField(pointer any, value uint64, path ...string) error {
	field := findPrivateField(pointer, path...)
	if field.Kind() != reflect.Uint64 {
		return fmt.Errorf("%T has no uint64 field %v", pointer, path)
	}
	*(*uint64)(field.Addr().UnsafePointer()) = value
	return nil
}
