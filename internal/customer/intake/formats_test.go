package intake

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"capline/internal/proto/spec"
)

const cleanCSV = `id,family,text
1,F,"Café, ""þ""
more"
é2,,say "hi"
3,F,
`

var cleanGroups = []string{"1=Café, \"þ\"\nmore 3=", `é2=say "hi"`}

func encode(charset encoding.Encoding, text string) string {
	encoded, err := charset.NewEncoder().String(text)
	if err != nil {
		panic(err)
	}
	return encoded
}

// savedForms is cleanCSV as other programs save it.
func savedForms() map[string]string {
	const dat = "þBEGDOCþ\x14þBEGATTACHþ\x14þEXTRACTED TEXTþ\r\nþ1þ\x14þ1þ\x14þCafé, \"þ\"\r\nmoreþ\r\n" +
		"þé2þ\x14þþ\x14þsay \"hi\"þ\r\nþ3þ\x14þ1þ\x14þþ\r\n"
	const jsonl = `{"id": 1, "family": "F", "text": "Caf\u00e9, \"þ\"\nmore", "other": [1]}

{"text": "say \"hi\"", "ID": "é2"}
{"id": "3", "family": "F", "text": null}`
	separated := func(separator string) string {
		return strings.NewReplacer(", ", ", ", ",", separator).Replace(cleanCSV)
	}
	return map[string]string{
		"clean":            cleanCSV,
		"no final newline": strings.TrimSuffix(cleanCSV, "\n"),
		"Excel UTF-8":      "\ufeff" + strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		"Excel Unicode":    encode(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), separated("\t")),
		"UTF-16BE":         encode(unicode.UTF16(unicode.BigEndian, unicode.UseBOM), cleanCSV),
		"semicolons":       "sep=;\n" + separated(";"),
		"pipes":            separated("|"),
		"padded":           separated(", "),
		"title rows":       "\"Export, May\",,\n\n,,\n" + cleanCSV + ",,\n\n",
		"aliases":          strings.Replace(cleanCSV, "id,family,text", " Control Number,Group_Identifier ,BODY,,", 1),
		"joined files":     strings.Replace(cleanCSV, "é2", "\ufeffid,family,text\né2", 1) + "\x1a",
		"DAT":              "\ufeff" + dat,
		"DAT in 1252":      encode(charmap.Windows1252, dat),
		"carets":           strings.NewReplacer(`"þ"`, `"þ"`, "þ", "^", "\x14", "|").Replace(dat),
		"JSON Lines":       jsonl,
		"PowerShell JSON":  encode(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), strings.ReplaceAll(jsonl, "\n", "\r\n")),
	}
}

func TestEverySavedFormReadsLikeTheCleanOne(t *testing.T) {
	clean := scan(t, loadFile(t, cleanCSV), Options{})
	for name, content := range savedForms() {
		t.Run(name, func(t *testing.T) {
			in := scan(t, loadFile(t, content), Options{Each: true, JoinedFamilies: "shared"})
			if expectGroups(t, in, cleanGroups...); in.Fingerprint != clean.Fingerprint {
				t.Error("the fingerprint differs")
			}
		})
	}
}

func TestOptionsNameColumnsAndEncodings(t *testing.T) {
	renamed := strings.Replace(cleanCSV, "id,family,text", "Nr.,Akte,Inhalt", 1)
	options := Options{IDColumn: "nr", FamilyColumn: "Akte", TextColumn: "INHALT", Encoding: "windows-1252"}
	expectGroups(t, scan(t, loadFile(t, encode(charmap.Windows1252, renamed)), options), cleanGroups...)
}

func TestUndeclaredWindowsTextIsNamedOnceAndNeverPassedOn(t *testing.T) {
	path := loadFile(t, encode(charmap.Windows1252, "id,text\na,plain\nb,“café”\nc,naïve\n"))
	expectError(t, path, Options{}, "line 3: the text is not UTF-8", "--encoding windows-1252")
	if _, err := Scan(t.Context(), path, Options{}); strings.Contains(fmt.Sprint(err), "line 4") {
		t.Errorf("one cause was reported for every row: %v", err)
	}
	expectGroups(t, scan(t, path, Options{Encoding: "windows-1252"}), "a=plain b=“café” c=naïve")
	path = write(t, "load", files{"load": "id,path\na,1.txt\n", "1.txt": "caf\xe9"})
	expectError(t, path, Options{}, "1.txt\" is not UTF-8")
	expectGroups(t, scan(t, path, Options{Encoding: RawEncoding}), "a=caf\xe9")
}

func TestTextOfAnyLengthIsKeptWithItsNULsAndSpaces(t *testing.T) {
	long := strings.Repeat("é\x00 ", 1<<20)
	expectGroups(t, scan(t, loadFile(t, "id,text\na,"+long+"\nb, あ \n"), Options{}), "a="+long+" b= あ ")
}

func TestRawTextOfAnyEncodingOrLengthIsKept(t *testing.T) {
	long := strings.Repeat("\xe9\x00 ", 1<<20)
	expectGroups(t, scan(t, loadFile(t, "id,text\na,"+long+"\nb, \x82\xa0 \n"), Options{Encoding: RawEncoding}), "a="+long+" b= \x82\xa0 ")
}

