package statemachine

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// RawPair is a key of a reserved table group, which has no schema, and its
// value. In a write, a nil Value deletes the key.
type RawPair struct {
	Key, Value []byte
}

// NewRawWrite returns a request that writes one or more pairs atomically. It
// has no request id, so each attempt is applied.
func NewRawWrite(pairs []RawPair) *protocol.WriteRequest {
	request := &protocol.WriteRequest{Key: pairs[0].Key}
	for _, pair := range pairs {
		kind := protocol.MutationKind_MUTATION_PUT
		if pair.Value == nil {
			kind = protocol.MutationKind_MUTATION_DELETE
		}
		request.Mutations = append(request.Mutations, &protocol.Mutation{Kind: kind, Key: pair.Key, Row: pair.Value})
	}
	return request
}

// NewRawScan returns a request for the first page of the raw keys in
// [start, end). The next page starts at the response's ResumeKey, and there is
// none if that equals end.
func NewRawScan(start, end []byte) *protocol.ReadRequest {
	return &protocol.ReadRequest{Key: start, Scan: &protocol.ScanRequest{Selection: &protocol.Selection{Start: start, End: end}}}
}

// DecodeRawPairs returns the pairs in the response to a NewRawScan request.
func DecodeRawPairs(response *protocol.ReadResponse) ([]RawPair, error) {
	var pairs []RawPair
	for rows := response.Rows; len(rows) > 0; {
		row, rest, err := protocol.ReadPackedRow(rows)
		if err != nil {
			return nil, err
		}
		pairs, rows = append(pairs, RawPair{Key: row.Key, Value: row.Value}), rest
	}
	return pairs, nil
}
