package intake

import (
	"encoding/json"
	"testing"
	"unicode/utf8"
)

// Documents are known by their text, so a line must give the same bytes as it did with encoding/json.
func FuzzALineReadsAsWithTheStandardDecoder(f *testing.F) {
	for _, text := range []string{`"a\nb\u00e9\ud83d\ude00\/"`, `"half \ud83d of \ude00 a \ud83d\u0041 pair\ud83d"`, `"\\u0041\\\u0042\b\f\r\t\"\ud83d\n\ude00"`, `"first","text":"second"`, `"\x"`, `12.50`, "\"\t\""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		line := []byte(`{"id":"a","text":` + text + `}`)
		var object map[string]any
		want, isString := "", false
		if json.Unmarshal(line, &object) == nil && len(object) == 2 && object["id"] == "a" && utf8.Valid(line) {
			want, isString = object["text"].(string)
		}
		got, err := new(jsonParser).parse(line)
		if isString && (err != nil || string(got.text) != want) || err == nil && !json.Valid(blankNaNs(line)) {
			t.Errorf("%s reads as %q, %v; want %q", line, got.text, err, want)
		}
	})
}
