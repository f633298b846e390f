package intake

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

func export(t *testing.T, name string, options Options) *Input {
	t.Helper()
	return scan(t, filepath.Join("testdata", name), options)
}

func TestExportsReadLikeTheirCleanTwins(t *testing.T) {
	const six = "utf16-text-files/utf8/export.dat"
	for _, test := range []struct {
		name, twin string
		options    Options
	}{
		{"utf16-text-files/utf16/export.dat", six, Options{}},
		{"utf16-text-files/utf16/TEXT", "utf16-text-files/utf8/TEXT", Options{}},
		{"family-column-missed/attachment_parent.csv", "family-column-missed/reference.dat", Options{}},
		{"family-column-missed/bates-begin-attach.dat", "family-column-missed/reference.dat", Options{}},
		{"folder-of-containers/plain-shards", six, Options{}},
		{"folder-of-containers/gzip-shards", six, Options{}},
		{"folder-of-containers/gzip-shards/part-0.jsonl.gz", "folder-of-containers/plain-shards/part-0.jsonl", Options{}},
		{"paths-read-as-text/bare-names.dat", six, Options{Root: "testdata/paths-read-as-text/TEXT"}},
		{"paths-read-as-text/DATA/spaced-folder.csv", six, Options{Root: "testdata/paths-read-as-text"}},
		{"caret-quotes-bare-header/silent.dat", "folder-of-containers/plain-shards/part-0.jsonl", Options{}},
		{"dat-newline-mark/mark.dat", "dat-newline-mark/plain.jsonl", Options{}},
		{"path-case/export.dat", "text-path-column-name/export.dat", Options{NoFamilies: true}},
		{"no-header-row/export.dat", "path-case/export.dat", Options{NoHeader: true, IDColumn: "1", TextColumn: "2"}},
		{"custom-delimiters/export.dat", "path-case/export.dat", Options{Separator: "þ", Quote: `\u00ff`, NoFamilies: true}},
	} {
		t.Run(test.name, func(t *testing.T) {
			if got, want := groupsOf(t, export(t, test.name, test.options)), groupsOf(t, export(t, test.twin, Options{NoFamilies: test.options.NoFamilies})); !reflect.DeepEqual(got, want) {
				t.Errorf("got  %q\nwant %q", got, want)
			}
		})
	}
	expectGroups(t, export(t, "caret-quotes-bare-header/refused.dat", Options{NoFamilies: true}), "ACME0001=The invoice is late.")
	if in := export(t, "folder-of-containers/mailbox", Options{}); in.Documents != 6 {
		t.Errorf("the mailbox gave %d documents", in.Documents)
	}
	if in := export(t, "jsonl-nan/docs.jsonl", Options{}); in.Documents != 2 || in.Families != 0 {
		t.Errorf("NaN gave %d documents and %d families", in.Documents, in.Families)
	}
}

func TestExportsThatWouldBeMisreadAreRefused(t *testing.T) {
	for name, wants := range map[string][]string{
		"folder-of-containers/volume":               {`"DATA/export.dat" is a load file`, `"DATA/export.opt"`},
		"paths-read-as-text/bare-names.dat":         {"missing file `ACME0001.txt`", "--root"},
		"paths-read-as-text/DATA/spaced-folder.csv": {"missing file `Text Files/ACME0006.txt`"},
		"all-empty-text/export.csv":                 {"every document", "--path-column"},
		"no-header-row/export.dat":                  {"--no-header"},
		"custom-delimiters/export.dat":              {"--separator and --quote"},
	} {
		expectError(t, filepath.Join("testdata", name), Options{}, wants...)
	}
}

func TestAFileIsConvertedByItsMarkUnlessRaw(t *testing.T) {
	big := encode(unicode.UTF16(unicode.BigEndian, unicode.UseBOM), "é")
	dir := write(t, ".", files{"a": big, "b": "\ufeffé", "c": "\xe9"})
	expectGroups(t, scan(t, dir, Options{}), "a=é b=é c=\xe9")
	expectGroups(t, scan(t, dir, Options{Encoding: "windows-1252"}), "a=é b=é c=é")
	expectGroups(t, scan(t, dir, Options{Encoding: RawEncoding}), "a="+big+" b=\ufeffé c=\xe9")
}

