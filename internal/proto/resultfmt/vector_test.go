package resultfmt

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"capline/internal/base/must"
)

var tagger = Layout{Fields: []string{"tags", "embedding"}, Vectors: []string{"embedding"}}

func TestAVectorIsStoredAsItsBytesAndShownAsNumbers(t *testing.T) {
	const line = `["ok",["a", 2],"AACAP83MzL2VvzMz"]`
	stored := must.Get(tagger.Store(line))
	if want := len(`["ok",["a",2],3]`) + 1 + 3*4; len(stored) != want {
		t.Errorf("it takes %d bytes, not %d", len(stored), want)
	}
	record := must.Get(tagger.Read(stored))
	tags, embedding := record.Fields[0], record.Fields[1]
	if tags.Text() != `["a",2]` || embedding.Text() != "[1,-0.1,4.1850928e-08]" || !slices.Equal(embedding.Vector[:2], []float32{1, -0.1}) {
		t.Errorf("got %s and %s", tags.Text(), embedding.Text())
	}
	if got := string(record.Line()); got != `["ok",["a",2],"AACAP83MzL2VvzMz"]` {
		t.Errorf("summarize would be given %s", got)
	}
	for value, want := range map[string]string{`null`: "null", `""`: "[]"} {
		if got := must.Get(tagger.Read(must.Get(tagger.Store(`["ok",1,` + value + `]`)))).Fields[1].AppendJSON(nil); string(got) != want {
			t.Errorf("%s is shown as %s", value, got)
		}
	}
}

func TestABadVectorIsRefused(t *testing.T) {
	for _, value := range []string{`"AADAfw=="`, `"AACAfw=="`, `"AACA"`, `"not base64"`, `[0,0,0,0]`, `3`} {
		if _, err := tagger.Store(`["ok",1,` + value + `]`); !errors.Is(err, ErrBadOutput) {
			t.Errorf("%s: got %v", value, err)
		}
	}
	for _, stored := range []string{"[\"ok\",1,2]\n1234", "[\"ok\",1,-1]\n", "[\"ok\",1,\"x\"]\n", "[\"ok\",1,1]\n\x00\x00\xc0\x7f"} {
		if _, err := tagger.Read(stored); err == nil {
			t.Errorf("%q was read", stored)
		}
	}
}

func TestAStringsTextIsWhatEncodingJSONReads(t *testing.T) {
	parts := []string{``, `a`, `é`, `\n`, `\"`, `\\`, `\/`, `\u0041`, `\ud83d`, `\ude00`}
	for n := range 10_000 {
		var want string
		value := []byte(`"` + parts[n%10] + parts[n/10%10] + parts[n/100%10] + parts[n/1000] + `"`)
		if err := json.Unmarshal(value, &want); err != nil || (Field{Value: value}).Text() != want {
			t.Fatalf("%s is shown as %q, and not %q: %v", value, Field{Value: value}.Text(), want, err)
		}
	}
}
