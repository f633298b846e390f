package export

import (
	"io"
	"strings"
	"testing"

	"capline/internal/customer/jobdir"
	"capline/internal/customer/results"
)

func TestARowThatWouldNotReadBackIsRefusedByItsID(t *testing.T) {
	for _, test := range []struct {
		f          Format
		id, family string
		isRefused  bool
	}{
		{DAT, "þjónusta.txt", "", true},
		{DAT, "Acme®.txt", "", true},
		{DAT, "a\x14b", "", true},
		{DAT, "a\rb", "", true},
		{DAT, "a", "samþykkt", true},
		{DAT, "Köln\n1", "Köln", false},
		{TSV, "þjónusta.txt", "®", false},
		{CSV, "a", "K\xf6ln", true},
		{JSONLines, "a", "K\xf6ln", true},
	} {
		l := rowLayout{idName: "id", extras: []extra{{WithFamily, func(results.Label) string { return test.family }}}}
		printer := rowPrinter{rowLayout: l, format: test.f}
		_, err := printer.writeRows(io.Discard, func(write func(results.Label) error) error { return write(results.Label{ID: test.id, Label: "x"}) })
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "the row of document") {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}

func TestAnOverlayHasOneKindOfIDUnlessItsHeadingIsNamed(t *testing.T) {
	mixed := Source{IDColumn: "Control Number" + jobdir.IDColumnSeparator + "BegBates"}
	if _, err := (Options{}).layoutOf(mixed, TSV); err == nil || !strings.Contains(err.Error(), `"BegBates"`) {
		t.Errorf("two kinds of ID gave %v", err)
	}
	if l, err := (Options{IDHeading: "Key"}).layoutOf(mixed, DAT); err != nil || l.idName != "Key" {
		t.Errorf("a named heading gave %q, %v", l.idName, err)
	}
	if l, err := (Options{}).layoutOf(Source{IDColumn: "Doc ID" + jobdir.IDColumnSeparator + "doc_id"}, DAT); err != nil || l.idName != "Doc ID" {
		t.Errorf("two spellings gave %q, %v", l.idName, err)
	}
}
