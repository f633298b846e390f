package intake

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"capline/internal/base/must"
	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/pdf"
	native "capline/internal/lab/natives"
)

// rowsOfFile writes each row as its text, or as "is" and why it has none.
func rowsOfFile(name, content string) string {
	var rows []string
	for _, doc := range Extract(Document{ID: name, Bytes: []byte(content)}) {
		row := strings.TrimSpace(string(doc.Bytes))
		if doc.Unreadable != "" {
			row += "is " + doc.Unreadable
		}
		rows = append(rows, strings.TrimSpace(strings.TrimPrefix(doc.ID, name)+" "+row))
	}
	return strings.TrimSpace(strings.Join(rows, " | "))
}

func expectRows(t *testing.T, cases map[string][2]string) {
	t.Helper()
	for name, c := range cases {
		if got := rowsOfFile(name, c[0]); got != c[1] {
			t.Errorf("%s gives %.300q, want %q", name, got, c[1])
		}
	}
}

// Other programs wrote the files in testdata/natives: pypdf and openpyxl.
func savedNative(name string) string {
	return string(must.Get(os.ReadFile(filepath.Join("testdata", "natives", name))))
}

func inFont(content, font string, further ...string) string {
	return native.Page("BT /G 10 Tf "+content+" ET", "/Font << /G 5 0 R >>", append([]string{font}, further...)...)
}

