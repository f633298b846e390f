package intake

import (
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

var (
	littleEndian = unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	bigEndian    = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
)

const sentence = "the lease ends in May"

func TestAnExportInDoubtIsRefusedAndThenReadWithTheFlagThatWasNamed(t *testing.T) {
	for _, test := range []struct {
		name, refusal string
		options       Options
	}{
		{"natives-read-for-text/export.dat", `--path-column "Text Precedence"`, Options{PathColumn: "Text Precedence", NoFamilies: true}},
		{"stray-quote-swallows-rows/docs.tsv", "line 2: a quote in this row runs over", Options{Quote: "none"}},
		{"family-points-at-other-column/export.dat", `--family-key "BegBates"`, Options{FamilyKey: "BegBates"}},
		{"utf16-no-mark/in", "--encoding utf-16le", Options{Encoding: "utf-16le"}},
		{name: "links-read-as-text/export.dat"},
		{name: "second-header-other-order/joined.dat", options: Options{NoFamilies: true}},
	} {
		if test.refusal != "" {
			expectError(t, filepath.Join("testdata", test.name), Options{}, test.refusal)
		}
		test.options.DocsPerGroup = 1
		reference := export(t, filepath.Join(filepath.Dir(test.name), "reference.jsonl"), Options{DocsPerGroup: 1})
		if got, want := groupsOf(t, export(t, test.name, test.options)), groupsOf(t, reference); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got  %q\nwant %q", test.name, got, want)
		}
	}
	expectError(t, "testdata/container-with-unknown-names/in", Options{}, "a list of documents in JSON", "--whole-files")
	expectError(t, "testdata/one-document-a-file", Options{}, "--whole-files", "--text-column")
	expectGroups(t, export(t, "one-document-a-file", Options{TextColumn: "body", Each: true}), "X0=lunch X1=lunch X2=lunch")
}

// inputOf takes the file "load" if there is one, and otherwise the folder.
func inputOf(t *testing.T, all files) string {
	if _, found := all["load"]; found {
		return write(t, "load", all)
	}
	return write(t, ".", all)
}

func TestConflictingEvidenceIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		files files
		want  string
	}{
		"mail as natives":     {files{"load": "id,Path,Volltext\n1,N/1.eml,T/1.txt\n", "N/1.eml": "a", "T/1.txt": "b"}, `--path-column "Volltext"`},
		"texts not delivered": {files{"load": "id,Path,Volltext\n1,N/1.eml,T/1.txt\n", "N/1.eml": "a"}, `--path-column "Volltext"`},
		"only natives":        {files{"load": "id,File Path\n1,1.pdf\n", "1.pdf": "%PDF-1.4"}, "is a native file"},
		"images as text":      {files{"load": "id,text\n1,I/1.tif\n", "I/1.tif": "II*\x00"}, "is a native file"},
		"a flag for text":     {files{"load": "id,Text,Ref\n1,Yes,1.txt\n", "1.txt": "b"}, `--path-column "Ref", or --text-column "Text"`},
		"long texts overflow": {files{"load": "id,Text,Ref\n1,a,\n2,b,\n3,,3.txt\n", "3.txt": "c"}, "line 4: the document is empty"},
		"a snippet":           {files{"load": `{"id": 1, "text": "the…", "full_text": "` + sentence + `"}`}, `--text-column "full_text"`},

		"web links":     {files{"load": "id,text\n1,https://example.com/d?id=1\n"}, `holds links`},
		"bucket links":  {files{"load": "id,text\n1,s3://b/my texts/1.txt\n"}, `holds links`},
		"hyperlinks":    {files{"load": "id\ttext\n1\t=HYPERLINK(\"T\\1.txt\",\"open\")\n"}, `holds links`},
		"no extension":  {files{"load": "id,text\n1,TEXT/001/A1\n"}, `holds links`},
		"a lone link":   {files{"load": "id,text\n1,a\n2,b\n3,file:///3.txt\n", "3.txt": "c"}, "is the path of a file"},
		"a link beyond": {files{"load": "id,text\n1,file:///../1.txt\n"}, "lies outside"},

		"stray quote in CSV":   {files{"load": "text,id\n\"a,D-1\nb,D-2\n5\",D-3\n"}, "--quote none"},
		"stray quote by names": {files{"load": "id|from|text\nann|x|\"a\n\nbob|y|b\"\n"}, "--quote none"},
		"unreadable header":    {files{"load": "id,from,text\n1,x,a\nid,from,Inhalt\n2,y,b\n"}, "line 3: the row is the header of another export"},

		"BegAttach by Bates": {files{"load": "id,Bates,BegAttach,text\n1,N1,,a\n2,N2,N1,b\n"}, `--family-key "Bates"`},
		"numbered parents":   {files{"load": `{"id": "a", "n": 7, "text": "a"}` + "\n" + `{"id": "b", "n": 8, "parent": 7, "text": "b"}`}, `--family-key "n"`},
		"padded parents":     {files{"load": "id,parent,text\n17,,a\n18,00017,b\n"}, "no parent in column"},

		"wrapped JSON":  {files{"a.json": `{"name": "x", "data": {"items": [{"m": "` + sentence + `"}, {"m": "` + sentence + `"}]}}`}, "in JSON"},
		"JSON texts":    {files{"a.json": `["` + sentence + `", "` + sentence + `"]`}, "in JSON"},
		"a JSON log":    {files{"chat.log": `{"m": "a"}` + "\n" + `{"m": "b"}`}, "in JSON"},
		"XML messages":  {files{"a.xml": "<smses>" + strings.Repeat(`<sms at="1" m="`+sentence+`"/>`, 3) + "</smses>"}, "in XML"},
		"a chat as CSV": {files{"a.csv": "wann;was\n1;" + sentence + "\n2;" + sentence}, "a load file"},

		"big-endian":           {files{"a": encode(bigEndian, "да и нет")}, "--encoding utf-16be"},
		"UTF-16 by a path":     {files{"load": "id,path\n1,1.txt\n", "1.txt": encode(littleEndian, "café")}, "--encoding utf-16le"},
		"Windows-1252 as .txt": {files{"a.txt": "caf\xe9"}, "--encoding windows-1252"},
	} {
		t.Run(name, func(t *testing.T) { expectError(t, inputOf(t, test.files), Options{}, test.want) })
	}
	expectError(t, inputOf(t, files{"a": encode(bigEndian, sentence)}), Options{Encoding: "utf-16le"}, "--encoding utf-16be")
}

func TestOrdinaryExportsAreNotInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		files files
		want  string
	}{
		"natives beside texts": {files{"load": "id,Item,Text Path\n1,1.xls,1.txt\n2,2.txt,t2.txt\n", "1.xls": "\x00", "1.txt": "a", "2.txt": "B", "t2.txt": "b"}, "1=a 2=b"},
		"a source file":        {files{"load": "id,text,source\n1,a b,1.txt\n2,c,gone/2.txt\n", "1.txt": "a\r\nb\r\n"}, "1=a b 2=c"},
		"short prose":          {files{"load": "id,text\n1,see https://example.com/a\n2,1/2\n3,ok\n"}, "1=see https://example.com/a 2=1/2 3=ok"},
		"an escaped link":      {files{"load": "id,path\n1,FILE:///My%20Texts/1.txt\n", "My Texts/1.txt": "a"}, "1=a"},
		"a letter":             {files{"load": "id,text\na,\"Hi\nthanks, Bob\"\n"}, "a=Hi\nthanks, Bob"},
		"text before the ID":   {files{"load": "text,id\n\"a\nb\",D-1\n"}, "D-1=a\nb"},
		"a table in one text":  {files{"load": "id,text\n1,\"a\n7,8\"\n2,\"b\nc\"\n"}, "1=a\n7,8 2=b\nc"},
		"names as cells":       {files{"load": "id,lang,type,text\n1,id,text,a\n"}, "1=a"},
		"other names later":    {files{"load": "id,text\n1,a\nBody,Custom1,DocID\nb,x,2\nid,text\n3,c\n"}, "1=a 2=b 3=c"},
		"numbered families":    {files{"load": "id,row,family,text\na,1,,a\nb,2,,b\nc,3,1,c\n"}, "a=a b=b c=c"},
		"duplicates":           {files{"load": "id,Duplicate Of,text\nA,,a\nB,,b\nC,A,a\nD,C,a\nE,B,b\n"}, "A=a B=b C=a D=a E=b"},
		"an index and counts":  {files{"load": "n,id,pages,text\n0,1,1,a\n1,2,1,b\n2,3,1,c\n3,4,1,d\n"}, "1=a 2=b 3=c 4=d"},
		"dates and types":      {files{"load": "id,day,type,text\na,2024-01,mp3,a\nb,2024-01,mp3,b\nc,2024-02,mp4,c\nd,2024-02,mp4,d\ne,2024-03,mp3,e\nf,2024-03,mp3,f\n"}, "a=a b=b c=c d=d e=e f=f"},
		"one JSON message":     {files{"a.json": "{\n" + `"to": [{"n": "Ann Lee"}, {"n": "Bob Ray"}]}`}, "a.json={\n" + `"to": [{"n": "Ann Lee"}, {"n": "Bob Ray"}]}`},
		"an article":           {files{"a.xml": "<a><p>" + sentence + "</p><p>" + sentence + "</p></a>"}, "a.xml=<a><p>" + sentence + "</p><p>" + sentence + "</p></a>"},
		"mail in Latin-1":      {files{"a.eml": "caf\xe9"}, "a.eml=caf\xe9"},
	} {
		t.Run(name, func(t *testing.T) {
			in := scan(t, inputOf(t, test.files), eachAlone)
			var docs []string
			for _, group := range groupsOf(t, in) {
				for _, doc := range group {
					docs = append(docs, doc.ID+"="+string(doc.Bytes))
				}
			}
			if got := strings.Join(docs, " "); got != test.want {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestAnEncodingReachesTheFilesThatAreNotUTF8(t *testing.T) {
	for name, other := range map[string]string{"windows-1252": "caf\xe9", "utf-16le": encode(littleEndian, "café")} {
		path := inputOf(t, files{"load": "id,path\n1,1.txt\n2,2.txt\n", "1.txt": other, "2.txt": "café"})
		expectGroups(t, scan(t, path, Options{Encoding: name}), "1=café 2=café")
	}
}

func TestParentsByAnotherNumberAreFoundInALargeExportAndFollowed(t *testing.T) {
	var csv strings.Builder
	csv.WriteString("id,Bates,parent,text\n")
	for i := 0; i < 3*sampledParents; i += 4 {
		fmt.Fprintf(&csv, "C%d,N%[1]d,,x\nC%[2]d,N%[2]d,N%[1]d,x\nC%[3]d,N%[3]d,N%[2]d,x\nC%[4]d,N%[4]d,,x\n", i, i+1, i+2, i+3)
	}
	path := loadFile(t, csv.String())
	expectError(t, path, Options{}, `--family-key "Bates"`)
	in := scan(t, path, Options{FamilyKey: "Bates"})
	if err := in.NamedFamilies(func(name []byte, rows []uint32) error {
		if want := fmt.Sprint("N", rows[0]); len(rows) != 3 || string(name) != want {
			t.Fatalf("family %q has the rows %v", name, rows)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	if in.Families != 3*sampledParents/4 {
		t.Errorf("%d families", in.Families)
	}
}
