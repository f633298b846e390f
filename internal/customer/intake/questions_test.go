package intake

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
)

func TestOneRefusalNamesEveryFlagThatIsWanted(t *testing.T) {
	path := loadFile(t, "þidþ\x14þContentþ\x14þInhaltþ\x14þSetþ\nþ1þ\x14þa® bþ\x14þ"+sentence+"\nand so onþ\x14þFþ\n")
	expectError(t, path, eachAlone, "--newline-mark none", `--text-column "Inhalt"`, "--no-families")
	expectGroups(t, scan(t, path, Options{NewlineMark: "none", TextColumn: "Content", NoFamilies: true}), "1=a® b")
	expectError(t, loadFile(t, "id,text,Set\n1,caf\xe9,F\n"), Options{}, "--encoding windows-1252", "--no-families")
}

func TestAFileWithTwoReadingsIsRefusedAndEachFlagGivesOne(t *testing.T) {
	type answer struct {
		flag    string
		options Options
		want    string
	}
	const dat = "þidþ\x14þtextþ\n"
	sound := "A1=one\ntwo / A2=one\ntwo / "
	for content, answers := range map[string][]answer{
		"id\tbody\n1\tHi Bo,\\nAnn\\\\\n2\t\\N\n": {
			{"--escapes all", Options{Escapes: "all"}, "1=Hi Bo,\nAnn\\ / 2="},
			{"--escapes none", Options{Escapes: "none"}, `1=Hi Bo,\nAnn\\ / 2=\N`},
		},
		"id\tbody\n1\tsee \"a\"\\\nb\\\tc\n2\t\"d\n": {{"--escapes all", Options{Escapes: "all"}, "1=see \"a\"\nb\tc / 2=\"d"}},
		"id,text\n1,\"a \\\"\n2,b\"\n": {
			{"--escapes quotes", Options{Escapes: "quotes", Quote: `"`}, "1=a \"\n2,b"},
			{"--escapes none", Options{Escapes: "none"}, `1=a \ / 2=b"`},
		},
		"id,text\n" + `1,"see C:\\a, now"`: {
			{"--escapes quotes", Options{Escapes: "quotes"}, `1=see C:\a, now`},
			{"--escapes none", Options{Escapes: "none"}, `1=see C:\\a, now`},
		},
		"id\tbody\n" + `VOL1\\A1` + "\ta\n": {
			{"--escapes all", Options{Escapes: "all"}, `VOL1\A1=a`},
			{"--escapes none", Options{Escapes: "none"}, `VOL1\\A1=a`},
		},
		"id,text\n" + `1,"say \"hi\"\nnow"`: {
			{`--escapes all --quote '"'`, Options{Escapes: "all", Quote: `"`}, "1=say \"hi\"\nnow"},
			{"--escapes quotes", Options{Escapes: "quotes"}, `1=say "hi"\nnow`},
		},
		dat + "þ1þ\x14þZorbex®\nlaunchþ\n": {
			{"--newline-mark none", Options{NewlineMark: "none"}, "1=Zorbex®\nlaunch"},
			{"--newline-mark ®", Options{NewlineMark: "®"}, "1=Zorbex\n\nlaunch"},
		},
		dat + "þ1þ\x14þZorbex® launchþ\n": {{"--newline-mark none", Options{NewlineMark: "none"}, "1=Zorbex® launch"}},
		"id,text\nHI,a\nID,content\nIL,c\n": {
			{"--joined yes", Options{Joined: "yes"}, "HI=a / IL=c"},
			{"--joined no", Options{Joined: "no"}, "HI=a / ID=content / IL=c"},
		},
		"id,lang,text\nal,de,a\nann,id,text\nbob,en,c\n": {
			{"--joined yes", Options{Joined: "yes"}, "al=a / en=c"},
			{"--joined no", Options{Joined: "no"}, "al=a / ann=text / bob=c"},
		},
		"id,text\nA2,see the plan\nA3, and sign it\n":                            {{"--irregular-rows", Options{IrregularRows: true}, "A2=see the plan / A3= and sign it"}},
		"id\ttext\n" + rowsOf("A%d\t\"one\ntwo\"", 1, 3) + "B1\t\"a\nB2\t12\"\n": {{`--quote '"'`, Options{Quote: `"`}, sound + "B1=a\nB2\t12"}},
	} {
		t.Run(content, func(t *testing.T) {
			path := loadFile(t, content)
			for _, a := range answers {
				expectError(t, path, eachAlone, a.flag)
				a.options.Each, a.options.DocsPerGroup = true, 1
				expectGroups(t, scan(t, path, a.options), strings.Split(a.want, " / ")...)
			}
		})
	}
	expectError(t, loadFile(t, "id\ttext\n"+rowsOf("%d\t\"one\ntwo\"", 1, 900)+"900\t\"a\n901\t12\"\n"), eachAlone, "--quote none")
}

