package intake

import (
	"bytes"
	"compress/flate"
	"fmt"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
	"capline/internal/lab/knownbugs"
)

func TestKnownAVeryShortPackedFilePassesAsText(t *testing.T) {
	text := []byte("See you at noon, at noon, at noon.")
	var deflated bytes.Buffer
	w := must.Get(flate.NewWriter(&deflated, flate.BestCompression))
	must.Get(w.Write(text))
	must.Get(0, w.Close())
	for name, packed := range map[string][]byte{"deflate": deflated.Bytes(), "Brotli": must.Get(parquet.Brotli.Encode(nil, text))} {
		t.Run(name, func(t *testing.T) {
			in, err := Scan(t.Context(), write(t, ".", files{"a.txt": string(packed)}), Options{Encoding: "windows-1252"})
			read := fmt.Sprint(err)
			if err == nil {
				defer func() { _ = in.Close() }()
				read = fmt.Sprintf("it is read as %q", groupsOf(t, in)[0][0].Bytes)
			}
			knownbugs.Expect(t, "short-packed-file-passes-as-text", err == nil, read)
		})
	}
}

func TestKnownARowLosesAMarkThatItBeginsWith(t *testing.T) {
	for _, mark := range "\ufeff\x1a" {
		t.Run(fmt.Sprintf("%U", mark), func(t *testing.T) {
			found := readAs(t, "text,id\none,A1\n"+string(mark)+"two,A2\n")
			lost := slices.ContainsFunc(slices.Concat(found...), func(d Document) bool { return string(d.Bytes) == "two" })
			knownbugs.Expect(t, "row-loses-a-leading-mark", lost, fmt.Sprintf("it is read as %q", found))
		})
	}
}
