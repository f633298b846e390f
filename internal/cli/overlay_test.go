package cli

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"capline/internal/customer/results"
)

func TestARowThatWouldNotReadBackIsRefusedByItsID(t *testing.T) {
	for _, test := range []struct {
		f          format
		id, family string
		isRefused  bool
	}{
		{datFormat, "þjónusta.txt", "", true},
		{datFormat, "Acme®.txt", "", true},
		{datFormat, "a\x14b", "", true},
		{datFormat, "a\rb", "", true},
		{datFormat, "a", "samþykkt", true},
		{datFormat, "Köln\n1", "Köln", false},
		{tsvFormat, "þjónusta.txt", "®", false},
		{csvFormat, "a", "K\xf6ln", true},
		{jsonFormat, "a", "K\xf6ln", true},
	} {
		l := rowLayout{idName: "id", extras: []extra{{withFamily, func(results.Label) string { return test.family }}}}
		write, err := l.start(bufio.NewWriter(io.Discard), test.f, &sheet{})
		if err == nil {
			err = write(results.Label{ID: test.id, Label: "x"})
		}
		if (err != nil) != test.isRefused || err != nil && !strings.Contains(err.Error(), "the row of document") {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}

func TestAnOverlayHasOneKindOfIDUnlessItsHeadingIsNamed(t *testing.T) {
	mixed := labelSource{idColumn: "Control Number" + idColumnSeparator + "BegBates"}
	if _, err := (labelFlags{}).layoutOf(mixed, tsvFormat); err == nil || !strings.Contains(err.Error(), `"BegBates"`) {
		t.Errorf("two kinds of ID gave %v", err)
	}
	if l, err := (labelFlags{idHeading: "Key"}).layoutOf(mixed, datFormat); err != nil || l.idName != "Key" {
		t.Errorf("a named heading gave %q, %v", l.idName, err)
	}
	if l, err := (labelFlags{}).layoutOf(labelSource{idColumn: "Doc ID" + idColumnSeparator + "doc_id"}, datFormat); err != nil || l.idName != "Doc ID" {
		t.Errorf("two spellings gave %q, %v", l.idName, err)
	}
}
