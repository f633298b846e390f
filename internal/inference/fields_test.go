package inference

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"capline/internal/base/must"
	"capline/internal/proto/included"
)

func refusalOf(task, params string) error {
	_, err := Open(hostOf(fileOf(task)), []byte(params))
	return err
}

type declared struct {
	Fields, Columns []string
	Types           map[string]string
	Bytes           int `json:"result_bytes"`
	Seconds         int `json:"least_seconds"`
	Declines        bool
}

func describe(m *Model) (d declared) {
	var out bytes.Buffer
	must.Get(0, errors.Join(m.Describe(&out), json.Unmarshal(out.Bytes(), &d)))
	return d
}

// rowOf is nil for a document that is declined. It checks that the line has the declared size.
func rowOf(t *testing.T, m *Model, document string) map[string]any {
	t.Helper()
	printed, d := line(t, m, document), describe(m)
	if printed == `"too long"`+"\n" && d.Declines {
		return nil
	}
	var values []any
	if err := json.Unmarshal([]byte(printed), &values); err != nil || len(values) != 1+len(d.Fields) || len(printed) > d.Bytes && d.Types["at"] != "integers" {
		t.Fatalf("the line is %s, where %+v is declared: %v", printed, d, err)
	}
	row := map[string]any{"label": values[0]}
	for i, name := range d.Fields {
		row[name] = values[1+i]
	}
	return row
}

func noise(dice *rand.Rand, words int) string {
	parts := []string{"the", "Zoë", "\"q\"", "a\\b", "\x01", "\n\n", "12,500.50", "日本語", "👩", "1999", "</s>", "\u2028", "=1+1", "of"}
	var text strings.Builder
	for range words {
		text.WriteString(parts[dice.IntN(len(parts))] + " ")
	}
	return text.String()
}

// The model has random weights, so nothing but the constraints makes its values valid.
func TestEveryValueIsValidWhateverTheModelWouldWrite(t *testing.T) {
	var fields []string
	for _, kind := range []string{"text", "list", "quote", "date", "number", "integer", "boolean"} {
		most := map[string]string{"text": `, "max_tokens": 20`, "list": `, "max_tokens": 20`, "quote": `, "max_tokens": 9`}[kind]
		fields = append(fields, fmt.Sprintf(`{"name": "a_%s", "type": %[1]q, "prompt": "Well?", "optional": false%s}`, kind, most))
	}
	m, dice := open("prompt", `{"long": "windows", "fields": [`+strings.Join(fields, ",")+`]}`), rand.New(rand.NewPCG(1, 2))
	dates := map[any]bool{}
	for i := range 24 {
		document := noise(dice, 1+i*2) + "end"
		row := rowOf(t, m, document)
		quote, at := row["a_quote"].(string), int(row["a_quote_at"].(float64))
		if quote == "" || !strings.HasPrefix(string([]rune(document)[at:]), quote) {
			t.Errorf("%q is not at %d of %q", quote, at, document)
		}
		if _, err := time.Parse(time.DateOnly, row["a_date"].(string)); err != nil {
			t.Error(err)
		}
		dates[row["a_date"]] = true
		_, isNumber := row["a_number"].(float64)
		_, isBoolean := row["a_boolean"].(bool)
		whole, text := row["a_integer"].(float64), row["a_text"].(string)
		if !isNumber || !isBoolean || whole != float64(int64(whole)) || text != oneLine(text) || row["label"] != fmt.Sprint(row["a_boolean"]) {
			t.Errorf("the row is %v", row)
		}
		for _, item := range row["a_list"].([]any) {
			if item != oneLine(item.(string)) || item == "" {
				t.Errorf("the list is %q", row["a_list"])
			}
		}
	}
	if len(dates) < 2 {
		t.Errorf("every document has the date %v", dates)
	}
}

func TestADateMayBeginJustAsSomeDayDoes(t *testing.T) {
	starts := map[string]bool{}
	for day := time.Date(1896, 1, 1, 0, 0, 0, 0, time.UTC); day.Year() < 1913; day = day.AddDate(0, 0, 1) {
		for _, layout := range dateLayouts {
			for text, end := day.Format(layout), 1; end <= len(text); end++ {
				starts[text[:end]] = true
			}
		}
	}
	for start := range starts {
		if !beginsDate(start) {
			t.Errorf("%q is refused", start)
		}
	}
	for _, text := range []string{"1900-02-29", "2001-13", "2001-04-31", "2001-02-3", "2001-00", "3001", "February 30", "February 29, 1900", "May 5, 3", "May 5, 20011", "5/", "0 ", "Mayo", "-"} {
		if beginsDate(text) {
			t.Errorf("%q is allowed", text)
		}
	}
	for text, want := range map[string]bool{"on 3/4/01": true, "20010304": true, "in December 2000, for March": true, "call 555 1234": false, "": false} {
		if namesYear(text, 2001) != want {
			t.Errorf("%q is taken to name 2001: %v", text, !want)
		}
	}
}

