package intake

import (
	"strings"
	"testing"
)

func TestAnInputCanBeReadAsTheLastReleaseMisreadIt(t *testing.T) {
	const indented = "{\n\"id\": 1,\n\"text\": \"a\"\n}"
	windows := Options{Encoding: "windows-1252"}
	for name, test := range map[string]reading{
		"a load file under the flag": {files: load("id,text\nKöln,é\n"), options: windows, want: "KÃ¶ln=Ã©"},
		"a shard under the flag":     {files: files{"a.jsonl": `{"id": 1, "text": "é"}`}, options: windows, want: "1=Ã©"},
		"a control character":        {files: files{"a.txt": "é\x07", "b.txt": "é"}, options: windows, want: "a.txt=Ã©\x07 b.txt=é"},
		"and with no flag":           {files: files{"a.txt": "é\x07"}, want: "a.txt=é\x07"},
		"indented JSON":              {files: files{"a.json": indented}, options: Options{TextColumn: "text"}, want: "a.json=" + indented},
		"a parent of none":           {files: load("id,parent,text\n1,-1,a\n2,,b\n3,-1,c\n4,2,d\n"), want: "1=a 3=c / 2=b 4=d"},
		"CR CR LF":                   {files: load("id,text\r\r\n1,a\r\r\n"), want: "1=a\r"},
		"a doubled quote":            {files: load("þidþ\x14þtextþ\nþ1þ\x14þaþþbþ\n"), want: "1=aþþb"},
		"a comma in a heading":       {files: load("id,\"Name, First\",text\n1,x, a\n"), want: "1=a"},
	} {
		t.Run(name, func(t *testing.T) {
			misread, err := scan(t, inputOf(t, test.files), test.options).Misread(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			expectGroups(t, misread, strings.Split(test.want, " / ")...)
		})
	}
}
