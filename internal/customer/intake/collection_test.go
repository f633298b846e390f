package intake

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake/extract"
	native "capline/internal/lab/natives"
)

// familiesOf writes each as its rows, with "id=text" or "id is why".
func familiesOf(t *testing.T, in *Input) (families []string) {
	t.Helper()
	for _, group := range groupsOf(t, in.Regroup(Grouping{DocsPerGroup: 1})) {
		families = append(families, familyOf(group))
	}
	slices.Sort(families)
	return families
}

func familyOf(docs []Document) string {
	var rows []string
	for _, doc := range docs {
		if text := strings.TrimPrefix(strings.TrimSpace(string(doc.Bytes)), "Subject: deal\n\n"); doc.Unreadable == "" {
			rows = append(rows, doc.ID+"="+text)
		} else {
			rows = append(rows, doc.ID+" is "+doc.Unreadable+text)
		}
	}
	return strings.Join(rows, " ")
}

func expectFamilies(t *testing.T, in *Input, want ...string) {
	t.Helper()
	if got := familiesOf(t, in); !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

var (
	withTerms = mailOf(multipart("mixed", plainPart("see"), attached("t.pdf", "application/pdf", native.PDF("terms"))))
	quoting   = mailOf(plainPart("hello\n\nFrom May on\n"))
	inbox     = native.Mailbox(withTerms, quoting)
)

func TestEveryFileOfACollectionHasARow(t *testing.T) {
	folder := write(t, ".", files{
		"a.doc": native.DOC("old", ""), "b.docx": native.DOCX("new"), "c.htm": "<p>K\xf6ln", "d.pdf": native.Scan(), "e.png": "\x89PNG\xff", "f.pst": "!BDN\x00\xff",
		"g.txt": "K\xf6ln", "h.csv": "DocID,Body\n1,x", "i.zip": "PK\x03\x04 cut", "j.txt": "plain", "k/Inbox": inbox, "l.mbox": native.Mailbox(mailOf("\nalone\n")),
		"m.parquet": "PAR1\x15\x00\xff", "n.jsonl": `{"level":1}`, "o.jsonl": `{"id":"o","text":"row"}`,
	})
	for _, options := range []Options{{Extract: true}, {ExtractCollections: true}} {
		in := scan(t, folder, options)
		expectFamilies(t, in, "a.doc=old", "b.docx=new", "c.htm=Köln", "d.pdf is "+extract.Scanned, "e.png is an image", "f.pst is a mailbox that is no mbox file",
			"g.txt is text that is not UTF-8, and needs --encoding", "h.csv is a load file", "i.zip is damaged", "j.txt=plain",
			"k/Inbox/1.eml=see k/Inbox/1.eml/1-t.pdf=terms", "k/Inbox/2.eml=hello\n\nFrom May on", "l.mbox/1.eml=alone",
			"m.parquet is a Parquet file", `n.jsonl={"level":1}`, "o=row")
		if in.Extracted != (Extracted{Mails: 3, Files: 10, Attachments: 1, Unreadable: 7}) || in.Empty+in.Natives != 0 {
			t.Errorf("it counts %+v, %d as empty and %d as native", in.Extracted, in.Empty, in.Natives)
		}
	}
}

func TestAnInputThatIsNoCollectionIsHeldToMore(t *testing.T) {
	extracting := Options{Extract: true}
	expectError(t, write(t, ".", files{"a.txt": "K\xf6ln", "b.txt": "plain"}), extracting, "a.txt", "--encoding")
	expectError(t, write(t, ".", files{"a.csv": "DocID,Body\n1,x", "b.txt": "plain"}), extracting, `"a.csv" is a load file`)
	expectError(t, write(t, ".", files{"a.dat": "þidþ\x14þtextþ\n", "b.pdf": native.PDF("x")}), extracting, `"a.dat" is a load file`)
	expectError(t, write(t, "x.zip", files{"x.zip": native.ZIP("a.csv", "DocID,Path\n1,b.txt", "b.txt", "plain")}), extracting, `"x.zip/a.csv" is a load file`)
	expectError(t, write(t, ".", files{"a.png": "\x89PNG\xff"}), extracting, `"a.png" is an image`)
	expectFamilies(t, scan(t, write(t, ".", files{"a.eml": quoting, "b.htm": "<p>x"}), Options{ExtractCollections: true}), "a.eml="+strings.TrimSpace(quoting), "b.htm=<p>x")
}

func TestALoadFileMayNameNativeFiles(t *testing.T) {
	load := write(t, "load", files{"load": "id,family,path\n1,F,a.pdf\n2,G,b.png\n3,F,c.htm\n", "a.pdf": native.PDF("terms"), "b.png": "\x89PNG\xff", "c.htm": "<p>page"})
	expectError(t, load, Options{Extract: true}, "To have such files extracted")
	expectFamilies(t, scan(t, load, Options{Extract: true, PathColumn: "path"}), "1=terms 3=page", "2 is an image")
}

func TestAModuleThatTakesBytesGetsThem(t *testing.T) {
	terms, bundle := native.PDF("terms"), native.ZIP("a", "x")
	folder := write(t, ".", files{"a.pdf": terms, "b.kmz": bundle, "c.htm": "<p>x", "d.mbox": inbox})
	got := slices.Concat(groupsOf(t, scan(t, folder, Options{TakesBytes: true}))...)
	if want := []string{terms, bundle, "<p>x", withTerms, quoting}; !slices.EqualFunc(got, want, func(doc Document, want string) bool { return string(doc.Bytes) == want }) {
		t.Errorf("it gets %q", got)
	}
	expectGroups(t, scan(t, write(t, ".", files{"d.mbox": inbox}), Options{WholeFiles: true}), "d.mbox="+inbox)
	expectError(t, folder, Options{}, `"a.pdf" is a PDF`, `declares "extracted" or "bytes"`)
}

func TestAnArchiveCountsAsAFolderHoweverItIsGiven(t *testing.T) {
	locked := []byte(native.ZIP("l.txt", "secret"))
	locked[strings.Index(string(locked), "PK\x01\x02")+8] |= 1
	archive := native.ZIP("../up/a.pptx", native.PPTX("slide"), `b\c.txt`, "one", "b/c.txt", "two", ".DS_Store", "x", "e/", "", "in.zip", native.ZIP("m.mbox", inbox),
		"big.zip", withSize(native.ZIP("x", "x"), "\xfe\xff\xff\xff"), "lie.zip", withSize(native.ZIP("x", "longer"), "\x01\x00\x00\x00"), "lock.zip", string(locked))
	want := []string{
		"x.zip/b/c.txt(3)=two", "x.zip/b/c.txt=one", "x.zip/big.zip/x is " + tooPacked, "x.zip/in.zip/m.mbox/1.eml=see x.zip/in.zip/m.mbox/1.eml/1-t.pdf=terms",
		"x.zip/in.zip/m.mbox/2.eml=hello\n\nFrom May on", "x.zip/lie.zip/x is damaged", "x.zip/lock.zip/l.txt is encrypted", "x.zip/up/a.pptx=slide",
	}
	expectFamilies(t, scan(t, write(t, ".", files{"x.zip": archive}), Options{Extract: true}), want...)
	expectFamilies(t, scan(t, write(t, "x.zip", files{"x.zip": archive}), Options{Extract: true}), want...)
	var got []string
	for doc := range Unpack(Document{ID: "x.zip", Bytes: []byte(archive)}) {
		got = append(got, familyOf(Extract(doc)))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("a program gets %q", got)
	}
	expectFamilies(t, scan(t, StandardInput, Options{Extract: true, Stdin: strings.NewReader(inbox)}), "input/1.eml=see input/1.eml/1-t.pdf=terms", "input/2.eml=hello\n\nFrom May on")
}

func TestArchivesAreFollowedOnlySoDeep(t *testing.T) {
	nested := native.ZIP("a.txt", "deep")
	for range 20 {
		nested = native.ZIP("z", nested)
	}
	expectFamilies(t, scan(t, write(t, ".", files{"a.txt": "x", "z": nested}), Options{Extract: true}), "a.txt=x", "z"+strings.Repeat("/z", 17)+" is "+tooDeep)
}

func TestAnArchiveGivesOnlySoManyMessages(t *testing.T) {
	archive := native.ZIP("a.txt", "x", "box", strings.Repeat("From \nTo: a\n\n", 100_000))
	expectFamilies(t, scan(t, write(t, ".", files{"z": archive}), Options{Extract: true}), "z/a.txt=x", "z/box is "+tooPacked)
}

func TestWhatCaplineWroteIsLeftOutOfAnArchive(t *testing.T) {
	archive := native.ZIP("a.txt", "x", "job/job.json", `{"format":"capline-job"}`, "job/lock", "", "job/secret", "s", "token", "capline-customer-"+strings.Repeat("a", 50))
	in := scan(t, write(t, ".", files{"x.zip": archive}), Options{Extract: true})
	if expectFamilies(t, in, "x.zip/a.txt=x"); fmt.Sprint(in.Own) != "[x.zip/job x.zip/token]" {
		t.Errorf("it leaves out %q", in.Own)
	}
}

func TestAMailboxIsDividedWhereverItsStartsFall(t *testing.T) {
	const stretch = 256 << 10
	for shift := range 8 {
		long := mailOf(plainPart(""))
		long += strings.Repeat("x", stretch-len(native.Mailbox(long+"\n"))+shift-3) + "\n"
		box := native.Mailbox(long, quoting)
		if starts := messageStarts("", []byte(box)); len(starts) != 3 || !strings.HasPrefix(box[starts[1]:], "From ann") {
			t.Errorf("shifted by %d, it starts at %d", shift, starts)
		}
	}
	expectFamilies(t, scan(t, write(t, ".", files{"box": strings.ReplaceAll(inbox, "\n", "\r")}), Options{Extract: true}), "box/1.eml=see box/1.eml/1-t.pdf=terms", "box/2.eml=hello\n\nFrom May on")
	expectFamilies(t, scan(t, write(t, ".", files{"box": native.Mailbox("\nno\n", "\nheader\n")}), Options{Extract: true}), "box/1.eml=no", "box/2.eml=header")
	for _, from := range []string{"From list at example.org  Mon Jan  8 10:00:00 2024", "From ", "From - Mon Jan  8 10:00:00 2024\r"} {
		box := from + "\nFrom: a\nSubject: b\n\nFrom here on\nPS: c\n\n" + from + "\nFrom: d\nSubject: e\n\nf\n\n"
		expectFamilies(t, scan(t, write(t, ".", files{"list.txt": box}), Options{}), "list.txt/1.eml=From: a\nSubject: b\n\nFrom here on\nPS: c", "list.txt/2.eml=From: d\nSubject: e\n\nf")
	}
}

func TestANativeFileIsKnownByItsBytesInEitherForm(t *testing.T) {
	terms := native.PDF("terms")
	folder, mark := write(t, ".", files{"a.pdf": terms, "b.eml": withTerms}), string(markOf([]byte(terms)))
	raw, extracted := scan(t, folder, Options{TakesBytes: true}), scan(t, folder, Options{Extract: true})
	for in, want := range map[*Input][][]string{raw: {{"terms\n\n", mark}, {"Subject: deal\n\nsee\n", "terms\n\n", mark}}, extracted: {{mark}, {withTerms}, {mark}}} {
		read := in.OtherFormsReader(t.Context())
		for row := range in.Rows() {
			if got := must.Get(read(row)); fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want[row]) {
				t.Errorf("row %d has the other forms %q", row, got)
			}
		}
	}
	if source := extracted.SourceApart(t.Context()); string(must.Get(source(0)())) != terms || source(1) != nil {
		t.Error("an earlier release's list would not be compared with the file's bytes")
	}
	own := Extract(Document{Bytes: []byte(withTerms)})[1].Raw
	if got := fmt.Sprintf("%s %s", OtherForms([]byte(terms)), FormOfSource(own)); got != fmt.Sprintf("[terms\n\n %s] %[1]s", mark) {
		t.Errorf("a program's file has the forms %q", got)
	}
}

var collection = flag.String("collection", "", "`folder` that BenchmarkCollection reads")

// BenchmarkCollection is timed beside scripts/extraction_peer.py.
func BenchmarkCollection(b *testing.B) {
	if *collection == "" {
		b.Skip("it needs -collection")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(40)) // As the command does.
	for b.Loop() {
		must.Get(0, must.Get(Scan(b.Context(), *collection, Options{Extract: true})).Close())
	}
}
