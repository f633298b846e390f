package wire

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// ModuleItem is the Item of a job's WASI module. No group has so high a number.
const ModuleItem = 1<<32 - 1

// A Piece is the next part of a record or module. Large ones travel in many, so that other frames can pass between.
type Piece struct {
	// Shard is that of a record's grant.
	Shard ident.Shard
	Job   ident.Job
	// Item is a group's number, or ModuleItem.
	Item uint32
	// Size is the length of the whole item, or zero if the placer could not get it. Data lies at Offset in it.
	Size, Offset uint32
	Data         []byte
	// Refused, with no Size, tells that the blob store refuses, lacks or has damaged the job's input, and that the placer is telling the ledgers so.
	Refused bool
}

// Append implements Message.
func (p *Piece) Append(dst []byte) []byte {
	dst, start := begin(dst, KindPiece)
	dst = codec.AppendUint(append(codec.AppendUint(dst, p.Shard), p.Job[:]...), p.Item)
	dst = codec.AppendUint(codec.AppendUint(dst, p.Size), p.Offset)
	if p.Size == 0 {
		dst = codec.AppendBool(dst, p.Refused)
	}
	return finish(append(dst, p.Data...), start)
}

// Decode reads a frame's body.
func (p *Piece) Decode(body []byte) error {
	r := codec.NewReader(body)
	p.Shard = readShard(&r)
	r.Fill(p.Job[:])
	p.Item, p.Size = codec.Uint[uint32](&r), readAtMost[uint32](&r, MaxInput)
	p.Offset = readAtMost(&r, p.Size)
	p.Refused, p.Data = p.Size == 0 && r.Bool(), r.Rest()
	if len(p.Data) > int(p.Size-p.Offset) {
		r.Fail()
	}
	return r.Done()
}

// FirstCredit is the Credit with which every connection starts.
const FirstCredit = 32 << 10

// A Credit bounds the Data of all the Pieces that a placer sends on a connection.
type Credit struct{ Bytes uint64 }

// Append implements Message.
func (c *Credit) Append(dst []byte) []byte {
	dst, start := begin(dst, KindCredit)
	return finish(codec.AppendUint(dst, c.Bytes), start)
}

// Decode reads a frame's body.
func (c *Credit) Decode(body []byte) error {
	r := codec.NewReader(body)
	c.Bytes = readAtMost[uint64](&r, 1<<62)
	return exchange.Finish(&r)
}

// An Unwanted asks for no more of a record whose task the machine no longer holds, or with ModuleItem of a module that no task waits for.
type Unwanted struct {
	Job   ident.Job
	Group uint32
	// Received counts the connection's input so far, as a Credit does. A transfer that began after that is for a later deal, and goes on.
	Received uint64
}

// Append implements Message.
func (u *Unwanted) Append(dst []byte) []byte {
	dst, start := begin(dst, KindUnwanted)
	return finish(codec.AppendUint(codec.AppendUint(append(dst, u.Job[:]...), u.Group), u.Received), start)
}

// Decode reads a frame's body.
func (u *Unwanted) Decode(body []byte) error {
	r := codec.NewReader(body)
	r.Fill(u.Job[:])
	u.Group, u.Received = codec.Uint[uint32](&r), readAtMost[uint64](&r, 1<<62)
	return exchange.Finish(&r)
}

// A Fetch follows a shard's list of what the machine holds, and asks for records among those that its verdict named. They come in Pieces.
type Fetch struct {
	Shard   ident.Shard
	Records []Rest
}

// A Rest is a group's record from an offset on.
type Rest struct {
	Job           ident.Job
	Group, Offset uint32
}

// Append implements Message.
func (f *Fetch) Append(dst []byte) []byte {
	dst, start := begin(dst, KindFetch)
	dst = codec.AppendLen(codec.AppendUint(dst, f.Shard), len(f.Records))
	for _, rest := range f.Records {
		dst = codec.AppendUint(codec.AppendUint(append(dst, rest.Job[:]...), rest.Group), rest.Offset)
	}
	return finish(dst, start)
}

// Decode reads a frame's body.
func (f *Fetch) Decode(body []byte) error {
	r := codec.NewReader(body)
	f.Shard = readShard(&r)
	f.Records = make([]Rest, r.Len(exchange.MaxHeld))
	for i := range f.Records {
		rest := &f.Records[i]
		r.Fill(rest.Job[:])
		rest.Group, rest.Offset = codec.Uint[uint32](&r), readAtMost[uint32](&r, MaxInput)
	}
	return exchange.Finish(&r)
}

// A WantModule asks for a job's WASI module from an offset on. It comes in Pieces.
type WantModule struct {
	Job    ident.Job
	Module ident.Hash
	Offset uint32
}

// Append implements Message.
func (w *WantModule) Append(dst []byte) []byte {
	dst, start := begin(dst, KindWantModule)
	return finish(codec.AppendUint(append(append(dst, w.Job[:]...), w.Module[:]...), w.Offset), start)
}

// Decode reads a frame's body.
func (w *WantModule) Decode(body []byte) error {
	r := codec.NewReader(body)
	r.Fill(w.Job[:])
	r.Fill(w.Module[:])
	w.Offset = readAtMost[uint32](&r, MaxInput)
	return exchange.Finish(&r)
}

// Continue appends the part of the piece that continues an item. The rest is from a transfer that the machine has outrun or restarted.
func (p *Piece) Continue(item []byte) []byte {
	if known := len(item) - int(p.Offset); known >= 0 && known < len(p.Data) {
		return append(item, p.Data[known:]...)
	}
	return item
}
