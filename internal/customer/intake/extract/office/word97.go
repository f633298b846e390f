package office

import (
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"capline/internal/customer/intake/extract"
)

// A DOC file has its text in pieces, which a table puts in order: the body, then notes, headers, comments and text boxes. See [MS-DOC] 2.4.1.

const wordStream = "WordDocument"

func (x *reading) readWord(s *storage, depth int) {
	const (
		versionAt, flagsAt, piecesAt     = 2, 10, 0x1a2
		word97                           = 0xc0
		isEncrypted, hasSecondTable      = 0x100, 0x200
		formatting, descriptorBytes      = 1, 8
		isNarrow, characterSteps, depths = 1 << 30, 8, 16
	)
	document := x.stream(s, wordStream)
	switch flags := u16(document[flagsAt:]); {
	case flags&isEncrypted != 0:
		extract.GiveUp(extract.Encrypted)
	case depth > depths:
		extract.GiveUp(extract.TooDeep)
	case u16(document[versionAt:]) < word97:
		extract.GiveUp("a Word file in the format of 1995 or earlier")
	}
	table := x.stream(s, map[bool]string{false: "0Table", true: "1Table"}[u16(document[flagsAt:])&hasSecondTable != 0])[u32(document[piecesAt:]):]
	for table[0] == formatting {
		table = table[3+u16(table[1:]):]
	}
	pieces := (u32(table[1:]) - 4) / (4 + descriptorBytes)
	starts, descriptors := table[5:], table[5+4*(pieces+1):]
	var open fields
	for i := range pieces {
		size, at := u32(starts[4*i+4:])-u32(starts[4*i:]), u32(descriptors[descriptorBytes*i+2:])
		var charset encoding.Encoding = charmap.Windows1252
		if at&isNarrow != 0 {
			at = at &^ isNarrow / 2
		} else {
			size, charset = 2*size, unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
		}
		piece := document[at:][:size]
		x.work.Spend(characterSteps * (size + 32))
		text, _ := charset.NewDecoder().Bytes(piece) // It replaces what it cannot read.
		x.writeWord(text, &open)
	}
	x.part('\n')
	x.carryObjects(s.child("ObjectPool"), depth)
}

// fields follows those that are open. Each has an instruction, which nobody sees, and then its result.
type fields struct {
	isInstruction []bool
	instructions  int
}

func (f *fields) endInstruction() {
	if last := len(f.isInstruction) - 1; last >= 0 && f.isInstruction[last] {
		f.isInstruction[last] = false
		f.instructions--
	}
}

func (x *reading) writeWord(text []byte, open *fields) {
	const picture, cell, fieldStart, fieldResult, fieldEnd, hardHyphen = 1, 7, 0x13, 0x14, 0x15, 0x1e
	for _, r := range string(text) {
		switch {
		case r == fieldStart:
			open.isInstruction, open.instructions = append(open.isInstruction, true), open.instructions+1
		case r == fieldResult:
			open.endInstruction()
		case r == fieldEnd:
			open.endInstruction()
			open.isInstruction = open.isInstruction[:max(0, len(open.isInstruction)-1)]
		case open.instructions > 0:
		case r >= ' ':
			x.Text = utf8.AppendRune(x.Text, r)
		case r == '\t', r == cell:
			x.part('\t')
		case r >= '\n' && r <= '\x0e':
			x.part('\n')
		case r == hardHyphen:
			x.Text = append(x.Text, '-')
		case r == picture:
			x.InlineImages++
		}
	}
	x.write(nil)
}
