package intake

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"

	"capline/internal/base/must"
)

const transport = "Received: from a.example by b.example; Mon, 2 Jan 2006 15:04:05 -0700\nMessage-ID: <1@a.example>\nMIME-Version: 1.0\n"

// mailOf has the subject "deal". The part begins with its own fields.
func mailOf(part string) string { return transport + "Subject: deal\n" + part }

func plainPart(text string) string { return "Content-Type: text/plain\n\n" + text }

func encodedPart(fields, content string) string {
	return fields + "\nContent-Transfer-Encoding: base64\n\n" + base64.StdEncoding.EncodeToString([]byte(content))
}

func attached(name, mediaType, content string) string {
	return encodedPart(fmt.Sprintf("Content-Type: %s\nContent-Disposition: attachment; filename=%q", mediaType, name), content)
}

func multipart(kind string, parts ...string) string {
	boundary := fmt.Sprintf("%s-%d-", kind, len(strings.Join(parts, "")))
	return fmt.Sprintf("Content-Type: multipart/%s; boundary=%q\n\n--%[2]s\n%s\n--%[2]s--\n", kind, boundary, strings.Join(parts, "\n--"+boundary+"\n"))
}

func rowsOfMail(source string) (rows []string) {
	for _, doc := range Extract(Document{ID: "m", Bytes: []byte(source)}) {
		if doc.Unreadable != "" {
			rows = append(rows, doc.ID+" is "+doc.Unreadable+string(doc.Bytes))
		} else {
			rows = append(rows, doc.ID+"="+strings.TrimPrefix(string(doc.Bytes), "Subject: deal\n\n"))
		}
	}
	return rows
}

func TestAMailReadsTheSameHoweverItWasSaved(t *testing.T) {
	const text = "Grüße aus Köln"
	latin := must.Get(charmap.ISO8859_1.NewEncoder().String(text))
	for name, source := range map[string]string{
		"8 bits":               mailOf(plainPart(text)),
		"CRLF":                 strings.ReplaceAll(mailOf(plainPart(text+"\n")), "\n", "\r\n"),
		"CR":                   strings.ReplaceAll(mailOf(plainPart(text)), "\n", "\r"),
		"CR CR LF":             strings.ReplaceAll(mailOf(plainPart(text)), "\n", "\r\r\n"),
		"a mark":               "\ufeff" + mailOf(plainPart(text)),
		"a mailbox's line":     "From ann@a.example Mon Jan  2 15:04:05 2006\n" + mailOf(plainPart(text)),
		"base64":               mailOf(encodedPart("Content-Type: text/plain; charset=utf-8", text)),
		"Latin-1 in base64":    mailOf(encodedPart("Content-Type: text/plain; charset=iso-8859-1", latin)),
		"Latin-1, unnamed":     mailOf("\n" + latin),
		"converted since":      mailOf("Content-Type: text/plain; charset=iso-8859-1\n\n" + text),
		"UTF-16":               mailOf(encodedPart("Content-Type: text/plain; charset=utf-16", encode(littleEndian, "\ufeff"+text))),
		"quoted-printable":     mailOf("Content-Type: text/plain; charset=iso-8859-1\nContent-Transfer-Encoding: Quoted-Printable\n\nGr=FC=DFe aus=\n K=F6ln"),
		"HTML":                 mailOf("Content-Type: text/html\n\n<html><head><title>x</title><style>p {}</style></head><p>Gr<b>&uuml;</b>&szlig;e\n aus&nbsp;Köln</p>"),
		"alternatives":         mailOf(multipart("alternative", plainPart(text), "Content-Type: text/html\n\n<i>"+text)),
		"a stub beside HTML":   mailOf(multipart("alternative", plainPart("See HTML."), "Content-Type: text/html\n\n<i>"+text)),
		"an inline image":      mailOf(multipart("related", "Content-Type: text/html\n\n<img src=cid:1>"+text, encodedPart("Content-Type: image/png\nContent-ID: <1>", "\x89PNG"))),
		"signed":               mailOf(multipart("signed", plainPart(text), attached("smime.p7s", "application/pkcs7-signature", "\x00"))),
		"no empty line":        mailOf(text),
		"a stray line":         transport + "stray words\nSubject: deal\n" + encodedPart("Content-Type: text/plain", text),
		"a type that is wrong": mailOf("Content-Type: ;;/\n\n" + text),
	} {
		if got := rowsOfMail(source); !slices.Equal(got, []string{"m=" + text + "\n"}) {
			t.Errorf("%s: got %q", name, got)
		}
	}
	inASCII := must.Get(japanese.ISO2022JP.NewEncoder().String("契約"))
	if got := rowsOfMail(mailOf("Content-Type: text/plain; charset=ISO-2022-JP\n\n" + inASCII)); got[0] != "m=契約\n" {
		t.Errorf("got %q", got)
	}
}

