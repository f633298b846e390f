package intake

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

// tableOf makes a load file with one further column.
func tableOf(t *testing.T, column string, order []int, row func(i int) (id, cell any)) string {
	var csv strings.Builder
	fmt.Fprintf(&csv, "id,%s,text\n", column)
	for _, i := range order {
		id, cell := row(i)
		fmt.Fprintf(&csv, "%v,%v,x\n", id, cell)
	}
	return loadFile(t, csv.String())
}

func ordersOf(rows int) map[string][]int {
	together, parentsFirst := make([]int, rows), make([]int, rows)
	for i := range rows {
		together[i], parentsFirst[i] = i, i*3%rows+i*3/rows
	}
	return map[string][]int{"together": together, "parents first": parentsFirst, "shuffled": rand.New(rand.NewPCG(1, 2)).Perm(rows)}
}

func TestAnUnnamedFamilyColumnIsFoundInAnyOrderAndSpelling(t *testing.T) {
	named := func(i int) string { return fmt.Sprint("C", i) }
	parentOr := func(top any, i int, parent any) any {
		if i%3 == 0 {
			return top
		}
		return parent
	}
	for spelling, row := range map[string]func(i int) (id, cell any){
		"the parent's ID":     func(i int) (any, any) { return named(i), parentOr("", i, named(i-i%3)) },
		"the parent's number": func(i int) (any, any) { return i + 1, parentOr("", i, i-i%3+1) },
		"zero at the top":     func(i int) (any, any) { return i + 1, parentOr(0, i, i-i%3+1) },
		"its own at the top":  func(i int) (any, any) { return i + 1, i - i%3 + 1 },
		"codes":               func(i int) (any, any) { return named(i), fmt.Sprint("F", i/3) },
		"GUIDs":               func(i int) (any, any) { return named(i), fmt.Sprintf("%08x-0000-4000-8000-00000000000a", i/3) },
		"hexadecimal":         func(i int) (any, any) { return named(i), fmt.Sprintf("65a1f3c29b7e4d00%07xa", i/3*7919) },
		"a year and a number": func(i int) (any, any) { return named(i), fmt.Sprintf("2024-%06d", i/3) },
		"ranges":              func(i int) (any, any) { return named(i), fmt.Sprintf("N%05d - N%05d", i-i%3, i-i%3+2) },
		"phrases":             func(i int) (any, any) { return named(i), fmt.Sprint("Re: invoice ", i/3) },
		"letters": func(i int) (any, any) {
			return named(i), strings.Map(func(r rune) rune { return r + 'a' - '0' }, fmt.Sprint(i/3))
		},
		"a long tail":          func(i int) (any, any) { return named(i), 1000 + i/3*(i/3)*(i/3) },
		"a party like a month": func(i int) (any, any) { return named(i), fmt.Sprintf("MAR-%05d", i/3) },
		"dotted numbers":       func(i int) (any, any) { return named(i), fmt.Sprintf("001.01.%04d", i/3) },
		"serial numbers":       func(i int) (any, any) { return named(i), i/3 + 1 },
		"numbers with gaps":    func(i int) (any, any) { return named(i), 70_000 + i/3*37 },
		"numbers from pandas":  func(i int) (any, any) { return named(i), fmt.Sprint(i/3+1, ".0") },
		"numbers beside an ID": func(i int) (any, any) { return i + 1, i/3 + 1 },
	} {
		for _, rows := range []int{15, 300, 12_000} {
			for name, order := range ordersOf(rows) {
				t.Run(fmt.Sprint(spelling, "/", rows, "/", name), func(t *testing.T) {
					expectError(t, tableOf(t, "Sippe", order, row), Options{}, `--family-column "Sippe", or --no-families`)
				})
			}
		}
	}
}

func TestOrdinaryColumnsAreNotTakenForFamiliesInAnyOrder(t *testing.T) {
	for column, cell := range map[string]func(r *rand.Rand, i int) any{
		// Only their values tell what these hold.
		"Zeile":   func(_ *rand.Rand, i int) any { return i },
		"Seiten":  func(r *rand.Rand, _ int) any { return int(math.Exp(2 * r.ExpFloat64())) },
		"Umfang":  func(r *rand.Rand, _ int) any { return int(math.Exp(8 + r.NormFloat64())) },
		"Nummer":  func(r *rand.Rand, _ int) any { return 100_000 + r.IntN(900_000) },
		"Sterne":  func(r *rand.Rand, _ int) any { return 1 + r.IntN(5) },
		"Stufe":   func(r *rand.Rand, _ int) any { return fmt.Sprint("P", r.IntN(4)) },
		"Band":    func(_ *rand.Rand, i int) any { return fmt.Sprint("VOL", i/250) },
		"Tag":     func(_ *rand.Rand, i int) any { return fmt.Sprintf("%d-01-%02d", 1900+i/84, 1+i/3%28) },
		"Datum":   func(_ *rand.Rand, i int) any { return fmt.Sprintf("%d01%02d", 1900+i/84, 1+i/3%28) },
		"Preis":   func(_ *rand.Rand, i int) any { return fmt.Sprint(i/3, ".50") },
		"Betreff": func(_ *rand.Rand, i int) any { return fmt.Sprint("Re: invoice ", i-i%20/19) },
		"Prüfer":  func(r *rand.Rand, i int) any { return fmt.Sprintf("Ann %c", 'A'+r.IntN(min(26, 3+i/12))) },
		// Only their names do.
		"Volume":       func(_ *rand.Rand, i int) any { return fmt.Sprint("VOL", i/50) },
		"Subject":      func(_ *rand.Rand, i int) any { return fmt.Sprint("Re: invoice ", i/3) },
		"Duplicate Of": func(_ *rand.Rand, i int) any { return i - i%3 + 1 },
		"MD5":          func(_ *rand.Rand, i int) any { return fmt.Sprintf("a%031x", i/3) },
		"Thread ID":    func(_ *rand.Rand, i int) any { return fmt.Sprint("T", i/3) },
		"user_id":      func(r *rand.Rand, _ int) any { return r.IntN(100) },
		"DATESENT":     func(_ *rand.Rand, i int) any { return 45_000 + i/3 },
	} {
		for _, rows := range []int{45, 300, 12_000} {
			for name, order := range ordersOf(rows) {
				t.Run(fmt.Sprint(column, "/", rows, "/", name), func(t *testing.T) {
					r := rand.New(rand.NewPCG(3, 4))
					path := tableOf(t, column, order, func(i int) (any, any) { return i + 1, cell(r, i) })
					if in := scan(t, path, Options{}); in.Documents != rows || in.Families != 0 {
						t.Errorf("%d documents and %d families", in.Documents, in.Families)
					}
				})
			}
		}
	}
}
