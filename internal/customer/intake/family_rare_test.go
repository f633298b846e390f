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
	full := rowsAmong(`{"id": "A%d", "text": "a", "meta": {"lang": "en"}}`, `{"id": %q, "text": "b", "meta": {"set": "F%d"}}`, 3)
	const header, line = "id,text,Bundle\n", `{"id": "A%d", "text": "a", "set": null}`
	expectReadings(t, map[string]reading{
		"codes":               {files: load(header + rowsAmong("A%d,a,", "%s,b,F%d", 3)), refusal: `--family-column "Bundle"`},
		"among zeros":         {files: load(header + rowsAmong("A%d,a,0", "%s,b,F%d", 3)), refusal: `--family-column "Bundle"`},
		"a parent's ID":       {files: load(header + rowsAmong("A%d,a,", "%s,b,A%d", 1)), refusal: `--family-column "Bundle"`},
		"under a key":         {files: load(rowsAmong(line, `{"id": %q, "text": "b", "set": "F%d"}`, 3)), refusal: `--family-column "set"`},
		"in a full object":    {files: load(full), refusal: `--family-column "meta.set"`},
		"or in a folder":      {files: files{"part-0.jsonl": full, "part-1.jsonl": `{"id": "C", "text": "c"}`}, refusal: `--family-column "meta.set"`},
		"after ever new keys": {files: load(rowsAmong(`{"id": "A%d", "text": "a", "seen": {"k%d": 1}}`, `{"id": %q, "text": "b", "set": "F%d"}`, 3)), refusal: `--family-column "set"`},
		"or an inner one":     {files: load(rowsAmong(line, `{"id": %q, "text": "b", "meta": {"set": "F%d"}}`, 3)), refusal: `--family-column "meta.set"`},
	})
	if in := scan(t, loadFile(t, header+rowsAmong("A%d,a,", "%[1]s,b,Hot", 30)), Options{}); in.Families != 0 {
		t.Errorf("a rare mark makes %d families", in.Families)
	}
}

// numberedRows has IDs from 1, and a column of numbers.
func numberedRows(heading string, rows int, cell func(id int) int) string {
	var all strings.Builder
	all.WriteString("id,text," + heading + "\n")
	for id := 1; id <= rows; id++ {
		fmt.Fprintf(&all, "%d,a,%d\n", id, cell(id))
	}
	return all.String()
}

func TestARareCountIsToldFromAParentsNumber(t *testing.T) {
	for _, rows := range []int{1000, 5000, 20_000} {
		// Half of the counts are 1, a sixth are 2, and so on.
		count := func(id int) int { return map[bool]int{true: rows / (id*7919%rows + 1)}[id%13 == 0] }
		for _, heading := range []string{"Likes", "Slides", "stats.upVotes", "num_citations", "No. of Widgets", "# of edits"} {
			if in := scan(t, loadFile(t, numberedRows(heading, rows, count)), Options{}); in.Families != 0 {
				t.Errorf("%s in %d rows make %d families", heading, rows, in.Families)
			}
		}
		expectError(t, loadFile(t, numberedRows("Bundle", rows, count)), Options{}, `--family-column "Bundle", or --no-families`)
	}
	parents := func(ids ...int) string {
		return numberedRows("Bundle", 5000, func(id int) int { return map[bool]int{true: id - 1}[slices.Contains(ids, id-1)] })
	}
	expectReadings(t, map[string]reading{
		"three parents": {files: load(parents(1, 2000, 4000)), refusal: `--family-column "Bundle"`},
		"packed at the top": {files: load(numberedRows("Bundle", 1000, func(id int) int {
			return map[bool]int{true: id - 1}[id%2 == 0 && id <= 124 || id == 970]
		})), refusal: `--family-column "Bundle"`},
		"mostly near the top": {files: load(parents(1, 10, 30, 70, 4000)), refusal: `--family-column "Bundle"`},
	})
}

// firstRowsAsParents has 9,000 mails and then the attachments of the first, of which the lowest have most.
func firstRowsAsParents(heading string, parents, most int) string {
	parentOf := make([]int, 9000)
	for parent := 1; parent <= parents; parent++ {
		parentOf = append(parentOf, slices.Repeat([]int{parent}, max(1, 11*most/(parent+10)))...)
	}
	return numberedRows(heading, len(parentOf), func(id int) int { return parentOf[id-1] })
}

func TestParentsWithTheLowestNumbersAreNotTakenForCounts(t *testing.T) {
	for _, heading := range []string{"Belongs To", "Bundle", "Slide", "View ID", "Likes Group", "Num Dossier"} {
		expectError(t, loadFile(t, firstRowsAsParents(heading, 200, 11)), Options{}, fmt.Sprintf("--family-column %q", heading))
	}
	// These fill over a tenth of the rows, so most parents are outside the sample.
	for parents, most := range map[int]int{200: 60, 1000: 60, 3000: 200} {
		expectError(t, loadFile(t, firstRowsAsParents("Belongs To", parents, most)), Options{}, `--family-column "Belongs To"`)
	}
	for _, every := range []int{1, 2, 3, 4} {
		counts := numberedRows("Zahl", 20_000, func(id int) int { return map[bool]int{true: 20_000 / (id*7919%20_000 + 1)}[id%every == 0] })
		if in := scan(t, loadFile(t, counts), Options{}); in.Families != 0 {
			t.Errorf("counts in every %d rows make %d families", every, in.Families)
		}
	}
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

func TestKnownAFileThatIsNamedByANumberIsTakenForADocument(t *testing.T) {
	input := "id,Family,Attachments,text\n1,F,3 (3 KB),a\n2,F,,b\n3,G,,c\n"
	in, err := Scan(t.Context(), loadFile(t, input), Options{})
	if err == nil {
		_ = in.Close()
	}
	knownbugs.Expect(t, "file-named-by-a-number-is-refused", err != nil, fmt.Sprint(err))
}

func TestAttachmentsNumbersAmongWordsAreFound(t *testing.T) {
	input := "id,Attachments,text\n1,Doc 2 image001.png,a\n2,,b\n"
	knownbugs.Expect(t, "attachments-numbers-among-words", isSplitInSilence(t, input), "families are split with no error")
}
