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
		for _, row := range []string{"B1,bb\n", "B1,b", "2,\xba\xcf\xcd\xac"} {
			expectError(t, loadFile(t, encode(wide, "\ufeffA1,a")+row), byNumbers, refusal)
		}
		expectError(t, loadFile(t, encode(wide, "\ufeffno,msg\nA1,a")+"no,msg\n1,b"), Options{IDColumn: "no", TextColumn: "msg"}, refusal)
	}
	expectError(t, loadFile(t, encode(wideCharsets[1], "id,text\nA1,a")+"id,text\nB1,b"), Options{Encoding: "utf-16be"}, refusal)
}

func TestAnOpenLineIsReadInAnyScriptIfNeedBeWithTheFlagThatIsNamed(t *testing.T) {
	var everyLetter strings.Builder
	for r := rune(0x4e00); r < 0xa000; r++ {
		everyLetter.WriteRune(r)
	}
	// Those in doubt end in the bytes of a separator and of text.
	for text, inDoubt := range map[string]bool{
		"《合同》以上各类摩托车不得上路，图纸在桌上": true, "ชาวไทย": false, "ぼくはその上にいたのでしたぼくはその上にいた": true, "ਬਹੁਤ……ਬਹੁਤ……": true,
		"合同五月到期": false, "契約は五月に終了します。": false, "ગુજરાતી": false, "बहुत अच्छा": true,
		"മലയാളം": false, "계약서ㅋㅋ": false, "Њујорк": false, "عقد": false, "fine 👍": false, everyLetter.String(): true,
	} {
		for _, wide := range wideCharsets {
			for header, options := range map[string]Options{"id,text\n": {}, "": byNumbers} {
				path := loadFile(t, encode(wide, "\ufeff"+header+"A1,"+text))
				if inDoubt {
					expectError(t, path, options, "--joined no")
					options.Joined = "no"
				}
				in := scan(t, path, options)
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
	garbled, _ := wide.NewDecoder().String("id,text\nB1,bb\n")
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
