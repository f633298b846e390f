package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/format"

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
	type labelled struct {
		ID    int64   `parquet:"id"`
		Label string  `parquet:"label"`
		Score float64 `parquet:"score"`
	}
	results := parquetOf([]labelled{{1, "legal", 0.5}}, parquet.KeyValueMetadata(parquetrows.ResultsKey, "1"))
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

// Random values matter: a codec takes another path for a page that hardly shrinks.
func TestEveryCodecGivesBackValuesThatDoNotCompress(t *testing.T) {
	random, rows := rand.New(rand.NewPCG(3, 4)), make([]parquetRow, 3000)
	for i := range rows {
		rows[i] = parquetRow{random.Int64(), fmt.Sprintf("the invoice %x", random.Uint64())}
	}
	want := scan(t, loadFile(t, parquetOf(rows)), Options{})
	for _, codec := range []compress.Codec{&parquet.Snappy, &parquet.Gzip, &parquet.Brotli, &parquet.Zstd, &parquet.Lz4Raw} {
		if got := scan(t, loadFile(t, parquetOf(rows, parquet.Compression(codec))), Options{}); got.Fingerprint != want.Fingerprint {
			t.Errorf("%s gave other documents", codec)
		}
	}
}

func TestADamagedLZ4PageIsRefusedBeforeItIsDecoded(t *testing.T) {
	for version := 1; version <= 2; version++ {
		file := parquetOf([]parquetRow{{1, "<" + strings.Repeat("abcdefgh", 50)}}, parquet.Compression(&parquet.Lz4Raw), parquet.DataPageVersion(version))
		// The first repeat now lies before the page's start.
		damage := func(_ *format.PageHeader, body []byte) []byte {
			return bytes.Replace(body, []byte("h\x08\x00"), []byte("h\x08\x70"), 1)
		}
		expectError(t, loadFile(t, withLastPage(file, damage)), Options{}, "damaged", "lz4")
	}
}

func TestParquetValuesThatWouldComeBackChangedAreRefused(t *testing.T) {
	type row[ID, Parent any] struct {
		ID     ID      `parquet:"id"`
		Parent Parent  `parquet:"parent_id,optional"`
		Text   string  `parquet:"text"`
		Size   float64 `parquet:"size"`
	}
	const large = 1234567890123456789
	expectError(t, loadFile(t, parquetOf([]row[int64, float64]{{1, 0, "a", 0}, {2, 1, "b", 0}, {large, 0, "c", 0}, {4, large, "d", 0}})), Options{}, `row 4, "parent_id"`, "lost digits")
	expectError(t, loadFile(t, parquetOf([]row[float64, int64]{{1 << 53, 0, "a", 0}})), Options{}, `"id"`, "lost digits")
	expectError(t, loadFile(t, parquetOf([]row[float32, int64]{{1 << 24, 0, "a", 0}})), Options{}, `"id"`, "lost digits")
	expectError(t, loadFile(t, parquetOf([]row[[2]byte, int64]{{[2]byte{0, '<'}, 0, "a", 0}})), Options{}, `"id"`, "cast")
	expectError(t, loadFile(t, parquetOf([]row[int64, map[string]float64]{{1, map[string]float64{"n": large}, "a", 0}})), Options{FamilyColumn: "parent_id.n"}, "lost digits")
	expectGroups(t, scan(t, loadFile(t, parquetOf([]row[float64, int64]{{1<<53 - 1, 0, "a", large}})), Options{NoFamilies: true}), "9007199254740991=a")
}

func TestIDsAndFamiliesAreFoundWhereverATableKeepsThem(t *testing.T) {
	type scaled struct {
		ID     int64  `parquet:"id"`
		Family int64  `parquet:"family,optional,decimal(2:18)"`
		Text   string `parquet:"text"`
	}
	type indexed struct {
		Number int64  `parquet:"doc_no"`
		Family int64  `parquet:"family,optional"`
		Text   string `parquet:"text"`
	}
	index := parquet.KeyValueMetadata("pandas", `{"index_columns": [{"kind": "range", "name": "id", "start": 5, "stop": 10, "step": 2}]}`)
	want := scan(t, loadFile(t, "id,family,text\n5,,a\n7,5,b\n9,,c\n"), Options{})
	for name, path := range map[string]string{
		"whole decimals": loadFile(t, parquetOf([]scaled{{5, 0, "a"}, {7, 500, "b"}, {9, 0, "c"}})),
		"a pandas index": loadFile(t, parquetOf([]indexed{{101, 0, "a"}, {102, 5, "b"}, {103, 0, "c"}}, index)),
		"partitions of JSON Lines": write(t, ".", files{
			"content=mail/family=5/part-0.json":                          `{"id":5,"text":"a"}` + "\n\n" + ` {"id":7,"text":"b"` + strings.Repeat(" ", 9000) + `,"more":{}}`,
			"content=mail/family=__HIVE_DEFAULT_PARTITION__/part-0.json": `{"id":9,"contents":"c"}` + "\n",
		}),
	} {
		if got := scan(t, path, Options{}); got.Fingerprint != want.Fingerprint || len(got.families.ends) != len(want.families.ends) {
			t.Errorf("%s gave other IDs or families, from the columns %+v", name, got.Columns)
		}
	}
	// A part of a frame keeps the whole frame's note.
	expectGroups(t, scan(t, loadFile(t, parquetOf([]indexed{{101, 0, "a"}}, index)), Options{}), "101=a")
}

func TestEachRowGroupIsUnpackedByItsOwnCodec(t *testing.T) {
	plain, packed := parquetOf([]parquetRow{{1, "a"}}), parquetOf([]parquetRow{{2, "b"}}, parquet.Compression(&parquet.Snappy))
	meta, later := footerOf(plain), footerOf(packed).RowGroups[0]
	for i := range later.Columns {
		c := &later.Columns[i]
		c.MetaData.DataPageOffset, c.OffsetIndexOffset = c.MetaData.DataPageOffset+int64(len(plain)), int64(len(plain+packed))-int64(c.OffsetIndexLength)
	}
	later.Ordinal, meta.NumRows = 1, 2
	meta.RowGroups = append(meta.RowGroups, later)
	expectGroups(t, scan(t, loadFile(t, withFooter(plain+packed, meta)), Options{}), "1=a 2=b")
}
