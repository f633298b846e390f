package intake

import (
	"fmt"
	"slices"
	"strings"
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

// numberedRows has IDs from 1, and a column with no telling name.
func numberedRows(rows int, cell func(id int) int) string {
	var all strings.Builder
	all.WriteString("id,text,Bundle\n")
	for id := 1; id <= rows; id++ {
		fmt.Fprintf(&all, "%d,a,%d\n", id, cell(id))
	}
	return all.String()
}

func TestARareCountIsToldFromAParentsNumber(t *testing.T) {
	for _, rows := range []int{1000, 5000, 20_000} {
		// Half of the counts are 1, a sixth are 2, and so on.
		counts := numberedRows(rows, func(id int) int { return map[bool]int{true: rows / (id*7919%rows + 1)}[id%13 == 0] })
		if in := scan(t, loadFile(t, counts), Options{}); in.Families != 0 {
			t.Errorf("counts in %d rows make %d families", rows, in.Families)
		}
	}
	parents := func(ids ...int) string {
		return numberedRows(5000, func(id int) int { return map[bool]int{true: id - 1}[slices.Contains(ids, id-1)] })
	}
	expectReadings(t, map[string]reading{
		"three parents": {files: load(parents(1, 2000, 4000)), refusal: `--family-column "Bundle"`},
		"packed at the top": {files: load(numberedRows(1000, func(id int) int {
			return map[bool]int{true: id - 1}[id%2 == 0 && id <= 124 || id == 970]
		})), refusal: `--family-column "Bundle"`},
		"mostly near the top": {files: load(parents(1, 10, 30, 70, 4000)), refusal: `--family-column "Bundle"`},
	})
}

func isSplitInSilence(t *testing.T, input string) bool {
	in, err := Scan(t.Context(), loadFile(t, input), Options{})
	if err != nil {
		return false
	}
	defer func() { _ = in.Close() }()
	return in.Families == 0
}

func TestAFewFamiliesInAFullColumnAreFound(t *testing.T) {
	input := "id,text,Bundle\n" + rowsAmong("A%d,a,G%d", "%s,b,F%d", 3)
	knownbugs.Expect(t, "few-families-under-an-unknown-name", isSplitInSilence(t, input), "families are split with no error")
}

func TestAFewFamiliesInAFullObjectAreFound(t *testing.T) {
	input := rowsAmong(`{"id": "A%d", "text": "a", "meta": {"lang": "en"}}`, `{"id": %q, "text": "b", "meta": {"set": "F%d"}}`, 3)
	knownbugs.Expect(t, "few-families-under-an-unknown-name", isSplitInSilence(t, input), "families are split with no error")
}

func TestAttachmentsNumbersAmongWordsAreFound(t *testing.T) {
	input := "id,Attachments,text\n1,2 3 image001.png,a\n2,,b\n3,,c\n"
	knownbugs.Expect(t, "attachments-numbers-among-words", isSplitInSilence(t, input), "families are split with no error")
}
