package rowcodec

import (
	"encoding/binary"
	"fmt"
)

// EraseDroppedColumns returns encoded with NULL for each value that has no column. The result
// is never longer, and shares encoded's memory if the table has never lost a column.
func (s *Schema) EraseDroppedColumns(encoded []byte) ([]byte, error) {
	if int(s.Table.NextColumnId) == len(s.Columns)+1 {
		return encoded, nil
	}
	erased, remainingOrder := make([]byte, 0, len(encoded)), s.storageOrder
	for columnID := uint64(1); len(encoded) > 0; columnID++ {
		if encoded[0] == columnIDTag {
			var length int
			if columnID, length = binary.Uvarint(encoded[1:]); length <= 0 {
				return nil, fmt.Errorf("a row of table %s has an invalid column id", s.Table.Name)
			}
			erased, encoded = append(erased, encoded[:1+length]...), encoded[1+length:]
		}
		rest, ok := ReadValue(new(Value), encoded)
		if !ok {
			return nil, fmt.Errorf("a row of table %s has an invalid value for column id %d", s.Table.Name, columnID)
		}
		for len(remainingOrder) > 0 && uint64(s.Columns[remainingOrder[0]].id) < columnID {
			remainingOrder = remainingOrder[1:]
		}
		if len(remainingOrder) > 0 && uint64(s.Columns[remainingOrder[0]].id) == columnID {
			erased = append(erased, encoded[:len(encoded)-len(rest)]...)
		} else {
			erased = AppendValue(erased, Value{})
		}
		encoded = rest
	}
	return erased, nil
}
