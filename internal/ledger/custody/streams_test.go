package custody

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// Earlier releases gave every stream the cipher with whole segments.
func TestAStreamOfAnyLengthIsAsWithWholeSegments(t *testing.T) {
	v := NewVault(Secret{1}, ident.Hash{1})
	whole, label := archiveCipher(v.Derive(archivesPurpose), archiveSegment), "label"
	sealers := []func(io.Writer) io.WriteCloser{
		func(w io.Writer) io.WriteCloser { return v.SealArchive(w, label) },
		func(w io.Writer) io.WriteCloser { return must.Get(whole.NewEncryptingWriter(w, []byte(label))) },
	}
	read := func(plain io.Reader, err error) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		return io.ReadAll(plain)
	}
	const overhead = 56
	text := make([]byte, 2*archiveSegment+2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text)
	for _, edge := range []int{1, 5000, shortStream - overhead, shortStream, archiveSegment - overhead, 2 * archiveSegment} {
		for size := edge - 1; size <= edge+1; size++ {
			for n, seal := range sealers {
				var out bytes.Buffer
				w := seal(&out)
				for piece := range slices.Chunk(text[:size], 70_000) {
					must.Get(w.Write(piece))
				}
				if err := w.Close(); err != nil {
					t.Fatal(err)
				}
				sealed := out.Bytes()
				if got, err := read(v.OpenArchive(bytes.NewReader(sealed), label)); err != nil || !bytes.Equal(got, text[:size]) {
					t.Errorf("%d bytes of sealer %d do not open: %v", size, n, err)
				}
				if got, err := read(whole.NewDecryptingReader(bytes.NewReader(sealed), []byte(label))); err != nil || !bytes.Equal(got, text[:size]) {
					t.Errorf("%d bytes of sealer %d do not open with whole segments: %v", size, n, err)
				}
				for _, cut := range []int{0, len(sealed) - 1, shortStream - 1, shortStream, archiveSegment} {
					if _, err := read(v.OpenArchive(bytes.NewReader(sealed[:min(cut, len(sealed)-1)]), label)); err == nil {
						t.Errorf("%d bytes open though cut at %d", size, cut)
					}
				}
			}
		}
	}
}

func BenchmarkASmallArchive(b *testing.B) {
	v, text := NewVault(Secret{1}, ident.Hash{1}), make([]byte, 120_000)
	var sealed bytes.Buffer
	b.ReportAllocs()
	for b.Loop() {
		w := v.SealArchive(&sealed, "label")
		must.Get(w.Write(text))
		if err := w.Close(); err != nil {
			b.Fatal(err)
		}
		must.Get(io.Copy(io.Discard, must.Get(v.OpenArchive(&sealed, "label"))))
	}
}
