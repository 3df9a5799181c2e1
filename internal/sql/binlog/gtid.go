// Package binlog serves a cluster's archive in MySQL's binary log format and replication protocol.
//
// Each segment is one file. Its events depend only on the archive, so every router has the same positions and GTIDs.
// A release must not change the length of an event, because consumers save positions. A consumer that cannot
// continue exactly where it stopped gets error 1236. See docs/change-feed.md.
package binlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// uuidMarker follows the cluster id in the UUID of every feed.
const uuidMarker = "hsf"

const streamIndexOffset = 8 + len(uuidMarker)

// streamSuffix precedes the number of the stream in the name of a consumer's account.
const streamSuffix = "_stream"

// ParseStreamNumber returns the stream that an account reads, from 1 on, or zero if its name has none.
func ParseStreamNumber(user string) int {
	index := strings.LastIndex(user, streamSuffix)
	if index < 0 {
		return 0
	}
	number, _ := strconv.ParseUint(user[index+len(streamSuffix):], 10, 16)
	return int(number)
}

// Identity names one stream of one epoch of a cluster's feed.
type Identity struct {
	ClusterID, Epoch uint64
	StreamIndex      int
}

// GetUUID returns the source id of the GTIDs: cluster id | uuidMarker | stream index (1 byte) | epoch.
func (i Identity) GetUUID() (id uuid.UUID) {
	binary.BigEndian.PutUint64(id[:], i.ClusterID)
	binary.BigEndian.PutUint64(id[8:], i.Epoch)
	copy(id[8:], uuidMarker)
	id[streamIndexOffset] = byte(i.StreamIndex)
	return id
}

// isFromOtherEpoch reports whether id is that of a feed, but of no stream of i's epoch.
func (i Identity) isFromOtherEpoch(id uuid.UUID) bool {
	i.StreamIndex = int(id[streamIndexOffset])
	return string(id[8:streamIndexOffset]) == uuidMarker && id != i.GetUUID()
}

// GetServerID returns the server_id of the events. It is above the small ids that people give to replicas.
func (i Identity) GetServerID() uint32 { return uint32(i.ClusterID)>>2 | 1<<30 }

// FormatGTIDs returns the set of the first count transactions.
func (i Identity) FormatGTIDs(count uint64) string {
	switch count {
	case 0:
		return ""
	case 1:
		return i.GetUUID().String() + ":1"
	}
	return fmt.Sprintf("%s:1-%d", i.GetUUID(), count)
}

// FormatGTIDSets is FormatGTIDs for all streams of the epoch.
func (i Identity) FormatGTIDSets(counts []uint64) string {
	var sets []string
	for index, count := range counts {
		if i.StreamIndex = index; count > 0 {
			sets = append(sets, i.FormatGTIDs(count))
		}
	}
	return strings.Join(sets, ",")
}

func (i Identity) getFilePrefix() string {
	if i.StreamIndex > 0 {
		return fmt.Sprintf("hotsplit-%016x-%d-stream%d.", i.ClusterID, i.Epoch, i.StreamIndex+1)
	}
	return fmt.Sprintf("hotsplit-%016x-%d.", i.ClusterID, i.Epoch)
}

func (i Identity) formatFileName(sequence uint64) string {
	return fmt.Sprintf("%s%06d", i.getFilePrefix(), sequence)
}

// parseFileName returns zero unless name is a result of formatFileName.
func (i Identity) parseFileName(name string) (sequence uint64) {
	sequence, _ = strconv.ParseUint(strings.TrimPrefix(name, i.getFilePrefix()), 10, 63)
	if i.formatFileName(sequence) != name {
		return 0
	}
	return sequence
}

// interval is the transaction numbers in [start, end).
type interval struct{ start, end uint64 }

// gtidSet is the transactions of one UUID, in the order of their starts.
type gtidSet []interval

// findMissing returns the first number from number on that is not in s, and removes the lower intervals.
func (s *gtidSet) findMissing(number uint64) uint64 {
	for ; len(*s) > 0 && (*s)[0].start <= number; *s = (*s)[1:] {
		if end := (*s)[0].end; end > number {
			number = end
		}
	}
	return number
}

// Request is a COM_BINLOG_DUMP or a COM_BINLOG_DUMP_GTID.
type Request struct {
	// IsNonblocking ends the dump at the end of the archive.
	IsNonblocking bool
	fileName      string
	offset        uint64
	executed      map[uuid.UUID]gtidSet // Nil for a dump from fileName.
}

// fieldReader reads the little-endian fields of a packet. A field that is missing is zero, and sets isTruncated.
type fieldReader struct {
	rest        []byte
	isTruncated bool
}

func (r *fieldReader) readBytes(count uint64) (data []byte) {
	if r.isTruncated = r.isTruncated || count > uint64(len(r.rest)); !r.isTruncated {
		data, r.rest = r.rest[:count], r.rest[count:]
	}
	return data
}

func (r *fieldReader) readInteger(byteCount uint64) uint64 {
	var data [8]byte
	copy(data[:], r.readBytes(byteCount))
	return binary.LittleEndian.Uint64(data[:])
}

// ParseRequest decodes the payload of a dump command.
func ParseRequest(usesGTIDs bool, payload []byte) (Request, error) {
	const nonblockingFlag = 1
	var request Request
	fields := &fieldReader{rest: payload}
	if !usesGTIDs {
		request.offset = fields.readInteger(4)
	}
	flags, serverID := fields.readInteger(2), fields.readInteger(4)
	if request.IsNonblocking = flags&nonblockingFlag != 0 || serverID == 0; usesGTIDs {
		fields.readBytes(fields.readInteger(4) + 8) // A file name and an offset, which MySQL ignores too.
		fields.rest = fields.readBytes(fields.readInteger(4))
		request.executed = readGTIDSets(fields)
	} else {
		request.fileName, _, _ = strings.Cut(string(fields.rest), "\x00")
	}
	if fields.isTruncated {
		return Request{}, sqlerror.New(sqlerror.MalformedPacket, "Malformed communication packet: the binlog dump request is truncated")
	}
	return request, nil
}

// readGTIDSets omits the tagged GTIDs of MySQL 8.3, which the feed never has.
func readGTIDSets(fields *fieldReader) map[uuid.UUID]gtidSet {
	sets := map[uuid.UUID]gtidSet{}
	if len(fields.rest) == 0 {
		return sets
	}
	count := fields.readInteger(8)
	hasTags := count>>56 == 1
	if hasTags {
		count = count << 8 >> 16
	}
	for ; count > 0 && !fields.isTruncated; count-- {
		var id uuid.UUID
		var tag []byte
		if copy(id[:], fields.readBytes(16)); hasTags {
			tag = fields.readBytes(fields.readInteger(1) / 2)
		}
		for intervalCount := fields.readInteger(8); intervalCount > 0 && !fields.isTruncated; intervalCount-- {
			if added := (interval{fields.readInteger(8), fields.readInteger(8)}); len(tag) == 0 && added.start < added.end {
				sets[id] = append(sets[id], added)
			}
		}
	}
	for _, set := range sets {
		slices.SortFunc(set, func(left, right interval) int { return cmp.Compare(left.start, right.start) })
	}
	return sets
}
