package statemachine

import (
	"runtime"
	"sync"
	"weak"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// compiledSchemas maps encoded definitions to weak.Pointer[rowcodec.Schema]. Every partition of a table
// group has every table, so without it a store's memory would grow with the product of their counts.
var compiledSchemas sync.Map

// decodeTable returns the table of an encoded definition, which all partitions share. It does not retain encoded.
func decodeTable(encoded []byte) (table, error) {
	key := string(encoded)
	if cached, found := compiledSchemas.Load(key); found {
		if schema := cached.(weak.Pointer[rowcodec.Schema]).Value(); schema != nil {
			return table{definition: schema.Table, schema: schema}, nil
		}
	}
	definition := &protocol.Table{}
	if err := definition.UnmarshalVT(encoded); err != nil {
		return table{}, err
	}
	compiled, err := compileTable(definition)
	if err == nil && compiled.schema != nil {
		pointer := weak.Make(compiled.schema)
		compiledSchemas.Store(key, pointer)
		runtime.AddCleanup(compiled.schema, func(key string) { compiledSchemas.CompareAndDelete(key, pointer) }, key)
	}
	return compiled, err
}
