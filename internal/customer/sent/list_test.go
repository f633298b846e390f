package sent

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/customer/intake"
	"capline/internal/lab/knownbugs"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

var testJob = ident.Job{1}

func document(id, text string) intake.Document { return intake.Document{ID: id, Bytes: []byte(text)} }

func indexOf(digestOf func(intake.Document) intake.Digest, docs ...intake.Document) *Index {
	var digests []intake.Digest
	for _, doc := range docs {
		digests = append(digests, digestOf(doc))
	}
	return NewIndex(slices.Values(digests), func(yield func(intake.Texts, error) bool) {
		slices.Values(docs)(func(doc intake.Document) bool { return yield(intake.EarlierTexts(doc.Bytes), nil) })
	})
}

// exactDigest is how release 7781b03 made one.
func exactDigest(doc intake.Document) intake.Digest {
	if len(doc.Bytes) == 0 {
		return intake.DigestOf(doc)
	}
	sum := sha256.Sum256(doc.Bytes)
	return intake.Digest{Text: binary.BigEndian.Uint64(sum[:]), ID: intake.DigestOfID([]byte(doc.ID))}
}

func encoded(listVersion int, key api.Secret, fates []Fate, docs ...intake.Document) []byte {
	x := indexOf(intake.DigestOf, docs...)
	if listVersion == exactVersion {
		x = indexOf(exactDigest, docs...)
	}
	_ = x.sortFor(kind{key: key}) // It reads nothing that can fail.
	return Entry{Version: listVersion, Job: testJob, Key: key, Set: x.set, Kinship: uint64(listVersion - exactVersion)}.encode(x.fingerprints, Contents{Fates: fates}.fateOf)
}

func saved(t *testing.T, data []byte) (List, error) {
	path := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadList(path, testJob)
}

func compare(t *testing.T, list []byte, docs ...intake.Document) Match {
	return must.Get(indexOf(intake.DigestOf, docs...).Compare(must.Get(saved(t, list))))
}

func TestATextIsKnownWhateverItsLineEnds(t *testing.T) {
	usual := []string{"Acme®\nsaid\n\nso\n", "Acme®\r\nsaid\r\n\r\nso\r\n"}
	all := append([]string{"\ufeffAcme®\rsaid\r\rso\r", "Acme®\r\r\nsaid\n\r\nso\r", "Acme\n\nsaid\n\nso\n"}, usual...)
	for listVersion, forms := range map[int][2][]string{version: {all, all}, exactVersion: {all[2:], usual}} {
		for _, sent := range forms[0] {
			list := encoded(listVersion, api.Secret{1}, nil, document("a", sent))
			for _, again := range forms[1] {
				m := compare(t, list, document("a", again), document("b", again), document("c", "Acme® said so"))
				if !slices.Equal(m.Likeness, []Likeness{Same, Copy, New}) || m.Known != 2 {
					t.Errorf("in version %d, %q after %q is %v", listVersion, again, sent, m.Likeness)
				}
			}
			if !compare(t, list, document("a", sent)).SameSet {
				t.Errorf("in version %d, %q is not the set that it was", listVersion, sent)
			}
		}
	}
}

func TestDocumentsThatWereKeptAreOnTheList(t *testing.T) {
	docs := []intake.Document{document("a", "sent"), document("b", "kept"), document("c", "left")}
	m := compare(t, encoded(version, api.Secret{1}, []Fate{Send, Keep, Leave}, docs...), append(docs, document("d", "kept"))...)
	if !slices.Equal(m.Likeness, []Likeness{Same, Kept, New, Copy}) || !slices.Equal(slices.Sorted(slices.Values(m.Withheld)), []uint32{1, 3}) {
		t.Errorf("got %v, and %v withheld", m.Likeness, m.Withheld)
	}
}

func TestABlankDocumentIsKnownOnlyInItsOwnMatter(t *testing.T) {
	list := encoded(version, api.Secret{1}, nil, document("1", "one"), document("2", ""), document("3", "three"))
	if m := compare(t, list, document("1", "another matter"), document("2", "")); m.Known != 0 {
		t.Errorf("another matter has %v", m.Likeness)
	}
	if m := compare(t, list, document("1", "one"), document("2", ""), document("4", "")); !slices.Equal(m.Likeness, []Likeness{Same, Same, New}) {
		t.Errorf("the same matter has %v", m.Likeness)
	}
}