func TestAPDFGivesItsWordsHoweverTheyAreDrawn(t *testing.T) {
	page := func(content string) string { return native.Page("BT /F 10 Tf "+content+" ET", "") }
	const wide = "<< /Subtype /Type0 /Encoding /Identity-H /DescendantFonts [<< /W [1 9 500] >>] /ToUnicode 6 0 R >>"
	letters := native.Stream("", "2 beginbfchar <0001> <FB01> <0005> <0020> endbfchar 2 beginbfrange <0002> <0003> [<006E> <0065>] <0006> <0009> <05D0> endbfrange")
	whole := native.PDF("The lease ends")
	expectRows(t, map[string][2]string{
		"plain":          {whole, "The lease ends"},
		"kerned":         {page("[(Th) 20 (e) -280 (le) -30 (ase)] TJ"), "The lease"},
		"placed":         {page("(Th) Tj 11.67 0 Td (e) Tj 9 0 Td (lease) Tj 0 -12 Td (ends) Tj 12 TL (soon) '"), "The lease\nends\nsoon"},
		"turned":         {page("0 1 -1 0 9 9 Tm (Th) Tj 11.67 0 Td (e) Tj 0 -12 Td (end) Tj"), "The\nend"},
		"thickened":      {page("(all) Tj 0.3 0 Td (all) Tj"), "all"},
		"escaped":        {page(`(a\(b\) (c) \101\` + "\n" + `d) Tj <2045> Tj`), "a(b) (c) Ad E"},
		"stated":         {page("/Span << /ActualText (ti) >> BDC (x) Tj EMC (me) Tj"), "time"},
		"past an image":  {page("(a) Tj BI /W 1 ID (\x00 EI \xff\xfe) Tj EI 0 -20 Td (b) Tj"), "a\nb"},
		"in a form":      {native.Page("/X Do", "/XObject << /X 5 0 R >>", native.Stream("/Subtype /Form", "BT /F 9 Tf (within) Tj ET /X Do")), "within"},
		"mapped":         {inFont("<000100020003> Tj", wide, letters), "fine"},
		"from the right": {inFont("<00090008000500070006> Tj", wide, letters), "אב גד"},
		"Japanese":       {inFont("<8c5f96f141> Tj", "<< /Subtype /Type0 /Encoding /90ms-RKSJ-H /DescendantFonts [<< /Subtype /CIDFontType0 >>] >>"), "契約A"},
		"wrong offsets":  {strings.Replace(whole, "\n1 0 obj", "\n%shifted\n1 0 obj", 1), "The lease ends"},
		"late.pdf":       {"\r\n" + whole, "The lease ends"},
		"blank":          {native.Page("", ""), "is " + noWords},
		"with more": {native.PDFOf("<< /Pages 2 0 R /Names << /EmbeddedFiles << /Names [(a) << /F (a.pdf) /EF << /F 3 0 R >> >>] >> >> >>",
			"<< /Kids [<< /Annots [<< /Subtype /Text /Contents <FEFF004B00F6> >> << /Subtype /Widget /V (typed) >>] >>] >>", native.Stream("", whole)), "Kö\ntyped | /1-a.pdf The lease ends"},

		"scanned":     {native.Scan(), "is " + extract.Scanned},
		"only shapes": {inFont("<004100420043> Tj", wide, letters), "is " + pdf.NoLetters},
		"cut short":   {whole[:strings.Index(whole, "endstream")-9], "is damaged"},
		"a lost page": {whole[:strings.Index(whole, "4 0 obj")], "is damaged"},
	})
}

func TestAPDFIsReadUnlessItNeedsAPassword(t *testing.T) {
	for _, name := range strings.Fields("rc4-40 rc4-128 aes-128 aes-256-r5 aes-256") {
		expectRows(t, map[string][2]string{name: {savedNative("open-" + name + ".pdf"), "The lease ends in May.\nAsk Ann"}})
	}
	expectRows(t, map[string][2]string{"128": {savedNative("locked-aes-128.pdf"), "is encrypted"}, "256": {savedNative("locked-aes-256.pdf"), "is encrypted"}})
}

func TestFilesOfOfficeGiveWhatAPersonSees(t *testing.T) {
	const body = `<w:p><w:pPr><w:tabs><w:tab/></w:tabs></w:pPr><w:r><w:t>Le</w:t></w:r><w:r><w:t>ase</w:t><w:tab/><w:instrText>PAGE</w:instrText></w:r>` +
		`<w:del><w:delText>April</w:delText></w:del><w:ins><w:t>May</w:t></w:ins></w:p><mc:Choice><w:p><w:t>box</w:t></w:p></mc:Choice><mc:Fallback><w:p><w:t>box</w:t></w:p></mc:Fallback>`
	p := native.Paragraph
	expectRows(t, map[string][2]string{
		"DOCX": {native.Office("word/document.xml", body, "word/c.xml", p("Ask Ann"), "word/h.xml", encode(littleEndian, "\ufeff"+p("Privileged")), "word/s.xml", p("style"), "word/e/a.xlsx", native.XLSX("sum"),
			"word/_rels/document.xml.rels", native.Links("header", "/word/H.xml", "comments", "c.xml", "styles", "s.xml", "package", "e/a.xlsx", "header", "h.xml")),
			"Lease\tApril\tMay\nbox\nPrivileged\nAsk Ann | /1-a.xlsx sum"},
		"PPTX": {native.Office("ppt/presentation.xml", `<p:sldId id="1" r:id="r2"/><p:sldId id="2" r:id="r1"/>`, "ppt/_rels/presentation.xml.rels", native.Links("slide", "1.xml", "slide", "2.xml"),
			"ppt/1.xml", p("last"), "ppt/2.xml", p("first"), "ppt/_rels/2.xml.rels", native.Links("notesSlide", "../n.xml"), "n.xml", p("noted")), "first\nnoted\nlast"},
		"XLSX":       {savedNative("rent.xlsx"), "Rent\nDue\tSum\tRise\tPaid\n2024-05-01\t0.3\t3.5%\tTRUE\n2024-05-02 09:30:00\t1234567890123\ta & b\nAsk Ann\nNotes\nKöln"},
		"DOC":        {native.DOC("K\xf6ln \x13 HYPERLINK x \x14a\x1elink\x15\r1\x072\x07", "契約\r"), "Köln a-link\n1\t2\t契約"},
		"page.html":  {"<meta charset=koi8-r><title>Deal</title><script>x</script><p>\xc4<b>\xc1</b>", "Deal\n\nда"},
		"page":       {"\n<!DOCTYPE html><p>a &amp; b", "a & b"},
		"markup.txt": {"<html>a", "<html>a"},

		"no links": {native.ZIP("word/document.xml", p("bare")), "bare"},

		"no words":  {native.Office("word/document.xml", "<other>words</other>"), "is " + noWords},
		"a.html":    {"<script>write('words')</script>", "is " + noWords},
		"a.doc":     {`<?xml version="1.0"?><?mso-application progid="Word.Document"?><w:t>a</w:t>`, "is a file of Office that was saved as XML"},
		"pictures":  {native.Office("word/document.xml", "<w:p/>", "word/media/1.png", "\x89PNG"), "is " + extract.Scanned},
		"encrypted": {native.Compound("EncryptedPackage", "x"), "is encrypted"},
		"XLS":       {native.Compound("Workbook", "x"), "is an Excel workbook in the format of 2003"},
		"ODT":       {native.ZIP("mimetype", "x", "META-INF/manifest.xml", ""), "is an OpenDocument file or an e-book"},
		"cut short": {native.DOCX("words")[:200], "is damaged"},
		"bad XML":   {native.Office("word/document.xml", p("half")+"<w:p"), "is damaged"},
		"image":     {"\x89PNG\r\n", "is an image"},
	})
}

func TestAttachedFilesAreReadAtAnyDepth(t *testing.T) {
	note := mailOf(plainPart("boxed\n"))
	archive := native.ZIP("__MACOSX/._a.docx", "x", "in/a.docx", native.DOCX("word"), "box", native.Mailbox(note, note), "b.png", "\x89PNG")
	source := mailOf(multipart("mixed", plainPart("see"), attached("a.pdf", "text/plain", native.PDF("terms")), attached("all.zip", "application/zip", archive)))
	expectRows(t, map[string][2]string{"m": {source, "Subject: deal\n\nsee | /1-a.pdf terms | /2-all.zip/1-a.docx word | " +
		"/2-all.zip/2-box/1 Subject: deal\n\nboxed | /2-all.zip/2-box/2 Subject: deal\n\nboxed | /2-all.zip/3-b.png is an image"}})
}

// withSize has an archive of one file claim that it unpacks to so much.
func withSize(archive, littleEndian string) string {
	at := strings.LastIndex(archive, "PK\x01\x02") + 24
	return archive[:at] + littleEndian + archive[at+4:]
}

func TestAHostileFileGetsARowThatNamesTheLimit(t *testing.T) {
	const holder = "is an archive or a mailbox, whose files have rows of their own | "
	nested := native.ZIP("a.txt", "deep")
	for range 40 {
		nested = native.ZIP("z", nested)
	}
	looped := []byte(native.DOC("words", ""))
	looped[512+4], looped[512+5], looped[512+6], looped[512+7] = 1, 0, 0, 0
	claims := []byte(native.DOC("words", ""))
	copy(claims[40:], "\xff\xff\xff\x7f")
	expectRows(t, map[string][2]string{
		"a page tree that loops": {native.PDFOf("<< /Pages 2 0 R >>", "<< /Kids [2 0 R 2 0 R] >>"), "is damaged"},
		"arrays within arrays":   {native.PDFOf(strings.Repeat("[", 1<<20)), "is damaged"},
		"elements within others": {native.Office("word/document.xml", strings.Repeat("<a>", 1<<14)+native.Paragraph("deep")), "deep"},
		"a huge part":            {withSize(native.DOCX("a"), "\xfe\xff\xff\xff"), "is " + extract.TooSlow},
		"a huge member":          {withSize(native.ZIP("a", "a"), "\xfe\xff\xff\xff"), holder + "/1-a is " + extract.TooLarge},
		"a member that lies":     {withSize(native.ZIP("a", "longer"), "\x01\x00\x00\x00"), holder + "/1-a is damaged"},
		"archives in archives":   {nested, holder + strings.Repeat("/1-z", 17) + " is nested over 16 deep"},
		"sectors that loop":      {string(looped), "is damaged"},
		"a huge directory":       {string(claims), "is damaged"},
		"a bomb before a file":   {native.ZIP("a", withSize(native.DOCX("a"), "\xfe\xff\xff\xff"), "b", native.PDF("sound")), holder + "/1-a is " + extract.TooSlow + " | /2-b sound"},
	})
}

func sampleNatives() []string {
	return []string{
		native.PDF("The lease ends"), native.Scan(), savedNative("open-rc4-128.pdf"), savedNative("rent.xlsx"), native.DOCX("a"), native.PPTX("a"), native.DOC("a", "b")[:3072],
		native.DOC("a", "b"), native.ZIP("a", native.PDF("a"), "b", native.Mailbox(withNote, withNote)),
	}
}

func checkRows(t *testing.T, content []byte) {
	for i, doc := range Extract(Document{ID: "f", Bytes: content}) {
		if i == 0 && doc.ID != "f" || doc.Raw != nil && !utf8.Valid(doc.Bytes) || len(doc.Bytes) > 0 && doc.Unreadable != "" {
			t.Fatalf("%q gives %q", content, doc)
		}
	}
}

func TestNoDamageToAFileCostsItsRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, whole := range sampleNatives() {
		for range 30 {
			content := []byte(whole)
			for range 1 + random.IntN(4) {
				content[8+random.IntN(min(len(content), 1600)-8)] = byte(random.Uint32())
			}
			checkRows(t, slices.Clip(content))
		}
	}
}

func FuzzExtract(f *testing.F) {
	for _, whole := range sampleNatives() {
		f.Add([]byte(whole))
	}
	f.Fuzz(checkRows)
}