func TestAMailsBodyComesEarlyWhateverItsHeaders(t *testing.T) {
	fields := "Subject: =?iso-8859-1?q?K=F6ln?=\nDate: 2 Jan 2006\nX-Spam: no\nCc: cy@c.example\nFrom: Ann\n <ann@a.example>\n"
	const head = "From: Ann <ann@a.example>\n%sCc: cy@c.example\nDate: 2 Jan 2006\nSubject: Köln\n\nThe body.\n"
	many := strings.Repeat("bob@b.example, ", 200) + "dee@d.example"
	for to, want := range map[string]string{"bob@b.example": fmt.Sprintf(head, "To: bob@b.example\n"), many: fmt.Sprintf(head, "") + "\nTo: " + many + "\n"} {
		if got := rowsOfMail(strings.Repeat(transport, 40) + fields + "To: " + to + "\n\nThe body."); got[0] != "m="+want {
			t.Errorf("got %q", got)
		}
	}
}

func TestATextThatOnlyBeginsLikeMailIsLeftAlone(t *testing.T) {
	for _, text := range []string{
		"From: Ann\nSent: Monday\nTo: Bob\nSubject: deal\nImportance: High\n\nWords", "Received: 3 May 2020\nAccepted: 9 May 2020\n\nWords",
		"Received: from John Smith\nAmount: $50\n\nWords", "Message-ID: 17\nChannel: general\n\nWords", "Words\n" + transport, "Content-Type: text/html\n\nWords",
		strings.ReplaceAll(mailOf(plainPart("Words")), "\n", " ") + "\n",
	} {
		if NeedsExtracting(Document{ID: "a.txt", Bytes: []byte(text)}) {
			t.Errorf("%q is taken for mail", text)
		}
	}
}

func TestEveryAttachmentHasARow(t *testing.T) {
	inner := mailOf(multipart("mixed", plainPart("inner"), attached("b.txt", "text/plain", "deep")))
	whole := mailOf(multipart("mixed", plainPart("outer"),
		attached("note.txt", "application/octet-stream", "plain"), attached("note.txt", "text/plain; charset=koi8-r", "\xc4\xc1"),
		attached("../a/b.html", "application/octet-stream", "<p>page</p>"), "Content-Type: message/rfc822\n\n"+inner,
		attached("=?utf-8?q?K=C3=B6ln.pdf?=", "text/plain", "%PDF-1.4 words"), attached("a.bin", "application/x-thing", "\x00\x01\xff"),
		attached("photo.webp", "image/webp", "RIFF"), "Content-Type: text/csv\nContent-Transfer-Encoding: base64\n\nQUJDR",
		"Content-Type: text/csv\nContent-Transfer-Encoding: x-uuencode\n\nbegin", attached("old.eml", "application/octet-stream", mailOf(plainPart("saved"))), plainPart("footer")))
	want := []string{
		"m=outer\n\nfooter\n", "m/1-note.txt=plain", "m/2-note.txt=да", "m/3-.._a_b.html=page", "m/4=inner\n", "m/4/1-b.txt=deep", "m/5-Köln.pdf is damaged",
		"m/6-a.bin is a binary file", "m/7-photo.webp is an image", "m/8 is damaged", "m/9 is in an unknown transfer encoding", "m/10-old.eml=saved\n",
	}
	if got := rowsOfMail(whole); !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestWhatCannotBeReadSaysWhy(t *testing.T) {
	nested, deep := mailOf(plainPart("x")), plainPart("x")
	for range 40 {
		nested, deep = mailOf("Content-Type: message/rfc822\n\n"+nested), multipart("mixed", deep)
	}
	cut := mailOf(multipart("mixed", plainPart("x"), attached("a.txt", "text/plain", strings.Repeat("words ", 50))))
	for source, want := range map[string]string{
		mailOf(multipart("encrypted", plainPart("Version: 1"), plainPart("..."))):      "m is encrypted",
		mailOf(encodedPart("Content-Type: application/pkcs7-mime", "\x00")):            "m is encrypted",
		mailOf("Content-Type: multipart/mixed; boundary=a\n\n--b\n\nwords\n--b--\n"):   "m is damaged",
		mailOf("Content-Type: text/plain; charset=utf-7\n\nK+APY-ln"):                  "m is in a charset",
		mailOf(multipart("mixed", slices.Repeat([]string{plainPart("x")}, 10_001)...)): "m is a mail of over 10000 parts",
		mailOf(deep):       "m is damaged",
		nested:             "is nested over 16 deep",
		cut[:len(cut)-100]: "m/1-a.txt is cut short",
	} {
		if got := rowsOfMail(source); !strings.Contains(got[len(got)-1], want) {
			t.Errorf("got %.200q, want %q", got[len(got)-1], want)
		}
	}
}

func TestNoDamageToAMailCostsItsRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	whole := mailOf(multipart("mixed", multipart("alternative", plainPart("a"), "Content-Type: text/html\n\n<p>a"), attached("a.txt", "text/plain", "words")))
	for range 2000 {
		source := []byte(whole[:len(whole)-random.IntN(len(whole)-len(transport))])
		for range random.IntN(5) {
			source[len(transport)+random.IntN(len(source)-len(transport))] = "\n-=:; \"\x00\xff"[random.IntN(9)]
		}
		docs := Extract(Document{ID: "m", Bytes: source})
		if docs[0].ID != "m" || docs[0].Raw == nil || (len(docs[0].Bytes) == 0) == (docs[0].Unreadable == "") {
			t.Fatalf("%q gives %q", source, docs)
		}
	}
}

