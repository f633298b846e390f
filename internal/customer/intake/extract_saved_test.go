package intake

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/pdf"
	"capline/internal/lab/knownbugs"
	native "capline/internal/lab/natives"
)

// These files are as programs really save them, or as faults leave them.

const dealHead = "Subject: deal\n\n"

func TestAStubNeverStandsForAMailsBody(t *testing.T) {
	const stub = "To view the message, please use an HTML compatible email viewer!"
	chinese, thai := strings.Repeat("本合同存在重大风险。", 4), strings.Repeat("สัญญานี้มีความเสี่ยง", 3)
	both := func(plain, page string) string {
		return mailOf(multipart("alternative", plainPart(plain), "Content-Type: text/html\n\n<p>"+page))
	}
	expectRows(t, map[string][2]string{
		"Chinese":         {both(stub, chinese), dealHead + chinese},
		"Thai":            {both(stub, thai), dealHead + thai},
		"a stub in HTML":  {both(chinese, "Read this as text"), dealHead + "Read this as text\n\n" + chinese},
		"a short body":    {both(stub, "End it now."), dealHead + "End it now.\n\n" + stub},
		"one with a link": {both("See the *terms* <https://a.example>.", "See the <b>terms</b>."), dealHead + "See the *terms* <https://a.example>."},
	})
}

func TestWhatIsAddedToAMailWithoutMIMEIsToldFromItsBody(t *testing.T) {
	const unread = ", which Capline does not read"
	full := "M" + strings.Repeat("86)C", 15) + "\n"
	inApple := func(source string) string { return fmt.Sprintf("%-10d\n%s<?xml?>\n<plist/>\n", len(source), source) }
	encoded := mailOf(encodedPart("Content-Type: text/plain", "terms"))
	expectRows(t, map[string][2]string{
		"uuencode":      {mailOf("\nSee\nbegin 666 a b.txt\n" + full + "#86)C\n`\nend\nAnn"), dealHead + "See\n\nAnn | /1-a b.txt is in uuencode" + unread},
		"with no end":   {mailOf("\nSee\nbegin 644 a\n" + full + full), dealHead + "See | /1-a is in uuencode" + unread},
		"BinHex":        {mailOf("\nSee\n(This file must be converted with BinHex 4.0)\n\n:$f*TEQKPH\n#jdCA0:\n"), dealHead + "See | /1 is in BinHex" + unread},
		"only words":    {mailOf("\nWe\nbegin 100 days on\nAT NOON\n"), dealHead + "We\nbegin 100 days on\nAT NOON"},
		"a footer":      {encoded + "\n\n______\nThe list\n", dealHead + "terms\n\n______\nThe list"},
		"one of words":  {encoded + "\nSent to the list\n", dealHead + "terms\n\nSent to the list"},
		"1.emlx":        {inApple(encoded), dealHead + "terms"},
		"cut.emlx":      {inApple(encoded + "\n")[:len(encoded)+8], "is cut short"},
		"a page number": {"12\n" + encoded, "12\n" + encoded},
		"2.partial.emlx": {inApple(mailOf(multipart("mixed", plainPart("See"), "Content-Type: text/plain; name=a.txt\nX-Apple-Content-Length: 9\n\n"))),
			dealHead + "See | /1-a.txt is missing, since Apple Mail keeps it in a file of its own"},
	})
}

func TestEveryMessageOfAMailboxHasARow(t *testing.T) {
	one, two := mailOf(encodedPart("Content-Type: text/plain", "one"))+"\n", mailOf(encodedPart("Content-Type: text/plain", "two"))+"\n"
	for _, box := range []string{
		native.Mailbox(one, ">From bob Mon Jan  2 15:04:05 2006\n"+two), " " + native.Mailbox(one, two),
		"From \n" + one + "\nFrom \n>From bob\n>>From cy\n" + two,
	} {
		expectFamilies(t, scan(t, write(t, ".", files{"box": box}), Options{Extract: true}), "box/1.eml=one", "box/2.eml=two")
	}
	expectFamilies(t, scan(t, write(t, ".", files{"box": native.Mailbox(one, "no header\n")}), Options{Extract: true}), "box/1.eml=one", "box/2.eml=no header")
	const fence = "\x01\x01\x01\x01\n"
	mmdf := fence + one + fence + fence + two + fence
	expectFamilies(t, scan(t, write(t, ".", files{"box": mmdf, "a.txt": "x"}), Options{Extract: true}), "a.txt=x", "box is "+otherMailbox)
	expectError(t, write(t, ".", files{"box": mmdf}), Options{}, otherMailbox)
}