func TestPathsAsWindowsWritesThem(t *testing.T) {
	for _, column := range []string{"TEXT_PATH", "path", "Extracted Text"} {
		path := write(t, "load", files{"load": "id," + column + "\na,TEXT\\1.txt\nb,.\\TEXT\\1.txt\nc,\\TEXT\\1.txt\nd,TEXT/1.txt\ne,\n", "TEXT/1.txt": "x\r\n"})
		expectGroups(t, scan(t, path, Options{}), "a=x\r\n b=x\r\n c=x\r\n d=x\r\n e=")
	}
	expectGroups(t, scan(t, loadFile(t, "id,File Name,text\na,mail.msg,see notes.txt\n"), eachAlone), "a=see notes.txt")
}

func TestPathsLeaveTheLoadFilesFolderOnlyByOption(t *testing.T) {
	text := write(t, "1.txt", files{"1.txt": "x"})
	absolute := loadFile(t, "id,path\na,"+text+"\n")
	expectError(t, absolute, Options{}, "line 2", "lies outside", "--root")
	expectGroups(t, scan(t, absolute, Options{Root: filepath.Dir(text)}), "a=x")

	volume := write(t, ".", files{"DATA/load": "id,path\na,..\\TEXT\\1.txt\nb,TEXT\\1.txt\n", "TEXT/1.txt": "x"})
	expectError(t, filepath.Join(volume, "DATA/load"), Options{}, "lies outside", "line 3: missing file `TEXT\\1.txt`")
	expectGroups(t, scan(t, filepath.Join(volume, "DATA/load"), Options{Root: volume}), "a=x b=x")
}

func expectError(t *testing.T, path string, options Options, wants ...string) {
	t.Helper()
	_, err := Scan(t.Context(), path, options)
	for _, want := range wants {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got error %v, want %q in it", err, want)
		}
	}
}

func TestMistakesAreNamedWithTheirLine(t *testing.T) {
	crowd := "id,family,text\n"
	for i := range spec.MaxGroupDocs + 1 {
		crowd += fmt.Sprintf("%d,f,x\n", i)
	}
	for _, test := range []struct{ content, want string }{
		{"", "holds no documents"},
		{"id,text\n", "holds no documents"},
		{"Title\nid,text\na,\"two\nlines\"\n\nb,x\na,y\n", `line 7: duplicate ID "a", first used in`},
		{"id,path\na,load\nb,gone.txt\n", "line 3: missing file `gone.txt`"},
		{"id,path\na,.\n", "not an ordinary file"},
		{"id,text,textpath\na,x,load\n", "line 2: the row has both"},
		{"id,text\n,x\n", "line 2: the ID is empty"},
		{"id,text\n\xe9,x\n", "--encoding windows-1252"},
		{"id,text\na,one, two\n", "line 2: the row has 3 fields and the header has 2"},
		{"id,text\na,one\ntwo\n", "line 3: the row has 1 field and"},
		{"id,text\na,\"open\nb,x\n", "line 2: a quote in this row is never closed"},
		{"id,text\na,\"open\nb,\"x\"\n", "line 2: a quoted field has text after"},
		{"Title\nname;text\na;x\n", `no ID column (name one with --id-column) among ["name" "text"]`},
		{"id,words\na,x\n", "--text-column or --path-column"},
		{"id,text,Text\na,x,y\n", "two columns are named"},
		{"id,parent,text\na,b,x\nb,c,\nc,b,\n", "parents form a loop"},
		{crowd, "line 2: the family that starts here has 2049 documents"},
		{"id,text\n" + strings.Repeat("a,x\n", 50), "stopped after 10 problems"},
		{"id,text\ra,x\r", "bare carriage return"},
		{"i\x00d\x00", "--encoding utf-16le"},
		{"PK\x03\x04", "save it as CSV"},
		{`[{"id": "a"}]`, "one JSON array"},
		{"{\"id\": 1, \"text\": \"x\"}\n{\"id\": \"1\", \"text\": \"\"}", `line 2: duplicate ID "1"`},
		{"{\"id\": 1, \"text\": \"\"}\n{\"id\": 2", "line 2: the line is not one whole JSON object"},
		{`{"id": 1, "text": ["a"]}`, `"text" must be a string`},
		{"{\"id\": 1, \"text\": \"\xe9\"}", "line 1: the line is not UTF-8"},
	} {
		expectError(t, loadFile(t, test.content), Options{}, test.want)
	}
	expectError(t, loadFile(t, cleanCSV), Options{FamilyColumn: "thread"}, `no column "thread"`)
	expectError(t, loadFile(t, cleanCSV), Options{Encoding: "klingon", DocsPerGroup: 1}, "unknown --encoding")
	expectError(t, loadFile(t, cleanCSV), Options{DocsPerGroup: -1}, "--docs-per-group")
	expectError(t, t.TempDir(), Options{}, "holds no documents")
}
