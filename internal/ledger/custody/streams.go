package custody

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/tink-crypto/tink-go/v2/streamingaead/subtle"

	"capline/internal/base/must"
)

// A stream is sealed in segments of archiveSegment, and the cipher takes a buffer of that size for each stream.
// One that fits in a single segment has the same bytes whatever that size is, so a short one gets a cipher of its own size.
const (
	archiveSegment = 1 << 20
	shortStream    = archiveSegment / 2
	// segmentSlack is more than the header and the tag, which share the first segment.
	segmentSlack = 128
)

const archivesPurpose = "archives"

func archiveCipher(key [32]byte, segment int) *subtle.AESGCMHKDF {
	return must.Get(subtle.NewAESGCMHKDF(key[:], "SHA256", len(key), segment, 0))
}

// SealArchive encrypts a stream, bound to its label. The stream is whole only once the writer is closed.
func (v *Vault) SealArchive(w io.Writer, label string) io.WriteCloser {
	return &sealer{start: func(segment int) (io.WriteCloser, error) {
		return archiveCipher(v.Derive(archivesPurpose), segment).NewEncryptingWriter(w, []byte(label))
	}}
}

// A sealer holds a stream back until it has ended, or is not short.
type sealer struct {
	start  func(segment int) (io.WriteCloser, error)
	held   []byte
	cipher io.WriteCloser
	err    error
}

func (s *sealer) Write(p []byte) (int, error) {
	if s.start != nil && len(s.held)+len(p) <= shortStream {
		s.held = append(s.held, p...)
		return len(p), nil
	}
	if err := s.begin(archiveSegment); err != nil {
		return 0, err
	}
	return s.cipher.Write(p)
}

func (s *sealer) Close() error {
	if err := s.begin(len(s.held) + segmentSlack); err != nil {
		return err
	}
	return s.cipher.Close()
}

// begin acts only the first time.
func (s *sealer) begin(segment int) error {
	if s.start != nil {
		s.cipher, s.err = s.start(segment)
		if s.err == nil {
			_, s.err = s.cipher.Write(s.held)
		}
		s.start, s.held = nil, nil
	}
	return s.err
}

// heads are buffers for the start of a sealed stream.
var heads = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// OpenArchive reverses SealArchive. Reading fails if the stream was changed or cut short.
func (v *Vault) OpenArchive(r io.Reader, label string) (io.Reader, error) {
	start := heads.Get().(*bytes.Buffer)
	n, err := start.ReadFrom(io.LimitReader(r, shortStream))
	if err != nil {
		return nil, err
	}
	segment, sealed := int(n)+segmentSlack, io.Reader(&head{start})
	if n == shortStream {
		segment, sealed = archiveSegment, io.MultiReader(sealed, r)
	}
	key := v.Derive(archivesPurpose)
	if len(v.earlier) > 0 {
		// The cipher looks one byte past a segment, to see whether that is the last.
		if _, err := start.ReadFrom(io.LimitReader(r, int64(segment)+1-n)); err != nil {
			return nil, err
		}
		key = v.keyThatOpens(start.Bytes(), segment, label)
	}
	return archiveCipher(key, segment).NewDecryptingReader(sealed, []byte(label))
}

// keyThatOpens tries a stream's first segment, since a stream does not name its secret. One that is damaged gets the present key.
func (v *Vault) keyThatOpens(start []byte, segment int, label string) [32]byte {
	keys := v.deriveAll(archivesPurpose)
	for _, key := range keys {
		plain, err := archiveCipher(key, segment).NewDecryptingReader(bytes.NewReader(start), []byte(label))
		if err == nil {
			_, err = plain.Read(make([]byte, 1))
		}
		if err == nil || errors.Is(err, io.EOF) {
			return key
		}
	}
	return keys[0]
}

// A head gives its buffer back once that is read.
type head struct{ buffer *bytes.Buffer }

func (h *head) Read(p []byte) (int, error) {
	if h.buffer == nil {
		return 0, io.EOF
	}
	n, err := h.buffer.Read(p)
	if errors.Is(err, io.EOF) {
		heads.Put(h.buffer)
		h.buffer = nil
	}
	return n, err
}