func TestUTF32IsNotTakenForUTF16(t *testing.T) {
	for _, order := range []utf32.Endianness{utf32.LittleEndian, utf32.BigEndian} {
		charset := utf32.UTF32(order, utf32.UseBOM)
		expectGroups(t, scan(t, write(t, ".", files{"a": encode(charset, "é")}), Options{}), "a=é")
		expectGroups(t, scan(t, loadFile(t, encode(charset, "id,text\na,é\n")), Options{}), "a=é")
	}
}

func TestFamiliesAreFoundUnderAnyUsualWordsAndBehindBlankColumns(t *testing.T) {
	for _, name := range []string{"Production Begin Attachment", "BEG_ATT", "Parent Control Number", "FamID", "Family Range", "AttachmentGroup"} {
		in := scan(t, loadFile(t, "ID,Family,Family Count,"+name+",Text\n1,,2,,a\n2,N/A,2,,b\n3,,2,1.0,c\n"), Options{})
		if expectGroups(t, in, "1=a 3=c", "2=b"); !reflect.DeepEqual(in.Columns, Columns{ID: []string{"ID"}, Text: []string{"Text"}, Family: []string{name}, Unread: []string{"Family Count"}}) {
			t.Errorf("the columns are named as %+v", in.Columns)
		}
	}
	for _, name := range []string{"Family Name", "Parent Date", "Attachment Count", "Attachment IDs", "Is Parent"} {
		expectGroups(t, scan(t, loadFile(t, "ID,"+name+",Text\n1,x,a\n2,,b\n3,x,c\n"), eachAlone), "1=a 2=b 3=c")
	}
	expectGroups(t, scan(t, loadFile(t, "ID,Bates,Text,Body\n,A,,a\n,B,,b\n"), Options{}), "A=a B=b")
}

func TestQuotesAreLearnedFromTheHeaderOrTheRows(t *testing.T) {
	for _, content := range []string{
		"^id^,^text^\n^1^,^a^\n^2^,^b,|c^", "'id';'text'\n'1';'a'\n'2';'b,|c'", "id,text\nþ1þ,þaþ\nþ2þ,þb,|cþ",
		"id|text\n1|a\n2|^b,|c^", "id|text\n1|a\n2|\"b,|c\"", "id\x14text\n1\x14a\n2\x14þb,|cþ",
	} {
		expectGroups(t, scan(t, loadFile(t, content), Options{}), "1=a 2=b,|c")
	}
	expectGroups(t, scan(t, loadFile(t, "id,text\n1,'tis®\n2,^_^\n"), Options{}), "1='tis® 2=^_^")
	expectGroups(t, scan(t, loadFile(t, "id\ttext\n1\t\"a\" b¤c\n"), Options{Quote: "none", NewlineMark: "¤"}), "1=\"a\" b\nc")
	expectGroups(t, scan(t, loadFile(t, "þidþ\x14þtextþ\nþ1þ\x14þa®þ\n"), Options{NewlineMark: "none"}), "1=a®")
}

func TestAFileWithNoHeaderIsNeverDividedByGuess(t *testing.T) {
	path, options := loadFile(t, "1\thello, you\n2\tbye, you\n"), Options{NoHeader: true, IDColumn: "1", TextColumn: "2"}
	expectError(t, path, options, "say which with --separator")
	options.Separator = "tab"
	expectGroups(t, scan(t, path, options), "1=hello, you 2=bye, you")
}

func TestPathsAmongTextsAreReadOrRefused(t *testing.T) {
	jsonl := `{"id": 1, "text": "N/A"}` + "\n" + `{"id": 2, "text": "a b.txt"}`
	expectGroups(t, scan(t, write(t, "load", files{"load": jsonl, "a b.txt": "x"}), Options{}), "1= 2=x")
	mixed := write(t, "load", files{"load": "id,text\n1,short\n2,short\n3,T\\3.txt\n", "T/3.txt": "long"})
	expectError(t, mixed, Options{}, "line 4", "is the path of a file")
	expectGroups(t, scan(t, mixed, Options{TextColumn: "text"}), `1=short 2=short 3=T\3.txt`)
}

