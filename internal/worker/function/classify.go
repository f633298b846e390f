package function

import (
	"encoding/binary"
	"hash/crc32"
)

// The classifier stands in for model inference. Owners on different releases
// must agree, so nothing in this file may change what it returns.

// classes lists the labels, in the order of their codes, each with the word
// stems that suggest it.
var classes = [...]struct {
	label string
	stems []string
}{
	{"responsive", []string{"contra", "agreem", "negoti", "propos", "amendm", "delive", "breach", "schedu"}},
	{"privileged", []string{"privil", "attorn", "counse", "lawyer", "litiga", "lawsui", "subpoe", "settle"}},
	{"confidential", []string{"confid", "secret", "propri", "restri", "disclo", "intern", "patent", "sensit"}},
	{"financial", []string{"invoic", "paymen", "revenu", "budget", "financ", "credit", "dollar", "profit"}},
	{"personal", []string{"birthd", "family", "medica", "salary", "passpo", "vacati", "weddin", "doctor"}},
	{"not-responsive", []string{"unsubs", "newsle", "discou", "lotter", "promot", "advert", "coupon", "webina"}},
}

const (
	stemBytes = 6
	stemMask  = 1<<(8*stemBytes) - 1
	// lowerCase folds ASCII letters, and makes no other byte into a letter.
	lowerCase = 0x2020202020202020
	slotBits  = 10
)

// stemTable is a perfect hash of the stems. Looking up the six bytes at every
// offset, where splitting into words would mispredict a branch at each, leaves
// one branch that is almost never taken.
type stemTable struct {
	multiplier uint64
	stem       [1 << slotBits]uint64
	class      [1 << slotBits]uint8
}

var (
	stems      = newStemTable()
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// newStemTable tries multipliers until no two stems collide. About one in three
// works, and the choice has no effect on labels.
func newStemTable() *stemTable {
	const golden = 0x9e3779b97f4a7c15
	table := &stemTable{multiplier: golden}
	for !table.fill() {
		table = &stemTable{multiplier: table.multiplier * golden}
	}
	return table
}

func (t *stemTable) fill() bool {
	for code, class := range classes {
		for _, text := range class.stems {
			stem := binary.LittleEndian.Uint64([]byte(text + "\x00\x00"))
			slot := stem * t.multiplier >> (64 - slotBits)
			if t.stem[slot] != 0 {
				return false
			}
			t.stem[slot], t.class[slot] = stem, uint8(code)
		}
	}
	return true
}

// evidence is what the passes over one document have found.
type evidence struct {
	hits   [len(classes)]uint64
	digest uint32
}

// read makes one pass over doc.
func (e *evidence) read(doc []byte) {
	e.digest = crc32.Update(e.digest, castagnoli, doc)
	e.countStems(doc)
	// The last offsets have fewer than eight bytes left to load.
	var tail [9]byte
	copy(tail[:], doc[max(len(doc)-7, 0):])
	e.countStems(tail[:])
}

func (e *evidence) countStems(text []byte) {
	table := stems
	multiplier := table.multiplier
	for i := 0; i < len(text)-7; i++ {
		window := (binary.LittleEndian.Uint64(text[i:i+8]) | lowerCase) & stemMask
		if slot := window * multiplier >> (64 - slotBits); table.stem[slot] == window {
			e.hits[table.class[slot]]++
		}
	}
}

// verdict returns the code of the class with the most hits. The digest breaks
// ties, so that even text without stems gets a label that depends on its bytes.
func (e *evidence) verdict() byte {
	best := int(e.digest % uint32(len(classes)))
	for start, step := best, 1; step < len(classes); step++ {
		if code := (start + step) % len(classes); e.hits[code] > e.hits[best] {
			best = code
		}
	}
	return byte(best)
}
