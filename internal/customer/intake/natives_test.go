package intake

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	"capline/internal/base/must"
)

func TestNoEncodingMakesTextOfPackedBytes(t *testing.T) {
	windows := Options{Encoding: "windows-1252"}
	for _, codec := range []compress.Codec{&parquet.Gzip, &parquet.Zstd, &parquet.Brotli} {
		packed := string(must.Get(codec.Encode(nil, []byte(fmt.Sprint(sentence, rand.New(rand.NewPCG(1, 2)).Perm(300))))))
		expectError(t, write(t, ".", files{"a.txt": packed}), windows, "a.txt")
		expectError(t, write(t, "load", files{"load": "id,textpath\n1,a.txt\n", "a.txt": packed}), windows, "a.txt")
	}
	fromAPDF := strings.Repeat("caf\xe9 \x01\x02\x03\x1c", 9)
	expectGroups(t, scan(t, write(t, ".", files{"a.txt": fromAPDF}), windows), "a.txt="+strings.ReplaceAll(fromAPDF, "\xe9", "é"))
}

func TestALoadFileThatLostItsQuotesIsRefused(t *testing.T) {
	const dat = "þidþ\x14þtextþ\r\nþA1þ\x14þaþ\r\n"
	expectReadings(t, map[string]reading{
		"to U+FFFD":        {files: load(strings.ReplaceAll(dat, "þ", "\ufffd")), refusal: "as it was exported"},
		"to question mark": {files: load(strings.ReplaceAll(dat, "þ", "?")), refusal: "as it was exported"},
		"an unknown quote": {files: load(strings.ReplaceAll(dat, "þ", "§")), refusal: `--quote "§"`},
		"once it is named": {files: load(strings.ReplaceAll(dat, "þ", "§")), options: Options{Quote: "§"}, want: "A1=a"},
	})
}
