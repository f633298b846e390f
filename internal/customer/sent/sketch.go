package sent

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"capline/internal/base/codec"
)

// A sketch is what a list has of a text, so that a row can be known by how much of it the row has. See judge.go for the rule.
type sketch struct {
	kind sketchKind
	fate Fate
	// id is the document's keyed ID, or zero.
	id uint32
	// letters counts those of the text or the stretch, and own those that the marks stand for.
	letters, own uint32
	// check is the lower half of the digest of those letters, and first is just where the first mark lies in them.
	check, first uint32
	// marks are runs of the text. Those of a stretch are its first run, and the upper half of its digest.
	marks []mark
}

type sketchKind uint8

const (
	// ownRuns lie in what the text has of its own: in its body, and most of all where no other text has them.
	ownRuns sketchKind = iota
	// numberRuns take their place in a notice, which has little but numbers of its own.
	numberRuns
	// longRuns serve where runs are common and their pairs are not, as in texts of a small vocabulary.
	longRuns
	// allRuns are spread evenly, for a text of which others have much.
	allRuns
	// A text with too short a body for runs to tell it by has the digests of two stretches: all of it, and its body.
	wholeText
	wholeBody
)

// A mark stands for a share of its sketch's letters, in parts of fullWeight.
type mark struct {
	hash   uint32
	weight uint8
	offset offset
}

// An offset is where a mark lies in a text, in 255 steps that are finest at the start.
type offset uint8

func offsetOf(at, letters int) offset {
	return offset(math.Sqrt(float64(at)/float64(letters))*math.MaxUint8 + 0.5)
}

func (p offset) in(letters int) int {
	return int(int64(p) * int64(p) * int64(letters) / (math.MaxUint8 * math.MaxUint8))
}

const (
	fullWeight = math.MaxUint8
	// A text has so many candidates, of which a sketch of ownRuns takes at most ownMarks.
	candidates, ownMarks, evenMarks = 32, 16, 8
	// leastBody is the fewest letters that runs are chosen from, and tellingLetters the fewest that no text has of another by chance.
	leastBody, tellingLetters = 2 * runLetters, 3 * runLetters
	// longestStretch is the most letters that are sought by their digest.
	longestStretch = 1<<22 - 1
	// rowsAtOnce is among how many texts runs are counted, which bounds the memory.
	rowsAtOnce = 1 << 16

	markBytes = 6
)

// A sketch is stored as its kind with these flags, its count of marks, any ID, its other fields, and its marks.
const (
	keptFlag = 1 << iota
	idFlag
	kindShift = iota
)

// isWeighed is false for the kinds whose marks have only their hashes.
func (k sketchKind) isWeighed() bool { return k < allRuns }

func (k sketch) appendTo(dst []byte) []byte {
	dst = append(dst, byte(k.kind)<<kindShift|byte(idFlag*oneIf(k.id != 0))|byte(keptFlag*oneIf(k.fate == Keep)), byte(len(k.marks)))
	if k.id != 0 {
		dst = binary.BigEndian.AppendUint32(dst, k.id)
	}
	if k.kind != allRuns {
		dst = binary.BigEndian.AppendUint32(dst, k.check)
	}
	for _, field := range [...]uint32{k.letters, k.own, k.first} {
		dst = codec.AppendUint(dst, field)
	}
	for _, m := range k.marks {
		if dst = binary.BigEndian.AppendUint32(dst, m.hash); k.kind.isWeighed() {
			dst = append(dst, m.weight, byte(m.offset))
		}
	}
	return dst
}

// read writes over k, and keeps the room of its marks.
func (k *sketch) read(r *codec.Reader) {
	var head [2]byte
	var word [4]byte
	nextWord := func() uint32 {
		r.Fill(word[:])
		return binary.BigEndian.Uint32(word[:])
	}
	r.Fill(head[:])
	*k = sketch{kind: sketchKind(head[0] >> kindShift), fate: Fate(head[0] & keptFlag), marks: k.marks[:0]}
	if head[0]&idFlag != 0 {
		k.id = nextWord()
	}
	if k.kind != allRuns {
		k.check = nextWord()
	}
	k.letters, k.own, k.first = codec.Uint[uint32](r), codec.Uint[uint32](r), codec.Uint[uint32](r)
	for range head[1] {
		m := mark{hash: nextWord()}
		if k.kind.isWeighed() {
			r.Fill(word[:2])
			m.weight, m.offset = word[0], offset(word[1])
		}
		k.marks = append(k.marks, m)
	}
}

// eachSketch visits those of a stream. Their marks last until the next.
func eachSketch(from io.Reader, visit func(sketch) error) error {
	const longest = 32 + math.MaxUint8*markBytes
	in, k := bufio.NewReaderSize(from, 1<<16), sketch{}
	for {
		ahead, err := in.Peek(longest)
		if errors.Is(err, io.EOF) && len(ahead) == 0 {
			return nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		r := codec.NewReader(ahead)
		k.read(&r)
		if r.Err() != nil {
			return io.ErrUnexpectedEOF
		}
		_, _ = in.Discard(len(ahead) - len(r.Rest())) // They are in the buffer.
		if err := visit(k); err != nil {
			return err
		}
	}
}
