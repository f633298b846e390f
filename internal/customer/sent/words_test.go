package sent

import (
	"strings"
	"testing"
)

func TestATextsWordsAreItsLettersAndNumbersInOneCaseWithoutAccents(t *testing.T) {
	long := strings.Repeat("x", longestWord)
	for text, want := range map[string]string{
		"":                            "",
		"Page 12b, ÉTÉ: Straße\\nnew": "page 12 b ete strasse new",
		`caf\xe9 &amp; \u0041\`:       "cafe a",
		"a " + long + long + "y b":    "a " + long + " " + long + " y b",
		strings.Repeat("abc ", 600):   strings.TrimSpace(strings.Repeat("abc ", 600)),
	} {
		var p prose
		var words []string
		p.set([]byte(text))
		for i := range p.words() {
			words = append(words, string(p.letters[p.starts[i]:p.starts[i+1]]))
		}
		if got := strings.Join(words, " "); got != want {
			t.Errorf("%q gives %q", text, got)
		}
	}
}

// A stored list matches nothing if any of these changes.
func TestTheHashesOfAListAreThoseOfItsVersion(t *testing.T) {
	var p prose
	p.set([]byte(strings.Repeat("The contract, n° 17: договор 契約書 สัญญา. ", 4)))
	key := kind{}.seed()
	if got := [...]uint64{uint64(key.run(p.letters)), uint64(key.longRun(p.letters)), key.digest(p.letters), key.passage(p.letters), uint64(key.id(7))}; got != [...]uint64{0xc72c5a81, 0xf9bb04a3, 0xae4b4fcdd33268f1, 0xc72c5a8146f703c7, 0xb96a0e63} {
		t.Errorf("got %#x", got)
	}
}