func TestAFileThatLostItsContentHasAProblem(t *testing.T) {
	zeros := strings.Repeat("\x00", 4096)
	folder := write(t, ".", files{"a.txt": "x", "b.pdf": "", "c.docx": zeros, "d.pdf": zeros + "%%EOF", "e": zeros, "f.txt": "", "g.htm": zeros,
		"h.eml": mailOf(multipart("mixed", plainPart("see"), attached("a.xlsx", "text/plain", "")))})
	for _, options := range []Options{{Extract: true}, {ExtractCollections: true}} {
		in := scan(t, folder, options)
		expectFamilies(t, in, "a.txt=x", "b.pdf is "+emptied, "c.docx is "+emptied, "d.pdf is "+emptied, "e is "+emptied, "f.txt=", "g.htm is "+emptied, "h.eml=see h.eml/1-a.xlsx is "+emptied)
		if in.Empty != 1 {
			t.Errorf("it counts %d as empty", in.Empty)
		}
	}
}

func TestNoFileOfAnArchiveIsLostOrMistaken(t *testing.T) {
	maildir := native.ZIP("M/cur/1", "in", "M/.Sent/cur/2", "sent", "M/.Sent/cur/.DS_Store", "x", ".git/HEAD", "x")
	in := scan(t, write(t, ".", files{"m.eml": mailOf(multipart("mixed", plainPart("see"), attached("z", "application/zip", maildir)))}), Options{Extract: true})
	if expectFamilies(t, in, "m.eml=see m.eml/1-z/1-1=in m.eml/1-z/2-2=sent"); in.Skipped != 2 {
		t.Errorf("it counts %d as skipped", in.Skipped)
	}
	twice := native.ZIP("i.zip", native.ZIP("y.txt", "inner"), "i.zip/y.txt", "outer")
	expectFamilies(t, scan(t, write(t, ".", files{"z": twice}), Options{Extract: true}), "z/i.zip(1)/y.txt=inner", "z/i.zip/y.txt=outer")
	long, nested := strings.Repeat("n", 390), native.ZIP("a.txt", "deep")
	for range 14 {
		nested = native.ZIP(long, nested)
	}
	if got := familiesOf(t, scan(t, write(t, ".", files{"a.txt": "x", "z": nested}), Options{Extract: true})); !strings.HasSuffix(got[1], pathTooLong) {
		t.Errorf("got %q", strings.ReplaceAll(got[1], long, "n"))
	}
}

func TestAFormsEntriesAreReadWhereverItKeepsThem(t *testing.T) {
	form := func(catalog, widgets string, fields ...string) string {
		return native.PDFOf(append([]string{"<< /Pages 2 0 R " + catalog + " >>", "<< /Type /Pages /Kids [3 0 R] /Count 1 >>", "<< /Type /Page /Parent 2 0 R /Annots [" + widgets + "] >>"}, fields...)...)
	}
	const listed, widget, options = "/AcroForm << /Fields [4 0 R] >>", "/Subtype /Widget /Rect [0 0 90 20]", " /FT /Ch /T (a) /Opt [[(1) (Rent)] [(2) (Sale)] [(3) (Gift)]] "
	expectRows(t, map[string][2]string{
		"shown twice": {form(listed, "5 0 R 6 0 R", "<< /FT /Tx /T (a) /V (Ann) /Kids [5 0 R 6 0 R] >>", "<< /Parent 4 0 R "+widget+" >>", "<< /Parent 4 0 R "+widget+" >>"), "Ann\nAnn"},
		"a list":      {form(listed, "4 0 R", "<< "+widget+options+"/Ff 2097152 /V [(1) (3)] >>"), "Rent\nGift"},
		"a choice":    {form(listed, "4 0 R", "<< "+widget+options+"/Ff 131072 /V (2) >>"), "Sale"},
		"one typed":   {form(listed, "4 0 R", "<< "+widget+options+"/Ff 393216 /V (Loan) >>"), "Loan"},
		"not listed":  {form("", "5 0 R", "<< /FT /Tx /T (a) /V (Ann) /Kids [5 0 R] >>", "<< /Parent 4 0 R "+widget+" >>"), "Ann"},
		"XFA":         {form("/NeedsRendering true /AcroForm << /Fields [] /XFA 4 0 R >>", "<< /Subtype /Text /Contents (Please wait) >>", native.Stream("", "<xdp/>")), "is " + pdf.DynamicForm},
	})
}

