package sentv5

import (
	"fmt"
	"html"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

const matterRows = 200

// A writer makes a row's text, and a change gives that another form.
type (
	writer func(dice *rand.Rand, row int) string
	change func(row int, text string) string
)

func someWords(dice *rand.Rand, count int) string {
	words := make([]string, count)
	for i := range words {
		for range 4 + dice.IntN(3) {
			words[i] += string(rune('a' + dice.IntN(26)))
		}
	}
	return strings.Join(words, " ")
}

// prose has texts of so many words, in turn.
func prose(words ...int) writer {
	return func(dice *rand.Rand, row int) string { return someWords(dice, words[row%len(words)]) }
}

// filled puts three words in place of each * of a form.
func filled(form string) writer {
	return func(dice *rand.Rand, _ int) string {
		text := form
		for strings.Contains(text, "*") {
			text = strings.Replace(text, "*", someWords(dice, 3), 1)
		}
		return text
	}
}

func unchanged(_ int, text string) string { return text }

func by(f func(string) string) change { return func(_ int, text string) string { return f(text) } }

// within puts the text in place of the * of each form in turn, and the row's number in place of its #.
func within(forms ...string) change {
	return func(row int, text string) string {
		return strings.NewReplacer("*", text, "#", fmt.Sprint(row)).Replace(forms[row%len(forms)])
	}
}

func (w writer) matter(seed uint64, c change) (docs []intake.Document) {
	dice := rand.New(rand.NewPCG(seed, 0))
	for row := range matterRows {
		docs = append(docs, document(fmt.Sprint(row), c(row, w(dice, row))))
	}
	return docs
}

func TestEveryRowOfAChangedExportIsKnownAndNoneOfAnotherMatter(t *testing.T) {
	dice := rand.New(rand.NewPCG(0, 0))
	prompts := func(count, words int) change {
		var forms []string
		for range count {
			forms = append(forms, someWords(dice, words)+": *")
		}
		return within(forms...)
	}
	account := func(dice *rand.Rand, _ int) string {
		return fmt.Sprint("Your account ", 1e9+dice.Int64N(9e9), " is overdrawn.")
	}
	mail := filled("*\n* \"*\"\tC:\\new\\*\r\n*'s *\n")
	for name, c := range map[string]struct {
		writer
		first, again change
		anyID        bool
	}{
		"escapes left in":        {mail, by(strings.NewReplacer("\n", `\n`, "\r", `\r`, "\t", `\t`, `\`, `\\`, `"`, `\"`).Replace), unchanged, true},
		"escapes wrongly read":   {mail, unchanged, by(strings.NewReplacer(`\n`, "\n", `\r`, "\r", `\t`, "\t", `\b`, "\b", `\f`, "\f", `\v`, "\v", `\`, "").Replace), true},
		"quotes left in":         {mail, unchanged, by(func(s string) string { return `"` + strings.ReplaceAll(s, `"`, `""`) + `"` }), true},
		"curly quotes":           {mail, by(strings.NewReplacer(`"`, "”", "'", "’").Replace), unchanged, true},
		"compatibility forms":    {filled("*（株）ｶﾞｽ１２ * ﬁn… * น้ำ *"), unchanged, by(norm.NFKC.String), true},
		"entities":               {filled("* * * * * * & * * * * * * <*> * * * *"), unchanged, by(html.EscapeString), false},
		"some short texts":       {prose(1, 9, 100), prompts(1, 10), unchanged, false},
		"only short texts":       {prose(1), prompts(1, 10), prompts(1, 10), false},
		"only digits differ":     {account, prompts(1, 10), unchanged, false},
		"a number in a prompt":   {prose(4, 8, 12), within("Document #. Say whether it is privileged: *"), within("Is number # responsive? *"), false},
		"a numbered stamp":       {prose(4, 8), within("* ABC-#"), within("* XYZ-#"), false},
		"a prompt for each kind": {prose(4, 8, 12), prompts(7, 20), prompts(7, 20), false},
		"very long prompts":      {prose(30), prompts(1, 9000), prompts(1, 9000), false},
	} {
		list, again := encoded(t, version, api.Secret{1}, nil, c.matter(1, c.first)...), c.matter(1, c.again)
		for i := range again {
			if c.anyID {
				again[i].ID += "b"
			}
		}
		if m := compare(t, list, again...); m.Known != matterRows || slices.Contains(m.Likeness, Same) {
			t.Errorf("%s: %d of %d are known", name, m.Known, matterRows)
		}
		if m := compare(t, list, c.matter(2, c.first)...); m.Known != 0 {
			t.Errorf("%s: %d of another matter are known", name, m.Known)
		}
	}
}

func TestAnotherMatterIsNewThoughItHasAShortTextOrANumberOfTheFirst(t *testing.T) {
	chat := func(dice *rand.Rand, row int) string {
		if row%20 == 0 {
			return []string{"-", "Thanks", "はい"}[row%3]
		}
		return someWords(dice, 20)
	}
	numbered := func(form string) writer {
		return func(_ *rand.Rand, row int) string { return within(form)(row, "") }
	}
	for i, pair := range [][2]writer{
		{chat, filled("Thanks - * はい *")},
		{numbered("Acme's document number #"), numbered("Zenith's document number #")},
		{numbered("Acme's page 10000# of #"), numbered("Zenith's page 10000# of #")},
		{numbered("# is a memo on the Acme merger, #"), numbered("# is a memo on the Acme lease, #")},
	} {
		if m := compare(t, encoded(t, version, api.Secret{1}, nil, pair[0].matter(1, unchanged)...), pair[1].matter(2, unchanged)...); m.Known != 0 {
			t.Errorf("in pair %d, %d are known", i, m.Known)
		}
	}
}

func TestANewTextUnderAKnownIDIsNewBesideAFewEditedOnes(t *testing.T) {
	list, others := encoded(t, version, api.Secret{1}, nil, prose(1, 50).matter(1, unchanged)...), prose(50).matter(2, unchanged)
	again := prose(1, 50).matter(1, within("*", "*", "* DRAFT"))
	again[0], again[1] = others[0], others[1]
	if m := compare(t, list, again...); m.Known != matterRows-2 || m.Likeness[0] != New || m.Likeness[1] != New {
		t.Errorf("got %v", m.Likeness)
	}
}

func TestAPlaceholderDoesNotMakeAnotherMatterKnownToAListWithoutSketches(t *testing.T) {
	withPlaceholders := within("Produced in native format", "*", "*", "*")
	list := encoded(t, unsketchedVersion, api.Secret{1}, nil, prose(20).matter(1, withPlaceholders)...)
	if known := compare(t, list, prose(20).matter(2, withPlaceholders)...).asOtherMatter(t, matterRows); known != matterRows/4 {
		t.Errorf("%d are known", known)
	}
}

func TestATrimmedExportIsKnownToAListWithoutSketches(t *testing.T) {
	for _, forms := range [][2]string{{"*\n", "*"}, {"*", " *\r\n"}} {
		list := encoded(t, unsketchedVersion, api.Secret{1}, nil, prose(20).matter(1, within(forms[0]))...)
		if m := compare(t, list, prose(20).matter(1, within(forms[1]))...); m.Known != matterRows || slices.Contains(m.Likeness, Same) {
			t.Errorf("%q: %d are known", forms, m.Known)
		}
	}
}
