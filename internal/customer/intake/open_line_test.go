package intake

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
)

var byNumbers = Options{NoHeader: true, IDColumn: "1", TextColumn: "2", Separator: ","}

func TestAnExportJoinedToAnOpenLineIsRefused(t *testing.T) {
	const refusal = "the last line has no end"
	for _, wide := range wideCharsets {
		others := []string{
			"id,text\nB1,bb\n", "id,text\nB1,b", "\ufeffText\tDocID\r\n中文\tB1\r\n", "id,\"Date\nSent\",text\nB1,,b",
			"\xfeBegDoc\xfe\x14\xfeText\xfe\r\n\xfeB1\xfe\x14\xfeb\xfe\r\n", "Nummer;Inhalt\nB1;der Vertrag ist zu Ende\n",
			`{"id": "B1", "text": "b"}` + "\n",
		}
		for _, other := range wideCharsets {
			if len(encode(other, "a")) == len(encode(wide, "a")) && other != wide {
				others = append(others, encode(other, "\ufeffid,text\nB1,b"))
			}
		}
		for _, other := range others {
			for _, above := range []string{"A1,a", "A1,合同", "A0," + strings.Repeat("a", 40_000) + "\nA1,"} {
				t.Run(fmt.Sprintf("%v %.9q %q", wide, above, other), func(t *testing.T) {
					expectError(t, loadFile(t, encode(wide, "\ufeffid,text\n"+above)+other), Options{}, refusal)
				})
			}
		}
		expectError(t, loadFile(t, encode(wide, "\ufeffA1,a")+rowsOf("B%d,the lease is at an end", 0, 2)), byNumbers, refusal)
		expectError(t, loadFile(t, encode(wide, "\ufeffno,msg\nA1,a")+"no,msg\n1,b"), Options{IDColumn: "no", TextColumn: "msg"}, refusal)
	}
	expectError(t, loadFile(t, encode(wideCharsets[1], "id,text\nA1,a")+"id,text\nB1,b"), Options{Encoding: "utf-16be"}, refusal)
}

func TestAnOpenLineIsReadInAnyScript(t *testing.T) {
	var everyLetter strings.Builder
	for r := rune(0x4e00); r < 0xa000; r++ {
		everyLetter.WriteRune(r)
	}
	for _, text := range []string{
		"《合同》以上各类摩托车不得上路，图纸在桌上", "ぼくはその上にいたのでしたぼくはその上にいた", "ਬਹੁਤ……ਬਹੁਤ……", "ગુજરાતી", "बहुत अच्छा",
		"മലയാളം", "ชาวไทย", "계약서ㅋㅋ", "Њујорк", "عقد", "fine 👍", everyLetter.String(),
	} {
		for _, wide := range wideCharsets {
			for header, options := range map[string]Options{"id,text\n": {}, "": byNumbers} {
				in := scan(t, loadFile(t, encode(wide, "\ufeff"+header+"A1,"+text)), options)
				if got := groupsOf(t, in); len(got) != 1 || string(got[0][0].Bytes) != text {
					t.Errorf("%.40q is misread", text)
				}
			}
		}
	}
}

// A text that was garbled before it was exported has the bytes of an export.
func TestAGarbledTextIsReadIfItsLineEnds(t *testing.T) {
	wide := wideCharsets[0]
	garbled := string(unspelled(wide, []byte("id,text\nB1,bb\n")))
	for _, row := range []string{garbled + "\r\n", `"` + garbled + `"`} {
		if in := scan(t, loadFile(t, encode(wide, "\ufeffid,text\nA1,"+row)), Options{}); in.Documents != 1 {
			t.Errorf("%q is %d documents", row, in.Documents)
		}
	}
}

func TestAnExportInUTF16BelowANarrowOneIsRefused(t *testing.T) {
	dat := func(volume string) string { return "þidþ\x14þtextþ\r\nþ" + volume + "1þ\x14þthe leaseþ" }
	expectError(t, loadFile(t, encode(charmap.Windows1252, dat("A")+"\r\n")+encode(wideCharsets[0], "\ufeff"+dat("B"))), Options{}, "zero bytes")
	expectError(t, loadFile(t, "id,text,Note\nA1,a,\n"+encode(wideCharsets[1], "B1,b,\n")), Options{}, "zero bytes")
	if in := scan(t, loadFile(t, "id,text\nA1\x00\x00,a\x00b\n"), Options{}); in.Documents != 1 {
		t.Errorf("a padded ID gives %d documents", in.Documents)
	}
}