func TestAScanIsKnownHoweverItLiesOnItsPage(t *testing.T) {
	page := func(content string) string {
		return native.Page(content+" BT /F 8 Tf (ACME-1) Tj ET", "/XObject << /I 5 0 R /X 6 0 R >>", native.Stream("/Subtype /Image", "\x00"),
			native.Stream("/Subtype /Form /BBox [0 0 9 9] /Resources << /XObject << /I 5 0 R >> >>", "0 0 1 1 re f q 4 0 0 6 0 0 cm /I Do Q"))
	}
	const scanned = "is " + extract.Scanned
	expectRows(t, map[string][2]string{
		"with margins": {page("q 456 0 0 656 72 72 cm /I Do Q"), scanned},
		"a card":       {page("q 0 243 -153 0 300 72 cm /I Do Q"), scanned},
		"in a form":    {page("q 100 0 0 100 0 0 cm /X Do Q"), scanned},
		"in strips":    {page("q 600 0 0 0.1 0 0 cm " + strings.Repeat("/I Do 1 0 0 1 0 1 cm ", 600) + "Q"), scanned},
		"a logo":       {page("q 150 0 0 60 0 0 cm /I Do Q q 9 0 0 9 0 0 cm /X Do Q"), "ACME-1"},
	})
}

func TestAPDFWithAGapIsDamaged(t *testing.T) {
	random, lines := rand.New(rand.NewPCG(1, 2)), ""
	for range 100 {
		lines += fmt.Sprintf("(%x) ' ", random.Uint64())
	}
	content := "BT /F 5 Tf 6 TL 0 700 Td " + lines + "ET"
	pages := func(second string) string {
		const page = "<< /Type /Page /Parent 2 0 R /Resources << /Font << /F << /Subtype /Type1 /BaseFont /Helvetica >> >> >> /Contents %d 0 R >>"
		return native.PDFOf("<< /Pages 2 0 R >>", "<< /Type /Pages /Kids [3 0 R 4 0 R] /Count 2 >>", fmt.Sprintf(page, 5), fmt.Sprintf(page, 6), native.Stream("", content), second)
	}
	packed := native.Stream("", content)
	for name, whole := range map[string]string{"packed": pages(packed), "plain": pages(fmt.Sprintf("<< /Length %d >>\nstream\n%s\nendstream", len(content), content))} {
		if got := rowsOfFile("f", whole); strings.Count(got, "\n") != 200 {
			t.Errorf("%s and whole, it gives %.80q", name, got)
		}
		for at := strings.Index(whole, "6 0 obj") - 400; at < strings.LastIndex(whole, "endstream")-512; at += 200 {
			expectRows(t, map[string][2]string{fmt.Sprint(name, at): {whole[:at] + strings.Repeat("\x00", 512) + whole[at+512:], "is damaged"}})
		}
	}
	beside := func(entries, data string) string {
		return native.Page("BT /F 9 Tf (words) Tj ET", "", fmt.Sprintf("<< %s /Length %d >>\nstream\n%s\nendstream", entries, len(data), data), packed)
	}
	picture := beside("/Subtype /Image", strings.Repeat("\xff", 600))
	at := strings.LastIndex(picture, strings.Repeat("\xff", 100))
	expectRows(t, map[string][2]string{
		"from a picture on": {picture[:at] + strings.Repeat("\x00", 512) + picture[at+512:], "is damaged"},
		"a padded file":     {beside("/Type /EmbeddedFile", content+strings.Repeat("\x00", 512)), "words"},
	})
	end := strings.LastIndex(packed, "\nendstream")
	if got := rowsOfFile("f", pages(packed[:end-4]+packed[end:])); strings.Count(got, "\n") != 200 {
		t.Errorf("with no checksum it gives %.80q", got)
	}
	for _, whole := range []string{pages(packed), savedNative("open-rc4-128.pdf"), savedNative("open-aes-256.pdf")} {
		flipped := []byte(whole)
		flipped[strings.LastIndex(whole, "endstream")-40] ^= 4
		if got := rowsOfFile("f", string(flipped)); got != "is damaged" {
			t.Errorf("with one bit changed it gives %.80q", got)
		}
	}
}

