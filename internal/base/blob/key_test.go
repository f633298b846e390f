package blob

import (
	"regexp"
	"strings"
	"testing"
)

var keyGrammar = regexp.MustCompile(`^[\w-][\w.-]*(/[\w-][\w.-]*)*$`)

func TestKeysAreThoseOfTheGrammar(t *testing.T) {
	keys := []string{"", strings.Repeat("a", maxKeyBytes), strings.Repeat("a", maxKeyBytes+1), "é", "a/\u0661"}
	for i := 0; len(keys) < 20000; i++ {
		if len(keys[i]) < 6 {
			for _, letter := range []string{"a", ".", "/", `\`, "\n"} {
				keys = append(keys, keys[i]+letter)
			}
		}
	}
	for b := range 256 {
		letter := string([]byte{byte(b)})
		keys = append(keys, letter, "a"+letter, "a/"+letter+"b")
	}
	for _, key := range keys {
		if want := len(key) <= maxKeyBytes && keyGrammar.MatchString(key); (checkKey(key) == nil) != want {
			t.Errorf("%q should be admitted: %v", key, want)
		}
	}
}

func BenchmarkCheckKey(b *testing.B) {
	for b.Loop() {
		if err := checkKey("logs/0123456789abcdef/7/segment-0000000000001234-0000000000001240-0123456789abcdef"); err != nil {
			b.Fatal(err)
		}
	}
}
