package intake

import (
	"bytes"
	"compress/flate"
	"compress/zlib"
	"io"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"

	"capline/internal/base/must"
)

func TestAnAttachmentsPlainIDIsAskedAbout(t *testing.T) {
	lines := func(member, id string) files {
		return load(`{"id":"M1","family":"F","text":"a"}` + "\n" + `{"id":"A1","family":"F","text":"b"}` + "\n" + `{"id":"M2","text":"c",` + member + "}\n" + `{"id":"` + id + `","text":"d"}`)
	}
	all := map[string]reading{}
	for _, id := range []string{"0", "1", "memo"} {
		all[id] = reading{files: lines(`"attachments":{"`+id+`":{"size":3}}`, id), options: Options{Ignored: []string{"attachments"}}, answers: "would be parted", want: "M1=a A1=b / M2=c / " + id + "=d"}
	}
	all["within an object"] = reading{files: lines(`"meta":{"children":[1]}`, "1"), options: Options{Ignored: []string{"meta.children"}}, answers: `--ignore-column "meta.children"`, want: "M1=a A1=b / M2=c / 1=d"}
	expectReadingsInGroups(t, all)
}

func TestEveryRespelledParentIsAskedAbout(t *testing.T) {
	const refusal = "spelled another way"
	far := "id,family_id,text\n" + rowsOf("A%d,F%d,a\nB%d,F%d,b", 0, 3000) + "0017,,c\n0018,17.0,d\n"
	expectReadingsInGroups(t, map[string]reading{
		"parents that stand together": {files: load("id,family_id,text\n001,,a\n002,,b\n003,1.0,c\n004,2.0,d\n"), refusal: refusal},
		"one among thousands":         {files: load(far), refusal: refusal},
		"with two decimals":           {files: load("id,family_id,text\n17,,a\n18,17.00,b\n"), refusal: refusal},
		"with a decimal comma":        {files: load("id;family_id;text\n17;;a\n18;17,0;b\n"), refusal: refusal},
		"zero":                        {files: load("id,family_id,text\n000,,a\n001,0.0,b\n"), refusal: refusal},
		"in another case":             {files: load("id,family_id,text\nAB1,,a\nAB2,ab1,b\n"), refusal: refusal},
		"by another key":              {files: load("id,no,family_id,text\nA,007,,a\nB,008,7.0,b\n"), options: Options{FamilyKey: "no"}, refusal: refusal},
		"a counter with gaps": {
			files:   load("id,family_id,text\n001,,a\n004,1,b\n005,1,c\n002,,d\n006,3,e\n007,3,f\n003,,g\n"),
			options: Options{FamilyKey: "id"}, answers: `--family-key "id"`, want: "004=b 005=c / 001=a / 006=e 007=f / 002=d / 003=g",
		},
		"every row has its family": {files: load("id,family_id,text\n001,1,a\n002,1,b\n003,2,c\n004,2,d\n"), want: "001=a 002=b / 003=c 004=d"},
	})
	if in := scan(t, loadFile(t, far), eachAlone); !slices.Equal(in.Unasked, []string{"family_id"}) {
		t.Errorf("a rerun would not be asked: %q", in.Unasked)
	}
}

func TestFamiliesThatCountFromTheStartAgainAreAskedAbout(t *testing.T) {
	const question = "--joined-families apart"
	apart, shared := Options{JoinedFamilies: "apart"}, Options{JoinedFamilies: "shared"}
	table := func(rows string) files { return load("id,Family,text\n" + rows) }
	twice := table("11,1,a\n12,2,b\n13,2,c\n14,1,d\n15,2,e\n")
	expectReadingsInGroups(t, map[string]reading{
		"apart":  {files: twice, options: apart, answers: question, want: "12=b 13=c / 11=a / 14=d / 15=e"},
		"shared": {files: twice, options: shared, want: "11=a 14=d / 12=b 13=c 15=e"},
		"JSON Lines": {
			files:   load(`{"id":"a","family":"F1","text":"a"}` + "\n" + `{"id":"b","family":"F2","text":"b"}` + "\n" + `{"id":"c","family":"F1","text":"c"}`),
			options: apart, answers: question, want: "a=a / b=b / c=c",
		},
		"three times":              {files: table("11,1,a\n12,2,b\n13,1,c\n14,2,d\n15,1,e\n"), options: apart, answers: question, want: "11=a / 12=b / 13=c / 14=d / 15=e"},
		"from further on":          {files: table("11,1,a\n12,2,b\n13,3,c\n14,2,d\n"), options: apart, answers: question, want: "11=a / 12=b / 13=c / 14=d"},
		"in no order, by prefixes": {files: table("A1,3,a\nA2,1,b\nA3,3,c\nB1,2,d\nB2,1,e\n"), options: apart, answers: question, want: "A1=a A3=c / A2=b / B1=d / B2=e"},
		"with no sign of a seam":   {files: table("11,3,a\n12,1,b\n13,3,c\n14,2,d\n"), options: apart, refusal: "nothing shows where one export ends"},
		"named by their parents":   {files: table("1,1,a\n2,2,b\n3,1,c\n4,2,d\n"), want: "1=a 3=c / 2=b 4=d"},
		"named by words":           {files: table("A1,acme,a\nA2,zeta,b\nB1,acme,c\n"), want: "A1=a B1=c / A2=b"},
		"in falling order":         {files: table("11,2,a\n12,2,b\n13,1,c\n14,1,d\n"), want: "11=a 12=b / 13=c 14=d"},
	})
	if in := scan(t, inputOf(t, twice), eachAlone); in.UnaskedJoin != `"1"` {
		t.Errorf("a rerun would not be asked: %q", in.UnaskedJoin)
	}
	expectError(t, loadFile(t, encode(littleEndian, "\ufeffid\ttext\nA1\ta")+"B1;b"), Options{}, "--joined no")
}

