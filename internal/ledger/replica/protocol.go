package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/wire"
)

// A connection carries data one way. The dialer sends a greeting and then
// messages, each after its length. The other side sends only a byte now and then
// to show that it is there, or one byte to confirm a snapshot.
const (
	protocolMagic   = "CAPLRAFT"
	protocolVersion = 6
	greetingSize    = len(protocolMagic) + 2 + 2*4
	maxMessageSize  = 2 * MaxCommand

	pulseEvery = 500 * time.Millisecond
	// silenceLimit ends a connection that TCP would go on retrying ever more slowly,
	// so that a healed partition is noticed promptly.
	silenceLimit = 3 * time.Second
	// snapshotStallLimit allows for the receiver's fsyncs.
	snapshotStallLimit = 20 * time.Second
)

// channel is what a connection is for. Each has its own, so that heartbeats and
// acknowledgements never wait behind entries, nor entries behind a snapshot.
type channel byte

const (
	controlChannel channel = iota
	entriesChannel
	snapshotChannel
)

type greeting struct {
	channel    channel
	from, to   NodeID
	generation uint32
}

func (g greeting) encode() []byte {
	b := append([]byte(protocolMagic), protocolVersion, byte(g.channel))
	return must.Get(binary.Append(b, binary.LittleEndian, []uint32{uint32(g.from), uint32(g.to), g.generation}))
}

func readGreeting(r io.Reader, self NodeID) (greeting, error) {
	var b [greetingSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return greeting{}, err
	}
	magic, rest := string(b[:len(protocolMagic)]), b[len(protocolMagic):]
	g := greeting{channel(rest[1]), NodeID(binary.LittleEndian.Uint32(rest[2:])), NodeID(binary.LittleEndian.Uint32(rest[6:])), 0}
	switch {
	case magic != protocolMagic:
		return g, errors.New("the peer does not speak the replication protocol")
	case rest[0] != protocolVersion:
		return g, fmt.Errorf("the peer speaks replication version %d and this node %d: stop every ledger, and start them all on one release", rest[0], protocolVersion)
	case g.channel > snapshotChannel || g.from == 0:
		return g, wire.ErrMalformed
	case g.to != self:
		return g, fmt.Errorf("node %d expects node %d at this address, but this is node %d: check the members' addresses", g.from, g.to, self)
	}
	err := binary.Read(r, binary.LittleEndian, &g.generation) // Earlier versions' greetings end before it.
	return g, err
}

func appendMessage(b []byte, m *wire.Message) []byte {
	start := len(b)
	b = m.Append(append(b, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(b[start:], uint32(len(b)-start-4))
	return b
}

func readMessage(r io.Reader, g greeting) (*wire.Message, error) {
	var prefix [4]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(prefix[:])
	if size > maxMessageSize {
		return nil, fmt.Errorf("%w: a message of %d bytes", wire.ErrMalformed, size)
	}
	body := make([]byte, size) // the log keeps its entries without copying them
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	return wire.DecodeMessage(body, g.from, g.to)
}

// impatient fails a read or write of a snapshot that has stalled.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(snapshotStallLimit)) // fails only if the read will
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(snapshotStallLimit))
	return c.Conn.Write(p)
}

// Protocol is the version that a ledger must share with its peers.
const Protocol = protocolVersion
