package sent

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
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