func TestNoFlippedBitHidesADocument(t *testing.T) {
	book, doc := &Book{key: api.Secret{7}, dir: t.TempDir()}, document("a", "text")
	path := filepath.Join(book.dir, "list")
	for _, listVersion := range []int{exactVersion, version} {
		sound := encoded(listVersion, book.fingerprintKey(), nil, doc)
		for bit := range 8 * len(sound) {
			data := slices.Clone(sound)
			data[bit/8] ^= 1 << (bit % 8)
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			l, err := ReadList(path, testJob)
			if err != nil || !book.vouchesFor(l) {
				continue
			}
			if m, err := indexOf(intake.DigestOf, doc).Compare(l); err == nil && (m.Known == 0 || listVersion == version) {
				t.Errorf("in version %d, this passes with %d known: %q", listVersion, m.Known, data)
			}
		}
	}
}

func TestATextOfAnEarlierReleaseIsKnownByItsIDAmongOthersOfItsJob(t *testing.T) {
	sent := []intake.Document{document("a", "one\r\ntwo\nthree"), document("b", "plain"), document("c", "")}
	again := []intake.Document{document("a", "one\ntwo\nthree"), document("b", "plain"), document("c", "scanned since"), document("d", "new")}
	if m := compare(t, encoded(exactVersion, api.Secret{1}, nil, sent...), again...); !slices.Equal(m.Likeness, []Likeness{Copy, Same, New, New}) || m.Known != 2 {
		t.Errorf("got %v", m.Likeness)
	}
	// Another matter is numbered alike, and has one short message in the same place.
	sent, again = sent[1:2], again[1:2]
	for i := range 30 {
		sent, again = append(sent, document(fmt.Sprint(i), fmt.Sprint("lease ", i))), append(again, document(fmt.Sprint(i), fmt.Sprint("patent ", i)))
	}
	if m := compare(t, encoded(exactVersion, api.Secret{1}, nil, sent...), again...); m.Known != 1 {
		t.Errorf("another matter has %v", m.Likeness)
	}
	blanks := []intake.Document{document("x", ""), document("y", ""), document("z", "")}
	if m := compare(t, encoded(exactVersion, api.Secret{1}, nil, append(sent, blanks...)...), append(again, blanks...)...); slices.Contains(m.Likeness, Copy) {
		t.Errorf("with blank documents it has %v", m.Likeness)
	}
}

// compareFile compares a load file, which has LF for every line break, with a job of the last release that had the same texts.
func compareFile(t *testing.T, sent []intake.Document, read func(sent string) string) Match {
	var file strings.Builder
	file.WriteString("þidþ\x14þtextþ\n")
	for _, doc := range sent {
		fmt.Fprintf(&file, "þ%sþ\x14þ%sþ\n", doc.ID, read(string(doc.Bytes)))
	}
	path := filepath.Join(t.TempDir(), "load.dat")
	must.Get(0, os.WriteFile(path, []byte(file.String()), 0o600))
	in := must.Get(intake.Scan(t.Context(), path, intake.Options{}))
	defer func() { must.Get(0, in.Close()) }()
	var digests []intake.Digest
	for row := range in.Rows() {
		digests = append(digests, in.Digest(row))
	}
	list := must.Get(saved(t, encoded(exactVersion, api.Secret{1}, nil, sent...)))
	return must.Get(NewIndex(slices.Values(digests), in.EarlierTexts(t.Context(), All)).Compare(list))
}

var asDAT = strings.NewReplacer("\r\n", "®", "\r", "®", "\n", "®", "Г©", "é").Replace

func TestAnExportThatAnEarlierReleaseSentIsKnownInAFormThatLosesEveryTextsBytes(t *testing.T) {
	body := strings.Repeat("line\n", 30)
	for name, text := range map[string]string{
		"mixed line ends":    "one\r\ntwo\nthree\r\nfour",
		"a mail's headers":   "From: a\r\nTo: b\r\n\r\n" + body,
		"one stray line end": body + "\r\n" + body,
		"CR alone":           "one\rtwo",
		"a trade mark":       body + "Acme® sells\n",
		"Windows-1251":       "cafГ©",
	} {
		for _, rows := range []int{1, 4000} {
			var sent []intake.Document
			for i := range rows {
				sent = append(sent, document(fmt.Sprint("D", i), fmt.Sprint(i, " ", text)))
			}
			if m := compareFile(t, sent, asDAT); m.Known != rows {
				t.Errorf("with %s, %d of %d are known", name, m.Known, rows)
			}
			if m := compareFile(t, sent, func(text string) string { return "patent " + asDAT(text) }); m.Known != 0 {
				t.Errorf("with %s, %d of another matter are known", name, m.Known)
			}
		}
	}
}

func TestATextWithManyMixedLineEndsThatAnEarlierReleaseSentIsKnownWithOthers(t *testing.T) {
	m := compareFile(t, []intake.Document{document("a", strings.Repeat("one\r\ntwo\n", 10))}, asDAT)
	knownbugs.Expect(t, "mixed-line-ends-sent-by-earlier-release", m.Known == 0, "with LF throughout it is new")
}