func TestAListEndsAtItsBracketOrAtARepeat(t *testing.T) {
	for text, want := range map[string]string{
		`["Ann", "Bo`: `["Ann"] false`, `["Ann", "a]b"] or "x"`: `["Ann" "a]b"] true`, `["A \"B\"", "c", "C", "d"`: `["A \"B\"" "c"] true`, `["a\q", "b\`: `["a\\q"] false`,
	} {
		if items, isDone := itemsOf(text); fmt.Sprintf("%q %v", items, isDone) != want {
			t.Errorf("%s gives %q, %v", text, items, isDone)
		}
	}
	if got := fitList([]string{"None", "a", "A", strings.Repeat("b", 30), "c"}, 30); !slices.Equal(got, []string{"a", "c", ellipsis}) {
		t.Errorf("the list is %q", got)
	}
}

func TestARepetitionIsStoppedAndTakenOff(t *testing.T) {
	w := open("prompt", `{"fields": [{"name": "a", "type": "text", "prompt": "Well?"}]}`).task.(*survey).items[0].writer
	r := &reply{writer: w}
	for _, token := range w.encode("Q:" + strings.Repeat("~|^", 20)) {
		r.take(token, w.Tokenizer.Spell(token))
		if r.stopRepeating() {
			break
		}
	}
	if r.text != "Q:~|^" {
		t.Errorf("the text is %q", r.text)
	}
}

func TestAQuoteCrossesLineBreaksAndBeginsAtAWord(t *testing.T) {
	q := newQuotation("Repay it.  We \r\npay now")
	for _, piece := range []string{" We", " pay", " ", "now"} {
		if !q.allows(piece) || q.allows("x") {
			t.Fatalf("%q is refused, or x allowed", piece)
		}
		q.take(piece)
	}
	if found := q.places[0]; q.document[found.start:found.end] != "We \r\npay now" || q.allows(" ") || newQuotation("Repay it").allows("pay") {
		t.Errorf("it found %v", q.places)
	}
}

const threeLabels = `"fields": [{"name": "a", "type": "label", "prompt": "Q or Z?", "labels": ["Q", "Z"], "wins": "Z"},
	{"name": "b", "type": "label", "prompt": "X or J or K?", "labels": ["X", "J", "K"], "wins": []}, {"name": "c", "type": "text", "prompt": "Why?", "max_tokens": 4}]`

func TestAFieldGetsWhatItsQuestionAloneWouldAndTheDocumentIsReadOnce(t *testing.T) {
	m, document := open("prompt", `{"prompt": "Read: {document}", `+threeLabels+`}`), strings.Repeat("~", 100)
	row, alone := rowOf(t, m, document), rowOf(t, open("prompt", `{"prompt": "Read: {document}\n\nX or J or K?", "labels": ["X", "J", "K"]}`), document)
	if row["b"] != alone["label"] || row["b_score"] != alone["score"] || row["label"] != row["a"] {
		t.Errorf("the row is %v, and alone %v", row, alone)
	}
	a := m.answer([]byte(document))
	for _, later := range a.fields[1:] {
		if shared := sharedLength(a.fields[0].tokens, later.tokens); shared < len(document)+len("Read:") {
			t.Errorf("two questions share only %d tokens", shared)
		}
	}
}

func TestQuestionsThatShareADocumentsTokensHaveThoseThatEachWouldAlone(t *testing.T) {
	s := must.Get(open("prompt", `{`+threeLabels+`}`).task.given(nil)).(*survey)
	dice, spliced := rand.New(rand.NewPCG(9, 10)), 0
	for _, i := range s.items {
		i.conversation().room = 500
	}
	for range 200 {
		text := noise(dice, 40+dice.IntN(90)) + strings.Repeat([]string{" ", "\n", "e", "日"}[dice.IntN(4)], dice.IntN(3)*dice.IntN(100))
		for _, i := range s.items {
			c := i.conversation()
			if c.shared.text == text && c.shared.withTail(c.tokenizeTail(text)) != nil {
				spliced++
			}
			got, isCut := c.tokenize(text)
			if want, wasCut := c.tokenizeWhole(text); !slices.Equal(got, want) || isCut != wasCut {
				t.Fatalf("%q has the tokens\n%v, not\n%v", text, got, want)
			}
		}
	}
	if spliced < 100 {
		t.Errorf("only %d shared their tokens", spliced)
	}
}

func TestUnderFieldsNothingIsCutUnasked(t *testing.T) {
	whole, cut, windows := open("prompt", `{`+threeLabels+`}`), open("prompt", `{"long": "cut", `+threeLabels+`}`), open("prompt", `{"long": "windows", "max_windows": 2, `+threeLabels+`}`)
	if a, b := describe(whole), describe(windows); !slices.Equal(a.Fields, b.Fields) || !slices.Equal(a.Fields, describe(cut).Fields) || b.Seconds < 2*a.Seconds {
		t.Errorf("it declares %+v, and with windows %+v", a, b)
	}
	declined := map[*Model]int{}
	for length := 100; length < 500; length += 13 {
		document := strings.Repeat("~", length)
		row, ofCut, ofWindows := rowOf(t, whole, document), rowOf(t, cut, document), rowOf(t, windows, document)
		if (row == nil) != ofCut["truncated"] || row != nil && (!reflect.DeepEqual(row, ofCut) || !reflect.DeepEqual(row, ofWindows)) {
			t.Fatalf("%d bytes give %v, cut %v, and in windows %v", length, row, ofCut, ofWindows)
		}
		if row == nil {
			declined[whole]++
		}
		if ofWindows == nil {
			declined[windows]++
		}
	}
	if declined[windows] == 0 || declined[whole] <= declined[windows] || rowOf(t, windows, strings.Repeat(" ", MostBytes+1)) != nil {
		t.Errorf("%d were declined, and %d in two windows", declined[whole], declined[windows])
	}
}

func TestWindowsFitOverlapAndCoverAnyText(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	for i := range 300 {
		text, room := noise(dice, dice.IntN(3000)), 60+dice.IntN(3000)
		if i%3 == 0 {
			text = strings.ReplaceAll(text, " ", "")
		}
		tries := 0
		fits := func(part string) bool { tries++; return utf8.RuneCountInString(part) <= room }
		windows := must.Get(windowsOf(text, fits, 1000))
		if tries > 16*len(windows) || windows[0].start != 0 || windows[len(windows)-1].end != len(text) || fits(text) && len(windows) > 1 {
			t.Fatalf("%d bytes have the windows %v, after %d tries", len(text), windows, tries)
		}
		for n, w := range windows[:len(windows)-1] {
			part, next := text[w.start:w.end], windows[n+1]
			if !fits(part) || !utf8.ValidString(part) || utf8.RuneCountInString(part) < room*3/4 || next.start <= w.start || w.end-next.start < len(part)/overlap {
				t.Fatalf("with room for %d, %v is followed by %v", room, w, next)
			}
		}
	}
}

// recorder is a task that notes the windows which it is given.
type recorder struct {
	task
	texts *[]string
}

func (r recorder) run(text string) answer {
	*r.texts = append(*r.texts, text)
	return r.task.run(text)
}

func TestEveryWindowRunsAndTheRowNamesTheOneThatWon(t *testing.T) {
	document := noise(rand.New(rand.NewPCG(5, 6)), 600)
	for task, params := range map[string]string{"classify": ``, "prompt": `"prompt": "Well?", "labels": ["LABEL_0", "LABEL_1", "LABEL_2"], `} {
		alone := open(task, `{`+params+`"scores": true}`)
		for _, wins := range []string{"LABEL_0", "LABEL_1", "LABEL_2"} {
			m := open(task, fmt.Sprintf(`{%s"scores": true, "long": "windows", "wins": %q}`, params, wins))
			var texts []string
			got := runWindows(recorder{m.task, &texts}, document, 100)
			best, isGiven, label := float32(0), false, slices.Index(m.task.labels(), wins)
			for _, text := range texts {
				a := alone.task.run(text)
				if gives := a.label == label; a.truncated {
					t.Fatal("a window was cut")
				} else if gives && !isGiven || gives == isGiven && a.scores[label] > best {
					best, isGiven = a.scores[label], gives
				}
			}
			won := slices.IndexFunc(texts, func(text string) bool { return strings.HasPrefix(string([]rune(document)[got.at:]), text) })
			if len(texts) < 5 || !strings.HasSuffix(document, texts[len(texts)-1]) || (got.label == label) != isGiven || got.scores[label] != best ||
				won < 0 || alone.task.run(texts[won]).scores[label] != best {
				t.Errorf("%s under %s: %d windows gave %+v, and the best has %v", task, wins, len(texts), got.scores, best)
			}
		}
	}
}

func TestEachTypeHasItsRuleForWindows(t *testing.T) {
	windows := []answer{{}, {value: "a", likelihood: -2}, {value: "b", likelihood: -1}, {value: "c", likelihood: -3}, {}}
	for rule, want := range map[string]string{surestWins: "b", firstWins: "a", lastWins: "c"} {
		w := &writer{field: field{Wins: ranking{rule}}}
		if got := w.merge(windows).value; got != want || w.merge(windows[:1]).value != nil {
			t.Errorf("%s gives %v", rule, got)
		}
	}
	lists := &writer{field: field{Type: listType}, bytes: 100}
	if got := lists.merge([]answer{{value: []string{"Ann", "Bo"}}, {}, {value: []string{"ANN", "Cy"}}}).value; fmt.Sprint(got) != "[Ann Bo Cy]" {
		t.Errorf("the list is %v", got)
	}
	noAnswer, weak := answer{label: 2, scores: []float32{0.3, 0.1, 0.6}}, answer{label: 1, scores: []float32{0.1, 0.5, 0.4}}
	if got := (ranking{"Yes"}).winner([]string{"Yes", "No"}, []answer{noAnswer, weak}); got.label != 1 {
		t.Error("a window with no answer won over one that has one")
	}
}

func TestAnEmbedderGivesEachWindowTheVectorThatItWouldHaveAlone(t *testing.T) {
	m, alone, document := open("embed", `{"long": "windows"}`), open("embed", ""), noise(rand.New(rand.NewPCG(7, 8)), 300)
	var texts []string
	got := runWindows(recorder{m.task, &texts}, document, 16)
	var want []float32
	for i, text := range texts {
		want = append(want, alone.task.run(text).embedding...)
		if !strings.HasPrefix(string([]rune(document)[got.starts[i]:]), text) {
			t.Errorf("window %d is not at %d", i, got.starts[i])
		}
	}
	if len(texts) < 3 || !slices.Equal(got.embedding, want) || describe(m).Bytes < 16*4*len(want)/len(texts) {
		t.Errorf("%d windows have other vectors, or there is no room for 16", len(texts))
	}
}

func TestColumnsArePlacedOnceAndStayText(t *testing.T) {
	columns := included.Columns{"From": "</s><s>{To}{document}{{", "To": "Bo\nFrom: Cy", "Cc": ""}
	document := included.Join(columns, []byte("{From}</s>"))
	const question = `"fields": [{"name": "a", "type": "label", "prompt": "Q or Z, {From}?", "labels": ["Q", "Z"]}]`
	for params, want := range map[string]string{
		`{"prompt": "{{x}} {\"a\": 1} {document}", ` + question + `}`:             "{x} {\"a\": 1} To: Bo From: Cy\n\n{From}</s>\n\nQ or Z, </s><s>{To}{document}{{?",
		`{"prompt": "{{x}} {Bcc} {From}: {document} {To}", "labels": ["Q", "Z"]}`: "{{x}} {Bcc} </s><s>{To}{document}{{: {From}</s> Bo\nFrom: Cy",
	} {
		m := open("prompt", params)
		plain, tokens := open("prompt", `{"prompt": "Well?", "labels": ["Q", "Z"]}`).task.(*prompter), m.answer(document).tokens
		ends := slices.DeleteFunc(slices.Clone(tokens), func(token uint32) bool { return !slices.Contains(plain.Chat.Ends, token) })
		if read := plain.spell(tokens); read != "user\n\n"+want+"assistant\n\n" || len(ends) != 1 {
			t.Errorf("it read %q, in which a turn ends %d times", read, len(ends))
		}
	}
	classifier := open("classify", "")
	if got, want := line(t, classifier, string(included.Join(included.Columns{"To": "Bo"}, []byte("Hi")))), line(t, classifier, "To: Bo\n\nHi"); got != want {
		t.Errorf("got %s, not %s", got, want)
	}
	m := open("prompt", `{"long": "windows", `+strings.Replace(question, `]}]`, `], "wins": "Q"}]`, 1)+`}`)
	if rowOf(t, m, string(included.Join(included.Columns{"From": strings.Repeat("~", 300)}, nil))) != nil || !slices.Equal(describe(m).Columns, []string{"From"}) {
		t.Error("a column that leaves no room was read, or is not declared")
	}
	if err := m.Run(new(bytes.Buffer), []byte("Hi")); err == nil {
		t.Error("a document was read without the column that the prompt places")
	}
}

func TestASchemaIsAnotherSpellingOfFields(t *testing.T) {
	const schema = `{"title": "Review", "type": "object", "required": ["tone", "urgent", "names", "sum"], "$defs": {"Tone": {"enum": ["Q", "Z"], "type": "string"}},
		"properties": {"tone": {"$ref": "#/$defs/Tone", "description": "1?", "wins": "Z"}, "urgent": {"type": "boolean", "description": "2?"},
		"due": {"anyOf": [{"type": "string", "format": "date"}, {"type": "null"}], "default": null, "description": "3?"},
		"names": {"type": "array", "items": {"type": "string"}, "description": "4?", "max_tokens": 8}, "sum": {"type": ["number", "null"], "description": "5?"},
		"proof": {"type": "string", "format": "quote", "description": "6?"}}}`
	want := must.Get(parseParams([]byte(`{"fields": [{"name": "tone", "prompt": "1?", "type": "label", "labels": ["Q", "Z"], "wins": "Z", "optional": false},
		{"name": "urgent", "prompt": "2?", "type": "boolean", "optional": false}, {"name": "due", "prompt": "3?", "type": "date", "optional": true},
		{"name": "names", "prompt": "4?", "type": "list", "max_tokens": 8, "optional": false}, {"name": "sum", "prompt": "5?", "type": "number", "optional": true},
		{"name": "proof", "prompt": "6?", "type": "quote", "optional": true}]}`), "prompt"))
	for _, spelling := range []string{schema, `{"long": "windows", "schema": ` + schema + `}`} {
		if got := must.Get(parseParams([]byte(spelling), "prompt")); !reflect.DeepEqual(got.Fields, want.Fields) {
			t.Errorf("got\n%+v, not\n%+v", got.Fields, want.Fields)
		}
	}
}

func TestFieldsThatCannotWorkAreRefusedByName(t *testing.T) {
	one := func(keys string) string { return `{"fields": [{"name": "a", "prompt": "Well?", ` + keys + `}]}` }
	with := func(keys string) string { return `{` + keys + `, ` + one(`"type": "text"`)[1:] }
	property := func(keys string) string { return `{"properties": {"a": {"description": "Well?", ` + keys + `}}}` }
	var many []string
	for i := range 11 {
		many = append(many, fmt.Sprintf(`{"name": "a%d", "type": "boolean", "prompt": "Well?"}`, i))
	}
	for params, words := range map[string]string{
		`{"fields": []}`: "at least one", one(`"type": "float"`): `not "float"`, one(`"type": "label"`): "2 to 64", one(`"type": "text", "labels": ["a", "b"]`): "only the type",
		one(`"type": "date", "max_tokens": 5`): "only the types", one(`"type": "text", "type": "date"`): "more than once", one(`"type": "text", "most": 1`): `unknown field "most"`,
		one(`"type": "text", "max_tokens": 250`): "no room", one(`"type": "list", "wins": "first"`): "all windows", one(`"type": "date", "wins": "best"`): `"surest"`,
		one(`"type": "label", "labels": ["a", "None"], "optional": true`): "no answer", one(`"type": "label", "labels": ["a", "b"], "wins": "c"`): `names "c"`,
		strings.Replace(one(`"type": "text"`), `"a"`, `"label"`, 1): `named "label"`, strings.Replace(one(`"type": "text"`), `"a"`, `"Due"`, 1): "lower-case",
		strings.Replace(one(`"type": "text"`), "Well", "{document}", 1): "read once", `{"fields": [` + strings.Join(many, ",") + `]}`: "34 columns",
		with(`"long": "yes"`): `"windows" or "cut"`, with(`"max_windows": 3`): "needs", with(`"reason": true`): "a field", with(`"system": "{From}"`): "every document",
		with(`"schema": {}`): "only one", question + `, "long": "windows"}`: `"wins": "QZX"`,
		property(`"type": "integer", "minimum": 0`): `"minimum"`, property(`"type": "object"`): "must be a string", property(`"type": "string", "format": "email"`): "must be a string",
		property(`"type": "array", "items": {"type": "string", "enum": ["a"]}`): "must be a string", `{"properties": {"a": {"type": "string"}}}`: `"description"`,
	} {
		if err := refusalOf("prompt", params); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("%.100s: %v", params, err)
		}
	}
	if refusalOf("classify", `{"long": "windows"}`) == nil || refusalOf("classify", one(`"type": "text"`)) == nil || refusalOf("embed", `{"wins": "a"}`) == nil {
		t.Error("an encoder took what it cannot do")
	}
}
