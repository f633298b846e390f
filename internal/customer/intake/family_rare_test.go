package intake

import (
	"fmt"
	"testing"

	"capline/internal/lab/knownbugs"
)

// rowsAmong ends many usual rows with families of two, none of whose rows is in the sample. rare takes an ID and the family's number.
func rowsAmong(usual, rare string, families int) string {
	const rows = 10_000
	all, total := rowsOf(usual, 0, rows), rows+2*families
	for n, added := 0, 0; added < 2*families; n++ {
		if id := fmt.Sprint("B", n); nameHash([]byte(id))%uint64(total) >= uint64(sampleOf(total)) {
			all += fmt.Sprintf(rare, id, added/2) + "\n"
			added++
		}
	}
	return all
}

func TestARareColumnIsWeighedInEveryRow(t *testing.T) {
	const header, line = "id,text,Bundle\n", `{"id": "A%d", "text": "a", "set": null}`
	expectReadings(t, map[string]reading{
		"codes":           {files: load(header + rowsAmong("A%d,a,", "%s,b,F%d", 3)), refusal: `--family-column "Bundle"`},
		"among zeros":     {files: load(header + rowsAmong("A%d,a,0", "%s,b,F%d", 3)), refusal: `--family-column "Bundle"`},
		"a parent's ID":   {files: load(header + rowsAmong("A%d,a,", "%s,b,A%d", 1)), refusal: `--family-column "Bundle"`},
		"under a key":     {files: load(rowsAmong(line, `{"id": %q, "text": "b", "set": "F%d"}`, 3)), refusal: `--family-column "set"`},
		"or an inner one": {files: load(rowsAmong(line, `{"id": %q, "text": "b", "meta": {"set": "F%d"}}`, 3)), refusal: `--family-column "meta.set"`},
	})
	if in := scan(t, loadFile(t, header+rowsAmong("A%d,a,", "%[1]s,b,Hot", 30)), Options{}); in.Families != 0 {
		t.Errorf("a rare mark makes %d families", in.Families)
	}
}

func TestAFewFamiliesInAFullColumnAreFound(t *testing.T) {
	in, err := Scan(t.Context(), loadFile(t, "id,text,Bundle\n"+rowsAmong("A%d,a,G%d", "%s,b,F%d", 3)), Options{})
	if err == nil {
		defer func() { _ = in.Close() }()
	}
	knownbugs.Expect(t, "few-families-under-an-unknown-name", err == nil && in.Families == 0, fmt.Sprint("three families of two, with the error ", err))
}