func TestAPathFindsTheOneFileThatDiffersInCaseOrForm(t *testing.T) {
	expectGroups(t, scan(t, write(t, "load", files{"load": "id,path\na,DOSSIER\\CAFÉ.txt\n", "dossier/cafe\u0301.TXT": "x"}), Options{}), "a=x")
	expectError(t, write(t, "load", files{"load": "id,path\na,AB\n", "ab": "x", "Ab": "y"}), Options{}, `could be "Ab" or "ab"`)
}

func TestShardsAreReadInEveryPacking(t *testing.T) {
	line := func(id string) string { return fmt.Sprintf(`{"id": %q, "text": "NaN\"", "x": [-Infinity]}`, id) }
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, _ = w.Write([]byte(line("b")))
	_ = w.Close()
	encoder, _ := zstd.NewWriter(nil)
	shards := files{
		"0.json": line("a"), "1.json.gz": zipped.String(), "d/2.NDJSON.zst": string(encoder.EncodeAll([]byte(line("c")), nil)),
		"_SUCCESS": "", "note.json": "{}",
	}
	expectGroups(t, scan(t, write(t, ".", shards), eachAlone), `note.json={} a=NaN" b=NaN" c=NaN"`)
	if in := scan(t, write(t, ".", shards), Options{WholeFiles: true, TakesBytes: true}); in.Files != 4 || in.Shards != 0 {
		t.Errorf("--whole-files took %d files and %d shards", in.Files, in.Shards)
	}
	shards["e.jsonl"] = "\n" + line("b")
	expectError(t, write(t, ".", shards), Options{}, `e.jsonl line 2: duplicate ID "b"`, "1.json.gz line 1")
	expectError(t, write(t, ".", files{"0.jsonl.gz": zipped.String()[:zipped.Len()-4]}), Options{}, "0.jsonl.gz", "unexpected EOF")
}

func TestContainersAreKnownByContentAndDocumentsAreLeftAlone(t *testing.T) {
	const message = "From a@example.com Mon Jan  1 00:00:00 2024\nSubject: x\n\nFrom here on\n\n"
	for name, content := range (files{"Inbox": "!BDN", "a.csv": "DocID,Body\n1,x", "part-0": `{"id":1,"text":""}` + "\n{}", "a.json": `[{"id":1,"text":""},{}]`}) {
		expectError(t, write(t, ".", files{name: content}), Options{}, name, "--whole-files")
	}
	if in := scan(t, write(t, ".", files{"1.eml": message, "budget.csv": "year,sum\n1,2", "memo.docx": "PK\x03\x04", "blank": " \n"}), Options{TakesBytes: true}); in.Documents != 4 || in.Empty != 1 {
		t.Errorf("%d documents, %d of them empty", in.Documents, in.Empty)
	}
}

func TestLargeDocumentsDoNotPileUpInOneGroup(t *testing.T) {
	csv := "id,text\n"
	for i := range 100 {
		csv += fmt.Sprintf("%d,%s\n", i, strings.Repeat("x", 10+i/90*1000))
	}
	in := scan(t, loadFile(t, csv), Options{})
	for group := range in.Groups {
		if documents, size := in.Measure(group); documents > DefaultDocsPerGroup || size > 1010 {
			t.Errorf("group %d has %d documents and %d bytes", group, documents, size)
		}
	}
}

func TestRegroupingSplitsAndLeavesOut(t *testing.T) {
	in := scan(t, loadFile(t, "id,family,text\na,F,x\nb,G,x\nc,F,x\nd,G,x\ne,F,x\n"), Options{})
	large := in.LargeFamilies(2, nil)
	if id, family, err := in.Names(large[0].Rows[0]); len(large) != 1 || id != "a" || family != "F" || err != nil {
		t.Errorf("the large families are %v, and the first is %q from %q: %v", large, family, id, err)
	}
	expectGroups(t, in.Regroup(Grouping{DocsPerGroup: 1, SplitOver: 2}), "a=x", "c=x", "b=x d=x", "e=x")
	expectGroups(t, in.Regroup(Grouping{DocsPerGroup: 5, Only: func(row uint32) bool { return row > 1 }}), "c=x e=x", "d=x")
}
