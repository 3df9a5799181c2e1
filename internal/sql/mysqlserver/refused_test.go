package mysqlserver

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestRefusedExecutionSetsTypesAndConsumesLongData(t *testing.T) {
	const statementID, executeHeader, budgetBytes = "\x01\x00\x00\x00", "\x01\x00\x00\x00\x00\x01\x00\x00\x00", 256 << 10
	for _, parameterCount := range []int{2, 20_000} { // The types of the second span several reads.
		client := startTestServer(t, Config{Memory: memorybudget.New(budgetBytes)}).logInRaw(0)
		client.memory = (*memorybudget.Budget)(nil).NewAccount()
		client.sendCommand(commandPrepare, strings.Repeat("?", parameterCount))
		for range parameterCount + 4 {
			client.receive()
		}
		nullBitmap, tinyCount := strings.Repeat("\x00", (parameterCount+7)/8), parameterCount-1
		client.sendCommand(commandExecute, executeHeader+nullBitmap+"\x01"+strings.Repeat("\x06\x00", parameterCount))
		client.receiveRow()

		client.sendCommand(commandSendLongData, statementID+"\x00\x00stale")
		types := "\xfc\x00" + strings.Repeat("\x01\x00", tinyCount)
		client.sendCommand(commandExecute, executeHeader+nullBitmap+"\x01"+types+strings.Repeat("\x00", budgetBytes))
		client.requireError(sqlerror.CapacityExceeded)

		client.sendCommand(commandExecute, executeHeader+nullBitmap+"\x00\x05fresh"+strings.Repeat("\x07", tinyCount))
		if row := client.receiveRow(); !strings.HasSuffix(row, "fresh"+strings.Repeat("|7", tinyCount)) {
			t.Errorf("%d parameters: the row is %.40q", parameterCount, row)
		}
	}
}

func TestParameterTypesAreCharged(t *testing.T) {
	client := startTestServer(t, Config{Memory: memorybudget.New(256 << 10)}).logInRaw(0)
	client.sendCommand(commandPrepare, "large types")
	client.requireError(sqlerror.CapacityExceeded)
}

func TestStalledPacketReleasesItsMemory(t *testing.T) {
	budget := memorybudget.New(1 << 30)
	server := startTestServer(t, Config{Memory: budget, ReadTimeout: 10 * time.Millisecond})
	client := server.logInRaw(0)
	_, err := client.socket.Write([]byte{0, 0, 0x80, 0}) // The header of 8 MiB.
	requireNoError(t, err)
	client.requireClosed()
	requireEqual(t, budget.GetReservedBytes(), 0)
}

// probeSocket calls onRead with the number of bytes that it has delivered, before each read.
type probeSocket struct {
	net.Conn
	input  *bytes.Reader
	onRead func(deliveredBytes int)
}

func (s probeSocket) Read(buffer []byte) (int, error) {
	s.onRead(int(s.input.Size()) - s.input.Len())
	return s.input.Read(buffer[:min(len(buffer), 5000)])
}

func TestPacketIsChargedAsItArrives(t *testing.T) {
	const packetBytes = 8 << 20
	for _, budgetBytes := range []int64{4 * packetBytes, packetBytes} {
		budget, isCovered := memorybudget.New(budgetBytes), budgetBytes > 2*packetBytes
		input := slices.Concat([]byte{0, 0, 0x80, 0, 'a'}, make([]byte, packetBytes-1), []byte{1, 0, 0, 1, 'b'})
		stream := &packetStream{memory: budget.NewAccount(), maxPacketBytes: packetBytes, getKeptLength: func([]byte) int { return 1 }}
		stream.socket = probeSocket{input: bytes.NewReader(input), onRead: func(deliveredBytes int) {
			limit := 4 * deliveredBytes
			if !isCovered && deliveredBytes > packetBytes/2 {
				limit = 0
			}
			if reservedBytes := budget.GetReservedBytes(); reservedBytes > int64(limit) {
				t.Fatalf("%d bytes are reserved after %d have arrived", reservedBytes, deliveredBytes)
			}
		}}
		packet, err := stream.readPacket()
		requireEqual(t, sqlerror.HasCode(err, sqlerror.CapacityExceeded), !isCovered)
		requireEqual(t, len(packet) == packetBytes, isCovered)
		requireEqual(t, packet[0], 'a')
		packet, err = stream.readPacket()
		requireNoError(t, err)
		requireEqual(t, string(packet), "b")
	}
}