func TestADatabasesEscapesAreAskedAboutInCSVAndJSON(t *testing.T) {
	const question = "--escapes all"
	all, none := Options{Escapes: "all"}, Options{Escapes: "none"}
	table, line := load("id,text\n"+`1,we met one\ntwo`), load(`{"id":1,"text":"we met one\\ntwo\\\\"}`)
	expectReadings(t, map[string]reading{
		"CSV":               {files: table, options: all, answers: question, want: "1=we met one\ntwo"},
		"CSV of code":       {files: table, options: none, want: `1=we met one\ntwo`},
		"CSV with quotes":   {files: load("id;text\n" + `1;"a;\nb"`), options: Options{Escapes: "all", Quote: `"`}, answers: `--escapes all --quote '"'`, want: "1=a;\nb"},
		"JSON":              {files: line, options: all, answers: question, want: "1=we met one\ntwo\\"},
		"JSON of code":      {files: line, options: none, want: `1=we met one\ntwo\\`},
		"JSON with a quote": {files: load(`{"id":1,"text":"a \\"b\\""}`), options: all, answers: question, want: `1=a "b"`},
		"JSON in shards":    {files: files{"a.jsonl": line["load"] + "\n" + `{"id":2,"text":"b"}`}, options: all, answers: question, want: "1=we met one\ntwo\\ / 2=b"},
		"a real line break": {files: load(line["load"] + "\n" + `{"id":2,"text":"a\nb"}`), want: "1=we met one\\ntwo\\\\ / 2=a\nb"},
		"a path in JSON":    {files: load(`{"id":1,"text":"see C:\\new\\Users for it","from":"a\\b"}`), want: `1=see C:\new\Users for it`},
		"in another key":    {files: load(`{"id":1,"text":"a","from":"corp\\bob"}`), want: "1=a"},
	})
}

func TestAShortPackedFileIsNoText(t *testing.T) {
	for _, text := range []string{"See you at noon, at noon, at noon.", "Yes", "Grüße"} {
		packedBy := func(open func(io.Writer) io.WriteCloser) []byte {
			var packed bytes.Buffer
			w := open(&packed)
			must.Get(io.WriteString(w, text))
			must.Get(0, w.Close())
			return packed.Bytes()
		}
		for _, packed := range [][]byte{
			packedBy(func(w io.Writer) io.WriteCloser { return must.Get(flate.NewWriter(w, flate.BestCompression)) }),
			packedBy(func(w io.Writer) io.WriteCloser { return must.Get(zlib.NewWriterLevel(w, zlib.BestCompression)) }),
			must.Get(parquet.Brotli.Encode(nil, []byte(text))),
			must.Get(parquet.Snappy.Encode(nil, []byte(text))),
		} {
			expectError(t, write(t, ".", files{"a.txt": string(packed)}), Options{Encoding: "windows-1252"}, "a compressed file")
			expectError(t, write(t, ".", files{"a": string(packed)}), Options{}, "a compressed file")
		}
	}
}

func TestAMarkThatBeginsARowsTextIsAskedAbout(t *testing.T) {
	all := map[string]reading{
		"before a header": {files: load("text,id\none,A1\n\ufefftext,id\ntwo,A2\n\x1a"), want: "A1=one / A2=two"},
		"before a quote":  {files: load("text,id\none,A1\n\ufeff\"two\",A2\n"), want: "A1=one / A2=two"},
	}
	for _, mark := range []string{"\ufeff", "\x1a"} {
		table := load("text,id\none,A1\n" + mark + "two,A2\n")
		all["a seam "+mark] = reading{files: table, options: Options{Joined: "yes"}, want: "A1=one / A2=two"}
		all["text "+mark] = reading{files: table, options: Options{Joined: "no"}, want: "A1=one / A2=" + mark + "two"}
	}
	expectReadings(t, all)
}

func TestNoQuestionHidesAnother(t *testing.T) {
	path := loadFile(t, "text,id,family_id,attachments,children\n"+`one\ntwo,001,,,`+"\n\ufeffb,002,1.0,004,\nc,003,2.5,,\nd,004,9,,005\ne,005,1.0,,\n,Grand total,,,\n")
	for _, flag := range []string{"--escapes", "--joined yes", `column "family_id" has "1.0"`, `--ignore-column "attachments"`, `--ignore-column "children"`, "--joined-families", "--irregular-rows"} {
		expectError(t, path, Options{}, flag)
	}
	scan(t, path, Options{Escapes: "all", Joined: "yes", FamilyKey: "id", JoinedFamilies: "shared", IrregularRows: true})
}
