package placer

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/wire"
)

// pieceSize bounds a transfer's share of its socket's backlog, and how long it keeps other frames waiting.
const pieceSize = 256 << 10

// A parcel sends items at the machine's pace: large ones in pieces, and small ones together in one write.
type parcel struct {
	session *session
	shard   ident.Shard
	frames  *buffer
}

func (s *session) newParcel(shard ident.Shard) parcel { return parcel{s, shard, newBuffer()} }

// add reports whether the connection still works. Empty data tells the machine that the item is missing.
func (p parcel) add(item uint32, data []byte) bool {
	counters := &p.session.placer.counters
	if len(data) == 0 {
		if p.session.ctx.Err() != nil {
			return false // the machine's leaving ended the read, and the store is not at fault
		}
		counters.missing.Add(1)
	}
	for rest := data; ; {
		piece := wire.Piece{Shard: p.shard, Item: item, Size: uint32(len(data)), Data: rest[:min(len(rest), pieceSize)]}
		p.frames.bytes, rest = piece.Append(p.frames.bytes), rest[len(piece.Data):]
		counters.inputBytes.Add(uint64(len(piece.Data)))
		if len(p.frames.bytes) >= inlineRecords && !p.send() {
			return false
		}
		if len(rest) == 0 {
			return true
		}
	}
}

// send writes what has been added, and waits until the kernel has taken it.
func (p parcel) send() bool {
	if len(p.frames.bytes) == 0 {
		return true
	}
	sent := p.session.send(p.frames.bytes)
	p.frames.bytes = p.frames.bytes[:0]
	p.session.socket.flush()
	return sent
}

func (s *session) sendItem(shard ident.Shard, item uint32, data []byte) bool {
	out := s.newParcel(shard)
	defer out.frames.release()
	return out.add(item, data) && out.send()
}
