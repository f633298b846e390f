package intake

import (
	"slices"
	"testing"
)

func TestADocumentThatAnEarlierReleaseMisreadIsKnownAsThatReleaseSentIt(t *testing.T) {
	const indented = "{\n  \"id\": 1,\n  \"text\": \"a\"\n}\n"
	wide := encode(littleEndian, sentence+"\x00") + "\n"
	for name, test := range map[string]reading{
		"UTF-8 under the flag":  {files: files{"a.txt": "é\x07"}, options: Options{Encoding: "windows-1252"}, want: "Ã©\x07"},
		"and with it left out":  {files: load("id,text\n1,é\n"), want: "Ã©"},
		"UTF-16 taken as bytes": {files: files{"a.txt": wide}, options: Options{Encoding: "utf-16le"}, want: wide},
		"indented JSON":         {files: files{"a.json": indented}, options: Options{TextColumn: "text"}, want: indented},
		"CR CR LF":              {files: load("id,text\r\r\n1,a\r\r\n"), want: "a\r"},
		"a doubled quote":       {files: load("þidþ\x14þtextþ\nþ1þ\x14þaþþbþ\n"), want: "aþþb"},
		"a comma in a heading":  {files: load("id,\"Name, First\",text\n1,x, a\n"), want: "a"},
	} {
		var all Texts
		for texts, err := range scan(t, inputOf(t, test.files), test.options).EarlierTexts(t.Context(), func(uint32) bool { return true }) {
			if err != nil {
				t.Fatal(err)
			}
			all = append(all, texts...)
		}
		if !slices.Contains(all, exactText([]byte(test.want))) {
			t.Errorf("%s: it is not known as %q", name, test.want)
		}
	}
}