// Each writer is as its program's manual describes it.
func TestTextsComeBackAsEachProgramWroteThem(t *testing.T) {
	quoting := func(escapes ...string) func(string) string {
		return func(text string) string {
			if !strings.ContainsAny(text, ",\"\n") {
				return text
			}
			return `"` + strings.NewReplacer(escapes...).Replace(text) + `"`
		}
	}
	for name, writer := range map[string]struct {
		separator, escapes string
		cell               func(string) string
	}{
		"pandas":       {",", "", quoting(`"`, `""`)},
		"Spark":        {",", "", quoting(`"`, `\"`, `\`, `\\`)},
		"COPY":         {"\t", "all", strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\t", `\t`).Replace},
		"INTO OUTFILE": {"\t", "all", strings.NewReplacer(`\`, `\\`, "\n", "\\\n", "\t", "\\\t").Replace},
	} {
		for seed := range uint64(50) {
			r := rand.New(rand.NewPCG(seed, 1))
			content, want := "id"+writer.separator+"text\n", []string{}
			for i := range 20 {
				text := "the lease "
				for range r.IntN(9) {
					text += oneOf(r, "ends", ", ", "\n", "\t", `"so" `, `\`, `\n`, `\"`, " é ")
				}
				content, want = content+fmt.Sprint("A", i)+writer.separator+writer.cell(text)+"\n", append(want, fmt.Sprintf("A%d=%s", i, text))
			}
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				path := loadFile(t, content)
				if writer.escapes != "" {
					expectError(t, path, Options{}, "--escapes "+writer.escapes)
				}
				expectGroups(t, scan(t, path, Options{Escapes: writer.escapes, DocsPerGroup: 1}), want...)
			})
		}
	}
}

func TestOrdinaryFilesRaiseNoQuestion(t *testing.T) {
	long := strings.Repeat(sentence+" ", 3)
	expectReadings(t, map[string]reading{
		"a path in a TSV":     {files: load("id\ttext\n1\tsee C:\\new\\Users now\n"), want: `1=see C:\new\Users now`},
		"a path for an ID":    {files: load("id\ttext\nmail\\0001\ta\n"), want: `mail\0001=a`},
		"a database's spaces": {files: load("id,text\n1,a\n2, b\n"), options: Options{Escapes: "all"}, want: "1=a / 2= b"},
		"a long reply":        {files: load("id,body,reply\n1,why so," + long + "\n"), want: "1=why so"},
		"but not a stand-in":  {files: load("id,text,OCR\n1,no text," + long + "\n"), refusal: `--text-column "OCR"`},
		"code in a CSV":       {files: load("id,text\n1,print a \\n here\\d\n"), want: `1=print a \n here\d`},
		"Spark's parts":       {files: files{"_SUCCESS": "", "part-00000-c000.csv": "id,family,text\n1,F,a", "part-00001-c000.csv": "", "part-00002-c000.csv": "id,family,text\n" + `2,F,"\"b\" c"`}, want: `1=a 2="b" c`},
		"and a fault in one":  {files: files{"part-0.csv": "id,text\n1,a\n", "part-1.csv": "id,text\n1,b\n"}, refusal: "part-1.csv line 2: duplicate ID"},
		"a long answer":       {files: load("id,text,answer\n1,why so," + long + "\n"), want: "1=why so"},
		"but not an excerpt":  {files: load("id,text,whole\n1,the lease…," + long + "\n"), refusal: `--text-column "whole"`},
		"a space before each": {files: load("id,text\n1, a b\n2, c d\n"), want: "1= a b / 2= c d"},
	})
}

func TestAFunctionThatReadsTextGetsNoOtherFile(t *testing.T) {
	for name, content := range (files{"a.docx": "PK\x03\x04", "a.pdf": "%PDF-1.7", "a.msg": "\xd0\xcf\x11\xe0", "a.rtf": `{\rtf1 a}`, "scan": "II*\x00", "a.txt": "%PDF-\xe2\xe3"}) {
		folder := write(t, ".", files{name: content, "b.txt": "b"})
		for _, options := range []Options{{}, {WholeFiles: true}, {Encoding: RawEncoding}, {Encoding: "windows-1252"}} {
			expectError(t, folder, options, name, "not text", `"bytes"`)
		}
		in := scan(t, folder, Options{TakesBytes: true})
		if in.Natives != 1 || in.Bytes != int64(len(content))+1 {
			t.Errorf("%s: %d natives in %d bytes", name, in.Natives, in.Bytes)
		}
		expectError(t, inputOf(t, files{"load": "id,Native\n1," + name, name: content}), Options{PathColumn: "Native"}, name, "not text")
	}
	expectError(t, write(t, ".", files{"a.mp3": "ID3\x00\xff"}), Options{}, "a binary file")
	expectError(t, loadFile(t, "Obj\x01\x00\x15"), Options{}, "is an Avro file")
	expectError(t, write(t, ".", files{"a": "one", "part-0": "PAR1\x15\x00\xff"}), Options{}, "is a Parquet file")
}

func TestWhatToolsLeaveBesideDocumentsIsCountedAndLeftOut(t *testing.T) {
	all := files{"_started_notes": "a", "_draft.txt": "b"}
	markers := []string{"_started_71", "_committed_71", "_committed_vacuum9", "_spark_metadata/0", "_temporary/0/part", "~$memo.docx", "a.txt\uf03aZone.Identifier"}
	for _, name := range markers {
		all[name] = "x"
	}
	in := scan(t, write(t, ".", all), Options{})
	if expectGroups(t, in, "_draft.txt=b _started_notes=a"); in.Skipped != len(markers) {
		t.Errorf("%d files are said to be left out", in.Skipped)
	}
}

func TestALineWithANaNIsNotCopied(t *testing.T) {
	line := []byte(`{"id":"a","text":"NaN\" ` + "\",\"html\":\"" + strings.Repeat("x", hugeBytes) + `","family":NaN,"x":[-Infinity]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r, err := new(jsonParser).parse(line)
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err != nil || string(r.text) != `NaN" ` || len(r.family) > 0 || taken > hugeBytes/2 {
		t.Errorf("it took %d bytes, and gave %q of family %q: %v", taken, r.text, r.family, err)
	}
}
