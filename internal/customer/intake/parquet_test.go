package intake

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
	"capline/internal/customer/intake/parquetrows"
)

type parquetRow struct {
	ID   int64  `parquet:"id"`
	Text string `parquet:"text,optional"`
}

func parquetOf[Row any](rows []Row, options ...parquet.WriterOption) string {
	var file bytes.Buffer
	must.Get(0, parquet.Write(&file, rows, options...))
	return file.String()
}

var firstPart, secondPart = parquetOf([]parquetRow{{1, "one"}, {2, ""}}), parquetOf([]parquetRow{{3, "three"}})

func TestParquetIsTheSameInputAsAnyOtherFormat(t *testing.T) {
	whole := parquetOf([]parquetRow{{1, "one"}, {2, ""}, {3, "three"}}, parquet.MaxRowsPerRowGroup(2))
	results := parquetOf([]parquetRow{{1, "legal"}}, parquet.KeyValueMetadata(parquetrows.ResultsKey, "1"))
	want := scan(t, loadFile(t, "id,text\n1,one\n2,\n3,three\n"), Options{})
	for name, in := range map[string]*Input{
		"a file":             scan(t, loadFile(t, whole), Options{}),
		"standard input":     scan(t, StandardInput, Options{Stdin: strings.NewReader(whole)}),
		"parts with results": scan(t, write(t, ".", files{"a.parquet": firstPart, "b/c.parquet": secondPart, "_SUCCESS": "", "out.parquet": results}), Options{}),
		"Hive's parts":       scan(t, write(t, ".", files{"000000_0": firstPart, "000001_0": secondPart}), Options{}),
	} {
		if expectGroups(t, in, "1=one 2= 3=three"); in.Fingerprint != want.Fingerprint || in.IDType != AnyIntegerIDs || !strings.HasPrefix(in.Format(), "Parquet") {
			t.Errorf("%s is another input: %s, with IDs of type %d", name, in.Format(), in.IDType)
		}
	}
	for _, options := range []Options{{}, {WholeFiles: true}} {
		expectGroups(t, scan(t, write(t, ".", files{"a": "one", "out.parquet": results, "renamed": results}), options), "a=one")
	}
}

func TestParquetIsRefusedByItsCause(t *testing.T) {
	expectError(t, loadFile(t, firstPart[:len(firstPart)-9]), Options{}, "cut short")
	expectError(t, write(t, ".", files{"a.parquet": firstPart, "b.parquet": ""}), Options{}, "b.parquet", "cut short")
	expectError(t, write(t, ".", files{"a.parquet": firstPart, "b.parquet": firstPart}), Options{}, `b.parquet row 2: duplicate ID "2"`)
	expectError(t, write(t, ".", files{"a.parquet": firstPart, "_delta_log/0.json": "{}\n{}\n"}), Options{}, "deleted rows")
	expectError(t, loadFile(t, firstPart), Options{TextColumn: "body"}, `found no column "body"`)
	expectError(t, loadFile(t, parquetOf([]parquetRow{{1, "one"}, {2, "f\xfcr"}})), Options{}, `in row 2, "text" has bytes that are not UTF-8`)
}

// Only a page's values have a checksum, so a change to a header or to the footer may make another sound file.
func TestDamagedParquetCausesNoPanicAndChangesNoText(t *testing.T) {
	const text = "the contract and the invoice"
	random, sound := rand.New(rand.NewPCG(1, 2)), parquetOf([]parquetRow{{1, "a"}, {2, text}, {3, "z"}})
	for at := range len(sound) {
		file := []byte(sound)
		file[at] ^= 1 << random.IntN(8)
		opened, err := parquetrows.Open(bytes.NewReader(file), int64(len(file)), nil)
		if err == nil {
			_, err = opened.WriteLines(t.Context(), io.Discard, nil)
		}
		if start := strings.Index(sound, text); start < 0 || err == nil && at >= start && at < start+len(text) {
			t.Errorf("a change to byte %d was not noticed", at)
		}
	}
}

func TestIDsAreIntegersOnlyIfAllReadBack(t *testing.T) {
	for content, want := range map[string]IDType{
		"id,text\n-1,a\n2,b\n":                    Int64IDs,
		"id,text\n18446744073709551615,a\n2,b\n":  Uint64IDs,
		"id,text\n18446744073709551615,a\n-2,b\n": 0,
		"id,text\n1,a\n02,b\n":                    0,
		"id,text\n1,a\n+2,b\n":                    0,
		`{"id":1,"text":"a"}`:                     AnyIntegerIDs,
		`{"id":"1","text":"a"}`:                   0,
	} {
		if got := scan(t, loadFile(t, content), Options{}).IDType; got != want {
			t.Errorf("%q has IDs of type %d, not %d", content, got, want)
		}
	}
}

func TestStandardInput(t *testing.T) {
	path := loadFile(t, "id,text\n1,one\n")
	file := must.Get(os.Open(path))
	defer func() { _ = file.Close() }()
	expectError(t, StandardInput, Options{Stdin: file, Output: path}, "would overwrite it")
	expectError(t, StandardInput, Options{Stdin: strings.NewReader("")}, "standard input holds no documents")

	silent, end := io.Pipe()
	defer func() { _ = end.Close() }()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if _, err := Scan(ctx, StandardInput, Options{Stdin: silent}); !errors.Is(err, context.Canceled) {
		t.Errorf("an interrupt gave %v", err)
	}
}
