package sent

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/proto/api"
)

func TestAPassageIsFoundWhereverItLiesAndHoweverItIsSpaced(t *testing.T) {
	dice, letters := rand.New(rand.NewPCG(1, 2)), make([]byte, 3*PassageBytes)
	for i := range letters {
		letters[i] = byte('a' + dice.IntN(26))
	}
	for start := 0; start+PassageBytes <= len(letters); start++ {
		for length, want := range map[int]bool{PassageBytes: true, PassageBytes - 1: false} {
			quotation := strings.ReplaceAll(strings.ToUpper(string(letters[start:start+length])), "E", "E,\n")
			for _, params := range []string{"1 " + quotation + " 2", `{"prompt": ` + strconv.Quote("1 "+quotation+" 2") + "}"} {
				if found := PassagesOf([]byte(params)).Find(letters) != ""; found != want {
					t.Fatalf("%d letters from %d: found is %v", length, start, found)
				}
			}
		}
	}
	if text := strings.Repeat("契約書を送りました。", 9); PassagesOf([]byte(strconv.QuoteToASCII(text))).Find([]byte(text)) == "" {
		t.Error("escapes hid a passage")
	}
}

func TestATinyDocumentIsFoundUnlessItCouldBeALabel(t *testing.T) {
	passages := PassagesOf([]byte(`{"prompt": "Is it privileged and confidential?\nThe safe's code is 7731-0046.\nMeet me at the dock\n078-05-1120", "seed": 9988776655443}`))
	for document, want := range map[string]bool{
		"THE SAFE’S CODE IS 7731 0046": true, "Meet me at the dock!": true, "078051120": true,
		"Privileged and confidential": false, "8877665544": false, "Meet me at the do": false, "Meet me at the bar": false,
	} {
		imprint := bytes.NewReader(ImprintOf([][]byte{[]byte(document)}))
		if direct, later := passages.Find([]byte(document)), must.Get(passages.FindInImprint(imprint)); direct != later || (direct != "") != want {
			t.Errorf("of %q, found %q and %q", document, direct, later)
		}
	}
}

func TestAnotherUploadsDocumentIsFoundAndItsPromptIsNot(t *testing.T) {
	prompt := someWords(rand.New(rand.NewPCG(0, 9)), 100)
	for _, form := range []string{prompt + " * AB000#", "* " + prompt} {
		docs := wordy(100).matter(1, within(form))
		var imprint bytes.Buffer
		must.Get(0, indexOf(docs...).source.WriteImprint(t.Context(), &imprint))
		list := must.Get(saved(t, encoded(t, api.Secret{1}, nil, docs...)))
		for params, want := range map[string]bool{prompt: false, "Like " + string(wordy(100).matter(1, unchanged)[3].Bytes): true} {
			p := PassagesOf([]byte(params))
			if a, b := must.Get(p.findRare(bytes.NewReader(imprint.Bytes()), nil, 0)), must.Get(p.FindInList(list)); (a != "") != want || (b != "") != want {
				t.Errorf("in %.20q, found %.20q and %.20q", params, a, b)
			}
		}
	}
}

// quotesOther returns what tells whether parameters quote an upload, which has one fate for all its documents.
func quotesOther(t *testing.T, fate Fate, c change) func(params string) bool {
	docs := wordy(100).matter(1, c)
	var imprint bytes.Buffer
	must.Get(0, indexOf(docs...).source.WriteImprint(t.Context(), &imprint))
	list := must.Get(saved(t, encoded(t, api.Secret{1}, slices.Repeat([]Fate{fate}, len(docs)), docs...)))
	return func(params string) bool {
		return PassagesOf([]byte(params)).FindInOther(&list, func(search func(io.Reader) (string, error)) string {
			return must.Get(search(bytes.NewReader(imprint.Bytes())))
		}) != ""
	}
}

// inFirst adds a passage to so many rows.
func inFirst(rows int, passage string) change {
	return func(row int, text string) string {
		if row < rows {
			return text + "\n> " + passage
		}
		return text
	}
}

func TestNeitherRepliesNorAFooterExcuseAQuotationOfAnotherUpload(t *testing.T) {
	passage := someWords(rand.New(rand.NewPCG(0, 9)), 100)
	if !quotesOther(t, Keep, inFirst(20, passage))(passage[50:400]) {
		t.Error("a kept mail passes, since replies quote it")
	}
	quotes, part := quotesOther(t, Keep, inFirst(100, passage)), string(wordy(100).matter(1, unchanged)[150].Bytes[:300])
	if quotes(passage) || !quotes(part+passage) || !quotes(`["`+part+`", "`+passage+`"]`) {
		t.Error("a footer is refused, or excuses a quotation")
	}
}

func TestAnEmptyTextOfAnotherUploadDoesNotBarItsPrompt(t *testing.T) {
	for _, words := range []int{10, 20, 35, 100} {
		prompt := someWords(rand.New(rand.NewPCG(0, 9)), words)
		for _, form := range []string{prompt + "\n*", "*\n" + prompt} {
			if quotesOther(t, Send, func(row int, text string) string { return within(form)(row, strings.Repeat(text, min(1, row%101))) })(prompt) {
				t.Errorf("%d words are refused as in %.10q", words, form)
			}
		}
	}
}

func TestParametersMayNotQuoteAMailThatManyRepliesOfAnotherUploadQuote(t *testing.T) {
	mail := someWords(rand.New(rand.NewPCG(0, 9)), 100)
	if sent, kept := quotesOther(t, Send, inFirst(6, mail)), quotesOther(t, Keep, inFirst(40, mail)); !sent(mail) || !kept(mail) || !sent(mail[100:350]) {
		t.Errorf("found a sent one: %v, a part of it: %v, and a kept one: %v", sent(mail), sent(mail[100:350]), kept(mail))
	}
}

func TestAListAloneShowsAQuotedPartOfADocument(t *testing.T) {
	docs := wordy(1000).matter(1, within("Is this privileged? * PRD#"))
	for _, fate := range []Fate{Send, Keep} {
		list := must.Get(saved(t, encoded(t, api.Secret{1}, slices.Repeat([]Fate{fate}, len(docs)), docs...)))
		for i, doc := range docs[:50] {
			if PassagesOf(doc.Bytes[41*i:][:260]).FindInOther(&list, nil) == "" {
				t.Errorf("a part of document %d passes", i)
			}
		}
	}
}

func TestParametersMayNotQuoteADocumentOfFourWords(t *testing.T) {
	const document = "Shred the Acme files."
	if PassagesOf([]byte(`{"prompt": "Say whether a note gives away a secret, as this does: `+document+`"}`)).Find([]byte(document)) == "" {
		t.Error("it passes")
	}
}
