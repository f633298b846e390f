package wire

import (
	"capline/internal/base/codec"
	"capline/internal/proto/exchange"
	"capline/internal/proto/ident"
)

// The frames between placers. The one that dialled sends Borrows, and the other answers each with one Loan, in any order.
const (
	KindBorrow Kind = iota + 64
	KindLoan
)

// A Borrow asks for some records of a job. With no groups it only checks that the other placer answers.
type Borrow struct {
	ID       uint64
	Job      ident.Job
	Manifest ident.Hash
	Groups   []uint32
}

// Append implements Message.
func (b *Borrow) Append(dst []byte) []byte {
	dst, start := begin(dst, KindBorrow)
	dst = append(append(codec.AppendUint(dst, b.ID), b.Job[:]...), b.Manifest[:]...)
	return finish(codec.AppendList(dst, b.Groups), start)
}

// Decode reads a frame's body.
func (b *Borrow) Decode(body []byte) error {
	r := codec.NewReader(body)
	*b = Borrow{ID: codec.Uint[uint64](&r)}
	r.Fill(b.Job[:])
	r.Fill(b.Manifest[:])
	b.Groups = codec.List(&r, b.Groups, exchange.MaxHeld)
	return r.Done()
}

// A Loan answers a Borrow.
type Loan struct {
	ID uint64
	// Records is what supply.Lend appends.
	Records []byte
}

// Append implements Message.
func (l *Loan) Append(dst []byte) []byte {
	dst, start := begin(dst, KindLoan)
	return finish(append(codec.AppendUint(dst, l.ID), l.Records...), start)
}

// Decode reads a frame's body.
func (l *Loan) Decode(body []byte) error {
	r := codec.NewReader(body)
	*l = Loan{ID: codec.Uint[uint64](&r), Records: r.Rest()}
	return r.Done()
}
