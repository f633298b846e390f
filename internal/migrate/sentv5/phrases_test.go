package sentv5

import (
	"strings"
	"testing"
)

func TestACommonPhraseIsFoundWhereverItStarts(t *testing.T) {
	b := &boilerplate{base: 0x9e3779b97f4a7c15}
	b.phrases = map[piece]bool{b.base.pieceOf([]byte("thisismessage00ofthebox0")): true}
	for at := range 600 {
		text := []byte(strings.Repeat("x", at) + "thisismessage17ofthebox4")
		if got := b.firstCommon(text); got != at || !b.startsCommon(text[at:]) {
			t.Fatalf("a phrase at %d was found at %d", at, got)
		}
		if cut := text[:len(text)-1]; b.firstCommon(cut) != len(cut) {
			t.Fatalf("most of a phrase at %d was taken for it", at)
		}
	}
}
