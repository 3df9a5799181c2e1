package simnet

import (
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// windowBytes is the amount of unread data at which a writer blocks.
const windowBytes = 1 << 20

// pipe is one direction of a connection. It has one reader and one writer.
type pipe struct {
	link
	network            *Network
	readable, writable chan struct{}

	packets []packet // By arrival time.
	// partial is the rest of a packet that the reader has begun.
	partial []byte
	// lastArrivalTime is that of the last packet that was sent in order.
	lastArrivalTime                time.Time
	isReaderClosed, isWriterClosed bool
}

// packet is the handshake or a frame, or the end of the stream if data is nil.
type packet struct {
	arrivalTime time.Time
	data        []byte
}

func newPipe(network *Network, l link) *pipe {
	return &pipe{link: l, network: network, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (p *pipe) waitForSpace() error {
	for ; ; <-p.writable {
		p.network.mu.Lock()
		isClosed, unreadBytes := p.isWriterClosed, 0
		for _, packet := range p.packets {
			unreadBytes += len(packet.data)
		}
		p.network.mu.Unlock()
		if isClosed {
			return net.ErrClosed
		}
		if unreadBytes < windowBytes {
			return nil
		}
	}
}

// send applies the network's conditions to a frame, or to the handshake if kind is 0.
func (p *pipe) send(data []byte, kind transport.Kind) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	p.network.traceLocked(p.link, data)
	conditions := p.network.conditions
	if kind == transport.KindOneWay && rand.Float64() < conditions.LossRate {
		return
	}
	arrivalTime := p.drawArrivalTimeLocked()
	if (kind == transport.KindOneWay || kind == transport.KindResponse) && rand.Float64() < conditions.DuplicateRate {
		p.insertLocked(arrivalTime.Add(rand.N(conditions.ReorderDelay+1)), data)
	}
	if kind != 0 && rand.Float64() < conditions.ReorderRate {
		arrivalTime = arrivalTime.Add(rand.N(conditions.ReorderDelay + 1))
	}
	p.insertLocked(arrivalTime, data)
}

func (p *pipe) drawArrivalTimeLocked() time.Time {
	if arrivalTime := time.Now().Add(p.network.drawDelayLocked()); arrivalTime.After(p.lastArrivalTime) {
		p.lastArrivalTime = arrivalTime
	}
	return p.lastArrivalTime
}

func (p *pipe) insertLocked(arrivalTime time.Time, data []byte) {
	if p.isReaderClosed || p.isWriterClosed {
		return
	}
	index := len(p.packets)
	for index > 0 && p.packets[index-1].arrivalTime.After(arrivalTime) {
		index--
	}
	p.packets = slices.Insert(p.packets, index, packet{arrivalTime: arrivalTime, data: data})
	if index == 0 {
		signal(p.readable)
	}
}

func (p *pipe) closeWriterLocked() {
	p.insertLocked(p.drawArrivalTimeLocked(), nil)
	p.isWriterClosed = true
	signal(p.writable)
}

func (p *pipe) closeReaderLocked() {
	p.isReaderClosed, p.packets = true, nil
	signal(p.readable)
	signal(p.writable)
}

func (p *pipe) read(buffer []byte) (int, error) {
	for {
		byteCount, delay, err := p.tryRead(buffer)
		if byteCount > 0 || err != nil {
			return byteCount, err
		}
		var arrived <-chan time.Time
		if delay > 0 {
			arrived = time.After(delay)
		}
		select {
		case <-arrived:
		case <-p.readable:
		}
	}
}

// tryRead copies the bytes that have arrived. delay is the time until the next
// packet arrives, or 0 if that is unknown.
func (p *pipe) tryRead(buffer []byte) (byteCount int, delay time.Duration, err error) {
	p.network.mu.Lock()
	defer p.network.mu.Unlock()
	if p.isReaderClosed {
		return 0, 0, net.ErrClosed
	}
	for {
		copiedBytes := copy(buffer[byteCount:], p.partial)
		byteCount, p.partial = byteCount+copiedBytes, p.partial[copiedBytes:]
		if byteCount == len(buffer) || len(p.packets) == 0 || p.network.cutCounts[p.link] > 0 {
			return byteCount, 0, nil
		}
		if delay := time.Until(p.packets[0].arrivalTime); delay > 0 {
			return byteCount, delay, nil
		}
		if p.packets[0].data == nil {
			if byteCount == 0 {
				err = io.EOF
			}
			return byteCount, 0, err
		}
		p.partial, p.packets = p.packets[0].data, p.packets[1:]
		signal(p.writable)
	}
}
