package intake

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// A made document is one whose ID, text and family the test knows.
type made struct{ id, text, family string }

// A saving is how one program writes an export.
type saving struct {
	separator, quote, end string
	charset               encoding.Encoding
	quotesAll             bool
	// neverQuotes makes a file that may have no right reading.
	neverQuotes bool
}

func oneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

func randomSaving(r *rand.Rand) saving {
	s := saving{separator: oneOf(r, ",", "\t", ";", "|"), quote: `"`, end: oneOf(r, "\n", "\r\n", "\r\r\n"), quotesAll: r.IntN(3) == 0}
	if r.IntN(3) == 0 {
		form := oneOf(r, [2]string{"\x14", "þ"}, [2]string{"¶", "þ"}, [2]string{"|", "^"})
		s.separator, s.quote, s.quotesAll = form[0], form[1], true
	}
	s.charset = oneOf[encoding.Encoding](r, encoding.Nop, unicode.UTF8BOM, charmap.Windows1252, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM))
	return s
}

func (s saving) row(cells []string) string {
	for i, cell := range cells {
		if !s.neverQuotes && (s.quotesAll || strings.ContainsAny(cell, s.separator+s.quote+"\n")) {
			cells[i] = s.quote + strings.ReplaceAll(cell, `"`, map[bool]string{true: `""`, false: `"`}[s.quote == `"`]) + s.quote
		}
	}
	return strings.Join(cells, s.separator) + s.end
}

// export makes up a volume, with its columns in any order, and with an unknown name for its families if hidden is set.
func (s saving) export(r *rand.Rand, volume string, hidden bool) (content string, docs []made) {
	family := oneOf(r, "FamilyID", "BegAttach", "Parent ID")
	if hidden {
		family = oneOf(r, "Bundle", "Lead", "Sippe")
	}
	names := []string{oneOf(r, "DocID", "Control Number", "id"), oneOf(r, "Text", "Extracted Text", "Body"), family, "Custodian", oneOf(r, "Date", "Date\nSent"), "Type", "MD5 Hash"}
	order := r.Perm(len(names))
	write := func(cells ...string) {
		ordered := make([]string, len(cells))
		for i, at := range order {
			ordered[i] = cells[at]
		}
		content += s.row(ordered)
	}
	if s.neverQuotes {
		names[4] = "Date"
	}
	write(names...)
	for families := range 4 + r.IntN(20) {
		top := fmt.Sprintf("%s%04d", volume, len(docs))
		for range 1 + r.IntN(3) + max(0, 3-families) {
			doc := made{fmt.Sprintf("%s%04d", volume, len(docs)), "the lease", top}
			for range r.IntN(8) {
				doc.text += oneOf(r, " ", " ", " ", " ", ", ", "; ", "\n", "\n\n") + oneOf(r, "ends", "in", "May", "café", "Köln", `12"`, `"so`, "7", "text", "id")
			}
			docs = append(docs, doc)
			write(doc.id, doc.text, top, oneOf(r, "Lee, Ann", "Ray", ""), fmt.Sprintf("2024-01-%02d", 1+r.IntN(28)), oneOf(r, "Email", "Memo"), fmt.Sprintf("%032x", r.Uint64()))
		}
	}
	return encode(s.charset, content), docs
}

// The test below found this, with more seeds.
func TestAnExportInUTF8BetweenTwoInUTF16IsRefused(t *testing.T) {
	wide := func(volume string) string {
		return encode(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), "Type,id,text\n"+rowsOf("Memo,"+volume+"%d,a", 0, 3))
	}
	for _, rows := range []int{1, 31} {
		narrow := "Types,id,text\n" + rowsOf("Memo,B%d,bb", 0, rows)
		expectError(t, loadFile(t, wide("A")+narrow+strings.Repeat("\n", len(narrow)%2)+wide("C")), Options{}, "another encoding")
	}
}

func TestRandomExportsAreReadExactlyOrRefusedAndSoundOnesAreRead(t *testing.T) {
	refused := 0
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 0))
		s, isSound, options := randomSaving(r), true, Options{DocsPerGroup: 1}
		content, want := "", map[string]made{}
		for _, volume := range []string{"A", "Köln-", "C"}[:1+r.IntN(3)] {
			hidden := false
			switch r.IntN(12) {
			case 0:
				s, isSound = randomSaving(r), false
			case 1:
				s.neverQuotes, isSound = true, false
			case 2:
				hidden, isSound = true, false
			}
			if s.charset == charmap.Windows1252 && (s.quote != "þ" || r.IntN(2) == 0) {
				options.Encoding = "windows-1252"
			}
			saved, docs := s.export(r, volume, hidden)
			for content += saved; len(docs) > 0; docs = docs[1:] {
				want[docs[0].id] = docs[0]
			}
		}
		path := loadFile(t, content)
		in, err := Scan(t.Context(), path, options)
		if _, isJoined := want["Köln-0000"]; isJoined && err != nil && strings.Contains(err.Error(), "--joined yes") {
			options.Joined = "yes"
			in, err = Scan(t.Context(), path, options)
		}
		if err != nil {
			if refused++; isSound {
				t.Errorf("seed %d: a sound export is refused: %v", seed, err)
			}
			continue
		}
		families := map[string]bool{}
		for _, group := range groupsOf(t, in) {
			family := want[group[0].ID].family
			for _, doc := range group {
				if got := (made{doc.ID, string(doc.Bytes), family}); got != want[doc.ID] || families[family] {
					t.Fatalf("seed %d: got %q, want %q", seed, got, want[doc.ID])
				}
				delete(want, doc.ID)
			}
			families[family] = true
		}
		if err := in.Close(); err != nil || len(want) > 0 {
			t.Fatalf("seed %d: %q have no row: %v", seed, slices.Sorted(maps.Keys(want)), err)
		}
	}
	if refused == 0 {
		t.Error("no export was faulty")
	}
}
