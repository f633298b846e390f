package deposit

import (
	"bufio"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"iter"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/codec"
	"capline/internal/base/inorder"
	"capline/internal/customer/jobdir"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/spec"
)

// An entry is a stream of files, each after its name, version and size. The stream is cut into pieces, and its end goes in
// the head, which counts those. So a small entry is one call, and none can be cut short. Each piece is bound to its job and its place.

const (
	entryVersion = 1
	pieceBytes   = 1 << 20
	// Bodies are sent beside a list or packs, which fill the link already.
	putsAtOnce, getsAtOnce = 4, 8
	maxNameBytes           = 255
)

type head struct {
	// isWhole tells that the entry has all of a folder, and so stands in for any damaged one before it.
	isWhole bool
	body    ident.Hash
	pieces  uint32
	tail    []byte
	// damage is set in place of the rest if the head cannot be read.
	damage error
}

// encode pads it as a group is, so that its length tells little of the IDs'.
func (h head) encode() []byte {
	data := codec.AppendUint(append(codec.AppendBool([]byte{entryVersion}, h.isWhole), h.body[:]...), h.pieces)
	data = codec.AppendBytes(data, h.tail)
	return append(data, make([]byte, min(spec.Rounded(len(data)), max(len(data), pieceBytes))-len(data))...)
}

func decodeHead(data []byte) (h head, _ error) {
	if len(data) > 0 && data[0] != entryVersion {
		return h, api.Errorf(api.Invalid, "the job's deposit is in format version %d, and this capline reads version %d: upgrade it", data[0], entryVersion)
	}
	r := codec.NewReader(data[min(1, len(data)):])
	h.isWhole = r.Bool()
	r.Fill(h.body[:])
	h.pieces, h.tail = codec.Uint[uint32](&r), r.Bytes(pieceBytes)
	return h, r.Err()
}

// A shelf seals and opens the pieces of one job's deposit.
type shelf struct {
	caller *api.Caller
	ref    api.DepositRef
	aead   cipher.AEAD
}

func (s shelf) place(body ident.Hash, number uint32) []byte {
	return fmt.Appendf(nil, "%s %s %d", s.ref.Job, body, number)
}

func (s shelf) put(ctx context.Context, body ident.Hash, number uint32, data []byte) (wasFree bool, _ error) {
	sealed := s.aead.Seal(nil, nil, data, s.place(body, number))
	return api.PutDepositPiece.Call(ctx, s.caller, api.DepositPiece{DepositRef: s.ref, Body: body, Number: number, Sealed: sealed})
}

func (s shelf) get(ctx context.Context, body ident.Hash, number uint32) ([]byte, error) {
	sealed, err := api.GetDepositPiece.Call(ctx, s.caller, api.DepositPiece{DepositRef: s.ref, Body: body, Number: number})
	if err != nil {
		return nil, err
	}
	data, err := s.aead.Open(nil, nil, sealed.Bytes, s.place(body, number))
	if err != nil {
		return nil, api.Errorf(api.Damaged, "a piece of it is damaged, or is another's")
	}
	return data, nil
}

// An entryWriter sends each piece as it fills.
type entryWriter struct {
	shelf
	head
	ctx     context.Context
	sending *errgroup.Group
}

func (s shelf) newEntry(ctx context.Context) *entryWriter {
	w := &entryWriter{shelf: s, head: head{body: ident.Hash(api.NewSecret())}}
	w.sending, w.ctx = errgroup.WithContext(ctx)
	w.sending.SetLimit(putsAtOnce)
	return w
}

func (w *entryWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(w.tail) == pieceBytes {
			piece, number := w.tail, w.pieces
			w.sending.Go(func() error {
				_, err := w.put(w.ctx, w.body, number, piece) // Only this very call can have taken the place.
				return err
			})
			w.tail, w.pieces = make([]byte, 0, pieceBytes), w.pieces+1
		}
		n := min(len(rest), pieceBytes-len(w.tail))
		w.tail, rest = append(w.tail, rest[:n]...), rest[n:]
	}
	return len(p), context.Cause(w.ctx)
}

func (w *entryWriter) add(name string, v jobdir.Version, size int64, content io.Reader) error {
	if _, err := w.Write(codec.AppendUint(append(codec.AppendBytes(nil, []byte(name)), v[:]...), uint64(size))); err != nil {
		return err
	}
	_, err := io.CopyN(w, content, size)
	return err
}

// heads yields those of some entries.
func (s shelf) heads(ctx context.Context, from, to uint32) iter.Seq2[head, error] {
	return inorder.Numbered(ctx, int(to-from), getsAtOnce, func(ctx context.Context, i int) (head, error) {
		data, err := s.get(ctx, ident.Hash{}, from+uint32(i))
		if api.CodeOf(err) == api.Damaged {
			return head{damage: err}, nil
		} else if err != nil {
			return head{}, err
		}
		return decodeHead(data)
	})
}

// readEntry shows take each of an entry's files. No byte reaches it before its piece has been checked.
func (s shelf) readEntry(ctx context.Context, h head, take func(name string, v jobdir.Version, content io.Reader) error) error {
	next, stop := iter.Pull2(inorder.Numbered(ctx, int(h.pieces)+1, getsAtOnce, func(ctx context.Context, i int) ([]byte, error) {
		if i == int(h.pieces) {
			return h.tail, nil
		}
		return s.get(ctx, h.body, uint32(i))
	}))
	defer stop()
	stream := bufio.NewReader(&pieceReader{next: next})
	for {
		start, err := stream.Peek(2*maxNameBytes + len(jobdir.Version{}))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		} else if len(start) == 0 {
			return nil
		}
		var v jobdir.Version
		r := codec.NewReader(start)
		name := string(r.Bytes(maxNameBytes))
		r.Fill(v[:])
		content := io.LimitReader(stream, int64(codec.Uint[uint64](&r)))
		if r.Err() != nil {
			return r.Err()
		}
		_, _ = stream.Discard(len(start) - len(r.Rest())) // They are in the buffer.
		if err := take(name, v, content); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return err
		}
	}
}

type pieceReader struct {
	next  func() ([]byte, error, bool)
	piece []byte
	err   error
}

func (r *pieceReader) Read(p []byte) (int, error) {
	for len(r.piece) == 0 && r.err == nil {
		var more bool
		r.piece, r.err, more = r.next()
		if !more {
			r.err = io.EOF
		}
	}
	if len(r.piece) == 0 {
		return 0, r.err
	}
	n := copy(p, r.piece)
	r.piece = r.piece[n:]
	return n, nil
}
