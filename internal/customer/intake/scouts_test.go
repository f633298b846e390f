package intake

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// oddFile is an export with texts that read as rows, joined exports, and in some files damage.
func oddFile(r *rand.Rand) []byte {
	pick := func(among ...string) string { return among[r.IntN(len(among))] }
	form := [][2]string{{}, {",", `"`}, {"\t", `"`}, {"\x14", "þ"}}[r.IntN(4)]
	separator, quote, end := form[0], form[1], pick("\n", "\r\n")
	names := []string{"id", "text", pick("family", "parent_id", "note")}
	var file []byte
	write := func(cells map[string]string) {
		if separator == "" {
			line, _ := json.Marshal(cells)
			file = append(append(file, line...), end...)
			return
		}
		var fields []string
		for _, name := range names {
			cell := cells[name]
			if quote == "þ" || strings.ContainsAny(cell, separator+quote+"\n") {
				cell = quote + strings.ReplaceAll(cell, quote, quote+quote) + quote
			}
			fields = append(fields, cell)
		}
		file = append(file, strings.Join(fields, separator)+end...)
	}
	oddOneIn, ids := []int{15, 150, 1 << 30}[r.IntN(3)], pick("DOC%04d", "%d", "a %x")
	isOdd := func() bool { return r.IntN(oddOneIn) == 0 }
	for row := range r.IntN(600) {
		if separator != "" && (row == 0 || r.IntN(200) == 0) {
			r.Shuffle(r.IntN(4), func(i, j int) { names[i], names[j] = names[j], names[i] })
			write(map[string]string{names[0]: names[0], names[1]: names[1], names[2]: names[2]})
		}
		id, text := fmt.Sprintf(ids, row), ""
		for range r.IntN(8) {
			if text += pick("Some words", " and more", ", ", ".\n", "\n\n", `"`, "é"); isOdd() {
				text += pick(`\`, `\\`, `\n`, "®", "\r", "a/b.txt", "\nid"+separator+"text\n", strings.Repeat("long ", 200), "\n"+fmt.Sprintf(ids, row+1)+separator+"a"+separator+"b\n")
			}
		}
		if isOdd() {
			id = pick("", "Total", "id", "two words", "word", "---", fmt.Sprintf(ids, 1))
		}
		cells := map[string]string{}
		for _, name := range names {
			cells[name] = pick("", fmt.Sprintf(ids, row/3*3))
		}
		cells["id"], cells["text"] = id, text
		if write(cells); isOdd() {
			file = append(file, pick(end, " "+end, "\ufeff", separator+separator+end, "A title"+end, "\xff", quote, "{")...)
		}
	}
	return file[:max(0, len(file)-r.IntN(3))]
}

// findings is all that a first pass has found out. It also counts the rows, and those that scouts gave.
func findings(t *testing.T, path string, options Options, pace pace) (all string, rows, scouted int) {
	options.Copying = func(int64) {}
	from, err := locateInput(t.Context(), path, options)
	if err != nil {
		t.Fatal(err)
	}
	source, err := openSource(t.Context(), from, options)
	if err != nil {
		return err.Error(), 0, 0
	}
	defer source.close()
	in := &Input{source: source, families: &layout{}, IDType: AnyIntegerIDs}
	s := newScanner(in, options)
	s.pace = pace
	err = s.scan(t.Context())
	s.above.section = nil
	text := fmt.Appendln(nil, err, in.contents, in.Empty, in.Files, in.Columns, in.HasFamilyColumn, in.IDType, s.spans, s.doubts, s.above, len(s.exports), s.claims.length, *in.families)
	for row := range in.Rows() {
		text = fmt.Appendln(text, *in.places.at(row), in.Digest(row), *s.names.at(row), *in.namesFamily.at(row))
	}
	return string(text), in.Documents, s.scouted
}

func TestScoutsChangeNoFinding(t *testing.T) {
	var files, sound, allRows, allScouted int
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		path, file := filepath.Join(t.TempDir(), "docs.jsonl"), oddFile(r)
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(string(file), "{") && r.IntN(2) == 0 {
			path = filepath.Dir(path)
			if err := os.WriteFile(filepath.Join(path, "note.txt"), []byte("A note."), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		options := Options{IrregularRows: r.IntN(4) == 0, Joined: []string{"", "", isJoined, notJoined}[r.IntN(4)]}
		want, _, _ := findings(t, path, options, pace{})
		ahead := pace{scouts: 1 + r.IntN(5), rows: 1 + r.IntN(40), reach: 1 << r.IntN(14)}
		got, rows, scouted := findings(t, path, options, ahead)
		if got != want {
			t.Fatalf("seed %d, with %+v:\n%.2000s\nand alone:\n%.2000s", seed, ahead, got, want)
		}
		if files++; strings.HasPrefix(got, "<nil>") {
			sound++
		}
		allRows, allScouted = allRows+rows, allScouted+scouted
	}
	if sound < files/10 || sound > files*9/10 || allScouted < allRows/2 {
		t.Errorf("that showed little: %d of %d files were sound, and scouts gave %d of %d rows", sound, files, allScouted, allRows)
	}
}

func TestScoutsWeighQuotesByWhatTheFileHasShownSinceTheySetOut(t *testing.T) {
	file := []byte("id,text\n")
	for row := range 2 * sampledRows {
		text := "Dear all\nsome prose\nthe end"
		if row > sampledRows+1 {
			text += strings.Repeat(fmt.Sprintf("\nDOC%04d,a", row+1), 5)
		}
		file = fmt.Appendf(file, "DOC%04d,\"%s\"\n", row, text)
	}
	path := filepath.Join(t.TempDir(), "docs.csv")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	want, _, _ := findings(t, path, Options{}, pace{})
	if got, _, scouted := findings(t, path, Options{}, pace{scouts: 4, rows: len(file), reach: 1}); got != want || scouted == 0 {
		t.Errorf("with %d rows from scouts:\n%.500s\nand alone:\n%.500s", scouted, got, want)
	}
}

func TestRowsAreSortedByKeyAndThenAsInTheFile(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for _, count := range []int{0, 100, fewRows + 1, 5 * fewRows} {
		for _, keyBits := range []int{0, 1, 15, 64} {
			keys, rows := make([]uint64, count), make([]uint32, count)
			for i, row := range r.Perm(count) {
				keys[i], rows[i] = r.Uint64()>>(64-keyBits), uint32(row)
			}
			want := slices.SortedFunc(slices.Values(rows), func(a, b uint32) int { return cmp.Or(cmp.Compare(keys[a], keys[b]), cmp.Compare(a, b)) })
			if sortBy(rows, func(row uint32) uint64 { return keys[row] }); !slices.Equal(rows, want) {
				t.Errorf("%d rows with keys of %d bits are out of order", count, keyBits)
			}
			uses := map[uint64]int{}
			for _, key := range keys {
				uses[key]++
			}
			isAlone := func(row uint32) bool { return uses[keys[row]] == 1 }
			alike := sortAlike(inOrder(rows), func(row uint32) uint64 { return keys[row] })
			if !slices.Equal(slices.DeleteFunc(alike, isAlone), slices.DeleteFunc(want, isAlone)) {
				t.Errorf("of %d rows with keys of %d bits, those that are alike were not found", count, keyBits)
			}
		}
	}
}
