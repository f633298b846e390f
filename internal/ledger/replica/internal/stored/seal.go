package stored

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/tink-crypto/tink-go/v2/streamingaead/subtle"

	"capline/internal/base/must"
)

// A sealed piece is its format, its key's generation, and then a stream that is bound to those and to its place.
const (
	pieceFormat = 1
	sealChunk   = 256 << 10
	// chunkSlack is more than the cipher's header and tag, which share the first chunk.
	chunkSlack = 128
)

// ErrDamaged reports a piece that the store has lost, or gives back changed.
var ErrDamaged = errors.New("it is missing or damaged")

type pieceHeader struct {
	Format        byte
	KeyGeneration uint32
}

var errUntrustedKey = errors.New("it is not under the present secret")

// cipher is for a stream of at most size bytes. It takes a chunk's memory, and a stream that fits in one has the same bytes whatever its size.
func cipher(logKey [32]byte, size int64) *subtle.AESGCMHKDF {
	key := must.Get(hkdf.Expand(sha256.New, logKey[:], "stored log", 32))
	return must.Get(subtle.NewAESGCMHKDF(key, "SHA256", len(key), int(min(size+chunkSlack, sealChunk)), 0))
}

// A sealer seals its source as it is read, so that a snapshot of any size takes a chunk's memory.
type sealer struct {
	source io.Reader
	cipher io.WriteCloser
	sealed bytes.Buffer
	chunk  []byte
	err    error
}

func (l Log) seal(source io.Reader, size int64, place string) io.Reader {
	s := &sealer{source: source, chunk: make([]byte, min(size+1, sealChunk))}
	header := must.Get(binary.Append(nil, binary.BigEndian, pieceHeader{pieceFormat, l.generation()}))
	s.sealed.Write(header)
	s.cipher = must.Get(cipher(l.Key, size).NewEncryptingWriter(&s.sealed, append(header, place...)))
	return s
}

func (s *sealer) Read(p []byte) (int, error) {
	for s.sealed.Len() == 0 {
		if s.err != nil {
			return 0, s.err
		}
		var n int
		n, s.err = s.source.Read(s.chunk)
		must.Get(s.cipher.Write(s.chunk[:n]))
		if errors.Is(s.err, io.EOF) {
			must.Get(0, s.cipher.Close())
		}
	}
	return s.sealed.Read(p)
}

func (l Log) sealBytes(plain []byte, place string) []byte {
	sealed := bytes.NewBuffer(make([]byte, 0, len(plain)+len(plain)/1024+2*bytes.MinRead))
	must.Get(sealed.ReadFrom(l.seal(bytes.NewReader(plain), int64(len(plain)), place)))
	return sealed.Bytes()
}

// An opener yields only bytes that it has authenticated. Its errors are ErrDamaged, unless the source itself failed.
type opener struct {
	source watchedReader
	plain  io.Reader
	// generation is that of its key.
	generation uint32
}

func (l Log) open(sealed io.Reader, size int64, place string) (*opener, error) {
	o := &opener{source: watchedReader{Reader: sealed}}
	var header pieceHeader
	if err := binary.Read(&o.source, binary.BigEndian, &header); err != nil {
		return nil, o.blame(err)
	}
	key, trusted := l.keyOf(header.KeyGeneration)
	o.generation = header.KeyGeneration
	if !trusted {
		return nil, o.blame(errUntrustedKey)
	}
	var err error
	bound := append(must.Get(binary.Append(nil, binary.BigEndian, header)), place...)
	o.plain, err = cipher(key, size).NewDecryptingReader(&o.source, bound)
	if err != nil {
		return nil, o.blame(err)
	}
	return o, nil
}

func (o *opener) Read(p []byte) (int, error) {
	n, err := o.plain.Read(p)
	if err == nil || err == io.EOF && o.source.failure == nil { //nolint:errorlint // only a bare io.EOF is a clean end
		return n, err
	}
	return n, o.blame(err)
}

func (o *opener) blame(err error) error {
	if o.source.failure != nil {
		return o.source.failure
	}
	return fmt.Errorf("%w (%s)", ErrDamaged, err.Error()) // Unwrapped, since it may be an io.EOF.
}

// A watchedReader remembers why its source failed, since the cipher takes a broken connection for the end.
type watchedReader struct {
	io.Reader
	failure error
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	if err != nil && err != io.EOF { //nolint:errorlint // only a bare io.EOF is a clean end
		w.failure = fmt.Errorf("reading from the store: %s", err.Error()) // Unwrapped, so that nobody takes it for damage.
	}
	return n, err
}
