package intake

import (
	"slices"
	"strings"
	"testing"
)

func TestInitialsRuleOutNoNameOfAnID(t *testing.T) {
	parts := slices.Concat(idNames.usual, strings.Fields(numberWords), []string{"", "#", "é", "i", "x"})
	for _, first := range parts {
		for _, second := range parts {
			cell := "_" + strings.ToUpper(first) + " " + second
			if want := idNames.has(plainName(cell)); isIDName([]byte(cell), &Options{}) != want {
				t.Errorf("%q is an ID's name: %v", cell, want)
			}
			if named := first + second; named != "" && isIDName([]byte(cell), &Options{IDColumn: named}) != IsSameName(cell, named) {
				t.Errorf("%q is misjudged beside %q", cell, named)
			}
		}
	}
}