var withNote = mailOf(multipart("mixed", plainPart("see"), attached("note.txt", "text/plain", "noted"), attached("a.pdf", "application/pdf", "%PDF-1.4")))

func TestAttachmentsJoinTheirMailsFamily(t *testing.T) {
	const seen = "Subject: deal\n\nsee\n"
	folder := write(t, ".", files{"a.eml": withNote, "b.txt": "plain", "c.txt": mailOf("\nK\xf6ln")})
	in := scan(t, folder, Options{Extract: true})
	expectGroups(t, in, "a.eml="+seen+" a.eml/1-note.txt=noted a.eml/2-a.pdf=", "b.txt=plain c.txt=Subject: deal\n\nKöln\n")
	if in.Extracted != (Extracted{Mails: 2, Attachments: 2, Unreadable: 1}) || in.Empty != 0 {
		t.Errorf("it counts %+v, and %d as empty", in.Extracted, in.Empty)
	}
	if found := must.Get(in.Finder().Find(t.Context(), []string{"a.eml/2-a.pdf"})); found[0].Unreadable != "damaged" {
		t.Errorf("it finds %q", found)
	}

	cell := string(must.Get(json.Marshal(withNote)))
	in = scan(t, loadFile(t, `{"id":1,"family":"F","text":`+cell+"}\n"+`{"id":2,"text":`+cell+"}\n"+`{"id":3,"family":"F","text":"c"}`), Options{Extract: true})
	expectGroups(t, in, "1="+seen+" 1/1-note.txt=noted 1/2-a.pdf= 3=c", "2="+seen+" 2/1-note.txt=noted 2/2-a.pdf=")
	var families []string
	must.Get(0, in.NamedFamilies(func(name []byte, rows []uint32) error {
		families = append(families, fmt.Sprint(string(name), rows))
		return nil
	}))
	if fmt.Sprint(families) != "[F[0 1 2 6] 2[3 4 5]]" || in.IDType != 0 {
		t.Errorf("the families are %q, and the IDs' type is %d", families, in.IDType)
	}

	clash := loadFile(t, `{"id":"1","text":`+cell+"}\n"+`{"id":"1/1-note.txt","text":"c"}`)
	if _, err := Scan(t.Context(), clash, Options{Extract: true}); err == nil || !strings.Contains(err.Error(), "another document's") {
		t.Errorf("an ID that is taken gives %v", err)
	}
}

func TestAMailsOwnCharsetComesBeforeTheFlag(t *testing.T) {
	folder := write(t, ".", files{"a.eml": mailOf("Content-Type: text/plain; charset=koi8-r\n\n\xc4\xc1"), "b.eml": mailOf("\n\xe4\xe0")})
	expectGroups(t, scan(t, folder, Options{Extract: true, Encoding: "windows-1251"}), "a.eml=Subject: deal\n\nда\n b.eml=Subject: deal\n\nда\n")
}

func TestEachFormOfAMailGivesTheOther(t *testing.T) {
	folder := write(t, ".", files{"a.eml": withNote, "b.txt": "plain"})
	raw, extracted := scan(t, folder, Options{}), scan(t, folder, Options{Extract: true})
	expectGroups(t, raw, "a.eml="+withNote+" b.txt=plain")
	if extracted.Raw().Fingerprint != raw.Fingerprint || extracted.Fingerprint == raw.Fingerprint {
		t.Error("the fingerprints do not follow the forms")
	}
	texts := []string{"Subject: deal\n\nsee\n", "noted", string(markOf([]byte("%PDF-1.4")))}
	for in, want := range map[*Input][][]string{raw: {texts, nil}, extracted: {{withNote}, nil, nil, nil}} {
		read := in.OtherFormsReader(t.Context())
		for row := range in.Rows() {
			if got := must.Get(read(row)); fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want[row]) {
				t.Errorf("row %d has the other forms %q", row, got)
			}
		}
	}
	if got := OtherForms([]byte(withNote)); fmt.Sprintf("%q", got) != fmt.Sprintf("%q", texts) {
		t.Errorf("a program's mail has the other forms %q", got)
	}
}

func BenchmarkExtractingMail(b *testing.B) {
	words := strings.Repeat("Please see the agreement that is attached. ", 60)
	source := []byte(mailOf(multipart("mixed", multipart("alternative", plainPart(words), "Content-Type: text/html\n\n<p>"+words), attached("a.txt", "text/plain", words))))
	b.SetBytes(int64(len(source)))
	for b.Loop() {
		Extract(Document{Bytes: source})
	}
}
