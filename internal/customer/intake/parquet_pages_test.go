package intake

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"capline/internal/base/must"
	"capline/internal/customer/intake/parquetrows"
)

// withLastPage rewrites the one page of a file's last column, as another writer might have made it.
func withLastPage(file string, rewrite func(*format.PageHeader, []byte) []byte) string {
	meta := footerOf(file)
	columns := meta.RowGroups[0].Columns
	for i := range columns {
		columns[i] = format.ColumnChunk{MetaData: columns[i].MetaData}
	}
	chunk, compact := &columns[len(columns)-1].MetaData, new(thrift.CompactProtocol)
	stored := file[chunk.DataPageOffset:][:chunk.TotalCompressedSize]
	var header format.PageHeader
	must.Get(0, thrift.NewDecoder(compact.NewReader(strings.NewReader(stored))).Decode(&header))
	body := rewrite(&header, []byte(stored[len(stored)-int(header.CompressedPageSize):]))
	header.CRC, header.CompressedPageSize, header.UncompressedPageSize = 0, int32(len(body)), int32(len(body))
	page := append(must.Get(thrift.Marshal(compact, &header)), body...)
	chunk.TotalCompressedSize = int64(len(page))
	return withFooter(file[:chunk.DataPageOffset]+string(page), meta)
}

func footerOf(file string) *format.FileMetaData {
	return must.Get(parquet.OpenFile(strings.NewReader(file), int64(len(file)))).Metadata()
}

func withFooter(pages string, meta *format.FileMetaData) string {
	footer := must.Get(thrift.Marshal(new(thrift.CompactProtocol), meta))
	return pages + string(binary.LittleEndian.AppendUint32(footer, uint32(len(footer)))) + "PAR1"
}

func padded(_ *format.PageHeader, body []byte) []byte { return append(body, make([]byte, 8)...) }

func TestPaddingAfterAPagesValuesChangesNothing(t *testing.T) {
	type delta struct {
		ID   int64  `parquet:"id"`
		Text string `parquet:"text,delta"`
	}
	type beside[Last any] struct {
		ID   int64  `parquet:"id"`
		Text string `parquet:"text"`
		Last Last   `parquet:"last,optional,plain"`
	}
	var deltas []delta
	for i := range int64(20) {
		deltas = append(deltas, delta{i, fmt.Sprintf("note %d: the invoice is due", i)})
	}
	nulls := parquetOf([]beside[string]{{1, "a", ""}}, parquet.Compression(&parquet.Snappy))
	for name, test := range map[string]struct {
		file    string
		rewrite func(*format.PageHeader, []byte) []byte
	}{
		"differences":   {parquetOf(deltas), padded},
		"plain strings": {parquetOf([]beside[string]{{1, "a", "x"}, {2, "b", ""}}, parquet.DataPageVersion(1)), padded},
		"fixed widths":  {parquetOf([]beside[[16]byte]{{1, "a", [16]byte{1}}, {2, "b", [16]byte{}}}, parquet.DataPageVersion(1)), padded},
		"nor does a page of nulls with no bytes": {nulls, func(h *format.PageHeader, body []byte) []byte {
			return body[:h.DataPageHeaderV2.V.DefinitionLevelsByteLength]
		}},
	} {
		if scan(t, loadFile(t, withLastPage(test.file, test.rewrite)), eachAlone).Fingerprint != scan(t, loadFile(t, test.file), eachAlone).Fingerprint {
			t.Errorf("%s: the documents differ", name)
		}
	}
}

func TestAPageWhoseValuesAreOutOfStepIsRefused(t *testing.T) {
	type row struct {
		ID   int64  `parquet:"id"`
		Text string `parquet:"text,plain"`
	}
	withLevels := func(_ *format.PageHeader, body []byte) []byte { return slices.Concat([]byte{2, 0, 0, 0, 4, 1}, body) }
	expectError(t, loadFile(t, withLastPage(parquetOf([]row{{1, "a"}, {2, "b"}}, parquet.DataPageVersion(1)), withLevels)), Options{}, "may belong to other rows")
}

func TestAFooterMustExplainItsWholeFile(t *testing.T) {
	first := parquetOf([]parquetRow{{1, "one"}})
	for _, rest := range []string{parquetOf([]parquetRow{{2, "two"}}), parquetOf([]parquetRow{{2, "a longer one"}}), "\n" + first, parquetOf([]parquetRow{})} {
		expectError(t, write(t, ".", files{"a.parquet": first + rest, "b.parquet": secondPart}), Options{}, "joined end to end")
	}
	// The file's count comes between its schema and its row groups.
	uncounted := strings.Replace(first, "\x16\x02\x19\x1c\x19", "\x16\x00\x19\x1c\x19", 1)
	expectError(t, write(t, ".", files{"a.parquet": uncounted, "b.parquet": secondPart}), Options{}, "its footer says 0")
}

func TestAPartWithTextsIsNeverTakenForResults(t *testing.T) {
	mark := parquet.KeyValueMetadata(parquetrows.ResultsKey, "1")
	expectGroups(t, scan(t, write(t, ".", files{"a.parquet": firstPart, "b.parquet": parquetOf([]parquetRow{{3, "three"}}, mark)}), Options{}), "1=one 2= 3=three")
	type unusual struct {
		ID      int64  `parquet:"id"`
		Message string `parquet:"message"`
	}
	rewritten := parquetOf([]unusual{{3, "three"}}, mark, parquet.CreatedBy("parquet-cpp-arrow", "18", ""))
	expectError(t, write(t, ".", files{"a.parquet": firstPart, "b.parquet": rewritten}), Options{}, "b.parquet", "--text-column")
}

func TestAHudiTableIsRefused(t *testing.T) {
	table := files{"2024/a.parquet": firstPart, ".hoodie/hoodie.properties": "x"}
	expectError(t, write(t, ".", table), Options{}, ".hoodie", "deleted rows")
	expectError(t, mockBucket(t, table, nil), Options{}, ".hoodie", "deleted rows")
}
