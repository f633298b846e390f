package inference

import (
	"encoding/json"
	"fmt"
	"testing"

	"capline/internal/base/must"
)

// scripted has a field's form write what a model would that wants to reply with a text, and has no second choice.
func scripted(kind, document, text string) string {
	w := open("prompt", fmt.Sprintf(`{"fields": [{"name": "a", "type": %q, "prompt": "Well?"}]}`, kind)).task.(*survey).items[0].writer
	script := append(w.encode(text), w.Chat.Ends[0])
	r := &reply{writer: w, document: document}
	r.model = scriptedModel(func() []float32 {
		logits := make([]float32, w.Decoder.Vocabulary)
		logits[script[min(r.written, len(script)-1)]] = 1
		return logits
	})
	return string(must.Get(json.Marshal(w.form.write(r))))
}

type scriptedModel func() []float32

func (s scriptedModel) predict([]uint32) []float32 { return s() }
func (s scriptedModel) best(_, _ []uint32) uint32  { return uint32(highest(s())) }

func TestWhatAModelWritesBecomesItsValue(t *testing.T) {
	const document = "In 2001 we paid\nthe \"firm\" a lot."
	for _, c := range [][3]string{
		{"number", " $12,500.50 in all", "12500.5"}, {"number", " -3.", "-3"}, {"number", " 12, or so", "12"}, {"integer", " 7.9", "7"},
		{"number", " 1000000000000000000", "null"}, {"number", " 3.14159265358979", "3.141592653"}, {"number", "None", "null"},
		{"date", " March 4, 2001.", `"2001-03-04"`}, {"date", " 04 March 2002", `"2002-03-04"`}, {"date", "2001-12-31", `"2001-12-31"`}, {"date", " May 1, 2023", "null"},
		{"text", "None.", "null"}, {"text", "None of\n\nthem", `"None of them"`}, {"text", "", "null"},
		{"list", `Ann", "Bo", "ann", "Cy"]`, `["Ann","Bo"]`}, {"list", `None"]`, "null"}, {"list", `Ann", "B`, `["Ann"]`},
		{"quote", `we paid the "firm" a" it says`, `"we paid\nthe \"firm\" a"`}, {"quote", "a lot. And more", `"a lot."`}, {"quote", "None", "null"},
	} {
		if got := scripted(c[0], document, c[1]); got != c[2] {
			t.Errorf("as a %s, %q gives %s", c[0], c[1], got)
		}
	}
}
