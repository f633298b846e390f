package export

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestOnlyFormulasAreChangedForSpreadsheets(t *testing.T) {
	for cell, want := range map[string]string{
		"=1+1": "'=1+1", "+x": "'+x", "-1+cmd": "'-1+cmd", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "\t=1": "\t'=1", "＝1": "'＝1", "-2+3": "'-2+3",
		"'=1+1": "''=1+1", "'-1": "''-1", "ABC-001": "ABC-001", "'quoted'": "'quoted'", "": "", "-1e": "'-1e", "[1,-2,=A1]": "[1,-2,'=A1]",
		"-1 -2": "'-1 -2", "+1 +.5e3 -2% ": "'+1 +.5e3 -2% ", "-1\t-2": "'-1\t-2", "1 -2": "1 -2", "-1,5 -1,5": "-1,5 -1,5", "-1,5\t-1,5": "-1,5\t-1,5",
		"x;=2+2;": "x;'=2+2;", "x\t=3": "x\t'=3", "a,\"=1": "a,'\"=1", "a\n @b|+c": "a\n' @b|'+c", "-1,2+x": "'-1,2+x", "a;-1,2+x": "a;'-1,2+x",
	} {
		if got := spreadsheetText(cell); got != want {
			t.Errorf("%q became %q, want %q", cell, got, want)
		}
	}
}

func TestNumbersAndListsOfThemAreNeverChanged(t *testing.T) {
	for _, number := range []string{"-1", "+1", "-0.5", "-.5", "-5.", "-1e-05", "-1.2E+30", "-12%", "-1,5", "-Inf", "-Infinity"} {
		for _, form := range []string{"N", "N,N", "N; N", "N|N", "N\t1\tN", "N 1 N", "[N,N,N]", "[N, null, N]", "[[N,N],[N,N]]", "[N N\n N N]", "(N, N)", "[\n  N,\n  N\n]", `{"v":[N,N],"by":"a-b"}`, "a; b-c, N"} {
			if cell := strings.ReplaceAll(form, "N", number); spreadsheetText(cell) != cell {
				t.Errorf("%q became %q", cell, spreadsheetText(cell))
			}
		}
	}
}

func TestNoWayOfDividingAGuardedCellLeavesAFormulaThatNamesAnything(t *testing.T) {
	random, live := rand.New(rand.NewPCG(1, 2)), regexp.MustCompile(`^[" ]*([=@]|[-+].*[x=@])`)
	pieces := []string{"-1", "+2.5", "-", "=", "@", "x", "x(", " ", `"`, "'", ",", ";", "|", "\t", "\n", "[", "]", "3"}
	for range 50_000 {
		var cell string
		for range 1 + random.IntN(8) {
			cell += pieces[random.IntN(len(pieces))]
		}
		safe := spreadsheetText(cell)
		for _, divide := range []string{"", ",", ";", "|", "\t", ",;", ",;|\t"} {
			for part := range strings.FieldsFuncSeq(safe, func(r rune) bool { return strings.ContainsRune(divide+"\n", r) }) {
				if live.MatchString(part) {
					t.Fatalf("%q became %q, which has %q when divided at %q", cell, safe, part, divide)
				}
			}
		}
	}
}
