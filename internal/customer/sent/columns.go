package sent

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	"capline/internal/proto/included"
)

// Apart takes any included columns out of a document's Text. It is then known by its text whatever they say, and also by
// each that is prose. Names, addresses and dates recur among different documents, and make none of them known.
func (d Document) Apart() Document {
	columns, text := included.Split(d.Text)
	if columns == nil {
		return d
	}
	d.columns, d.Text, d.Others = xxh3.Hash(d.Text[:len(d.Text)-len(text)]), text, slices.Clip(d.Others)
	for _, name := range slices.Sorted(maps.Keys(columns)) {
		switch value := []byte(columns[name]); {
		case !isProse(columns[name]):
		case len(bytes.TrimSpace(d.Text)) == 0: // A blank document is known only by its ID.
			d.Text, d.Saved = value, nil
		default:
			d.Others = append(d.Others, value)
		}
	}
	return d
}

// isProse reports whether a value has ten words or more, and is not mostly a list of names or addresses.
func isProse(value string) bool {
	const leastWords, lettersOfWord = 10, 2
	words, listed := 0, 0
	for word := range strings.FieldsSeq(value) {
		if strings.Contains(word, "@") || strings.HasSuffix(word, ";") || strings.HasSuffix(word, ",") {
			listed++
		}
		unspaced := 0
		for _, c := range word {
			if unicode.In(c, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar) {
				unspaced++
			}
		}
		words += max(1, unspaced/lettersOfWord)
	}
	// However it is punctuated, a value with so many other words can hold a text that matters.
	const surelyProse = 100
	return words >= leastWords && 3*listed < words || words-listed >= surelyProse
}
