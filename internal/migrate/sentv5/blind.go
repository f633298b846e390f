package sentv5

import (
	"bytes"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// In some charsets a letter starts with datBreak, as "о" does in CP866. Nothing tells which such bytes of a DAT file are line
// breaks, so no reading gives its text. The two meet in a blind form, which is the bytes without any datBreak:
//
//   - A doubtful text's is made from the bytes that were saved.
//   - A sound text's are made from its bytes in each charset in which one of its letters starts so.
//
// Each kind matches only the other. Otherwise "он" would be a copy of "но".

// A blindKind keys a blind form.
type blindKind = byte

const doubtfulKind, soundKind blindKind = 'd', 's'

// legacy has all charsets that a text may have been saved in.
var legacy = slices.Concat(singleByte, multiByte)

// doubtsOf has, for each letter, a bit for each of legacy in which it starts with datBreak.
var doubtsOf = sync.OnceValue(func() *[1 << 16]uint32 {
	var doubts [1 << 16]uint32
	for i, charset := range legacy {
		for second := range 1 << 8 {
			r, _ := utf8.DecodeRune(appendDecoded(nil, charset.NewDecoder(), []byte{datBreak, byte(second)}))
			if int(r) < len(doubts) && r != utf8.RuneError && !isLeftOut(r) {
				doubts[r] |= 1 << i
			}
		}
	}
	return &doubts
})

// eachBlind shows a document's blind forms.
func (f *former) eachBlind(doc Document, isASCII bool, show func(_ blindKind, blind []byte)) {
	if saved := f.savedBytes(doc, isASCII); bytes.IndexByte(saved, datBreak) >= 0 {
		f.decoded = append(f.decoded[:0], saved...)
		show(doubtfulKind, blinded(f.decoded))
	}
	if isASCII {
		return
	}
	all, doubts := doubtsOf(), uint32(0)
	for _, r := range string(doc.Text) {
		if int(r) < len(all) {
			doubts |= all[r]
		}
	}
	for i, charset := range legacy {
		if doubts&(1<<i) != 0 && f.encode(charset, doc.Text) {
			show(soundKind, blinded(f.decoded))
		}
	}
}

// encode reports whether a charset can spell a text, and leaves that in f.decoded.
func (f *former) encode(charset encoding.Encoding, text []byte) bool {
	var err error
	f.decoded, _, err = transform.Append(charset.NewEncoder(), f.decoded[:0], norm.NFC.Bytes(bytes.TrimPrefix(text, []byte("\ufeff"))))
	return err == nil
}

// blinded works in place.
func blinded(saved []byte) []byte {
	return slices.DeleteFunc(saved, func(b byte) bool { return b == datBreak || !isBeyondASCII(b) && isLetter[b] == 0 })
}

// markBlind has a row recorded under a form's own kind, and sought under the other.
func (m *marker) markBlind(row uint32, kind blindKind, blind []byte) {
	switch form := xxh3.Hash(blind); {
	case len(blind) == 0:
	case !isASCII(blind):
		m.forms = append(m.forms, fingerprint{m.keyed(kind, form), onlyRecorded, row}, fingerprint{m.keyed(kind^doubtfulKind^soundKind, form), onlySought, row})
	case kind == soundKind: // A DAT file's row reads as just that, and leaves no doubt.
		m.forms = append(m.forms, fingerprint{text: m.keyed('t', xxh3.Hash(m.letters.inCase(blind))), row: row})
	}
}