func TestAWorkbooksTimesAreAsItShowsThem(t *testing.T) {
	var styles, cells string
	for i, cell := range [][2]string{{"46", "1.5625"}, {"164", "-0.5"}, {"20", "1.5625"}, {"165", "45413"}, {"166", "7"}} {
		styles, cells = styles+`<xf numFmtId="`+cell[0]+`"/>`, cells+fmt.Sprintf(`<c s="%d"><v>%s</v></c>`, i, cell[1])
	}
	const formats = `<numFmt numFmtId="164" formatCode="[Red][hh]:mm"/><numFmt numFmtId="165" formatCode="[$-409]mmm"/><numFmt numFmtId="166" formatCode="0&quot;[h]&quot;"/>`
	expectRows(t, map[string][2]string{"XLSX": {native.Office("xl/workbook.xml", `<sheet r:id="r1"/>`, "xl/_rels/workbook.xml.rels", native.Links("worksheet", "1.xml", "styles", "s.xml"),
		"xl/s.xml", formats+"<cellXfs>"+styles+"</cellXfs>", "xl/1.xml", cells), "37:30:00\t-12:00:00\t13:30:00\t2024-05-01\t7"}})
}

func TestAnEmbeddedFileOfLibreOfficeHasARow(t *testing.T) {
	object := native.Compound("package_stream", native.ZIP("mimetype", "x", "META-INF/manifest.xml", ""))
	expectRows(t, map[string][2]string{"DOCX": {native.Office("word/document.xml", native.Paragraph("see"), "word/_rels/document.xml.rels", native.Links("oleObject", "o.bin"), "word/o.bin", object),
		"see | /1 is an OpenDocument file or an e-book"}})
}

func TestASoundFileIsNotTakenForADamagedOne(t *testing.T) {
	plain := func(entries, data string) string {
		return fmt.Sprintf("<< %s /Length %d >>\nstream\n%s\nendstream", entries, len(data), data)
	}
	beside := func(stream string) string { return native.Page("BT /F 9 Tf (words) Tj ET", "", stream) }
	sentence := strings.Repeat("word ", 50) + "end"
	header, body, _ := strings.Cut(mailOf(encodedPart("Content-Type: text/plain", sentence)), "\n\n")
	body = strings.Join(strings.Fields(body), "")
	expectRows(t, map[string][2]string{
		"an encrypted PDF within": {beside(plain("/Type /EmbeddedFile", savedNative("open-aes-256.pdf"))), "words"},
		"a black inline picture":  {beside(plain("", "q 9 0 0 9 0 0 cm BI /W 16 /H 16 /BPC 8 /CS /G ID "+strings.Repeat("\x00", 256)+" EI Q")), "words"},
		"base64 joined by spaces": {header + "\n\n" + body[:76] + " " + body[76:152] + " " + body[152:] + "\n", dealHead + sentence},
	})
	if got := rowsOfFile("f", savedNative("open-object-streams.pdf")); !strings.Contains(got, "PRIVILEGED") {
		t.Errorf("a PDF with an owner's password and object streams gives %q", got)
	}
	const quoting = "The log has\nFrom bob Mon Jan  2 15:04:05 2006\nand no more"
	box := "From ann Mon Jan  2 15:04:05 2006\nMessage-ID: <1@example.com>\n\n" + quoting + "\n"
	expectFamilies(t, scan(t, write(t, ".", files{"box": box}), Options{Extract: true}), "box="+quoting)
}

func TestARowShowsThatSomePagesOfItsPDFWereScanned(t *testing.T) {
	const page = "<< /Type /Page /Parent 2 0 R /MediaBox [0 0 612 792] /Resources << /XObject << /I 7 0 R >> /Font << /F << /Subtype /Type1 /BaseFont /Helvetica >> >> >> /Contents %d 0 R >>"
	got := rowsOfFile("f", native.PDFOf("<< /Pages 2 0 R >>", "<< /Type /Pages /Kids [3 0 R 4 0 R] /Count 2 >>", fmt.Sprintf(page, 5), fmt.Sprintf(page, 6),
		native.Stream("", "BT /F 9 Tf 50 700 Td (cover) Tj ET"), native.Stream("", "q 612 0 0 792 0 0 cm /I Do Q"), native.Stream("/Subtype /Image", "\x00")))
	knownbugs.Expect(t, "partly-scanned-pdf-is-labelled-by-its-other-pages", got == "cover", fmt.Sprintf("a cover and a scanned page give %q", got))
}
