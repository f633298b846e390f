package inference

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A quotation follows what a model writes through a document. Any white space matches any other, since mail breaks its
// lines where a model would not.
type quotation struct {
	document string
	// places are the passages that read as the text so far.
	places []extent
}

// newQuotation may begin wherever no word is cut. In scripts with no spaces that is anywhere.
func newQuotation(document string) *quotation {
	q, isInWord := &quotation{document: document}, false
	for at, c := range document {
		isOfWord := unicode.IsDigit(c) || unicode.IsUpper(c) || unicode.IsLower(c)
		if !unicode.IsSpace(c) && (!isInWord || !isOfWord) {
			q.places = append(q.places, extent{at, at})
		}
		isInWord = isOfWord
	}
	return q
}

// extended returns a passage with a further piece, which may end within a character, if the document goes on so.
func (q *quotation) extended(w extent, piece string) (_ extent, goesOn bool) {
	for piece != "" {
		rest := q.document[w.end:]
		if word := strings.TrimLeftFunc(piece, unicode.IsSpace); word != piece {
			gap := len(rest) - len(strings.TrimLeftFunc(rest, unicode.IsSpace))
			if last, _ := utf8.DecodeLastRuneInString(q.document[w.start:w.end]); gap == 0 && w.end > w.start && !unicode.IsSpace(last) {
				return w, false
			}
			piece, w.end = word, w.end+gap
		} else if rest != "" && rest[0] == piece[0] {
			piece, w.end = piece[1:], w.end+1
		} else {
			return w, false
		}
	}
	return w, true
}

// allows takes no piece that adds nothing, with which a model could fill its answer.
func (q *quotation) allows(piece string) bool {
	first, _ := utf8.DecodeRuneInString(piece)
	isGap := unicode.IsSpace(first)
	return piece != "" && slices.ContainsFunc(q.places, func(w extent) bool {
		if !isGap && (w.end == len(q.document) || q.document[w.end] != piece[0]) { // Nearly all end here.
			return false
		}
		longer, goesOn := q.extended(w, piece)
		return goesOn && longer.end > w.end
	})
}

func (q *quotation) take(piece string) {
	kept := q.places[:0]
	for _, w := range q.places {
		if longer, goesOn := q.extended(w, piece); goesOn {
			kept = append(kept, longer)
		}
	}
	q.places = kept
}

// writeQuote lets the model write only what the document has, until it closes its quotation.
func writeQuote(r *reply) any {
	q := newQuotation(r.document)
	if len(q.places) == 0 || !r.begin() {
		return noQuote(r)
	}
	for r.hasRoom() {
		token, piece := r.likeliest()
		if !q.allows(piece) {
			if end := strings.IndexAny(piece, "\"”\n"); r.written > 0 && (piece == "" || end >= 0) {
				if last := piece[:max(end, 0)]; q.allows(last) {
					q.take(last)
				}
				break
			}
			token, piece = r.likeliestOf(func(_ uint32, piece string) bool { return q.allows(piece) })
		}
		if piece == "" { // The document has ended.
			break
		}
		r.take(token, piece)
		q.take(piece)
	}
	found := q.places[0]
	for found.end < len(r.document) && !utf8.RuneStart(r.document[found.end]) {
		found.end++
	}
	passage := r.document[found.start:found.end]
	r.at = utf8.RuneCountInString(r.document[:found.start])
	return strings.TrimSpace(passage[:fitJSON(passage, r.bytes-len(`,""`))])
}

func noQuote(r *reply) any {
	if r.field.isOptional() {
		return nil
	}
	return ""
}
