package functiontest

import (
	"cmp"
	"encoding/binary"
)

// A Tiny module is assembled by hand, for what no compiler would write. Its one export runs Code, and then prints
// Text, which lies in memory from address 8. Function 2 calls itself twice, with no loop, as deep as its argument
// says. Global 0 is a mutable i32.
type Tiny struct {
	Text, Code string
	// Export is _start unless it is set.
	Export string
	// Table and Memory are limits in the binary format. Each is at least 1 by default.
	Table, Memory string
	// Locals declares Code's local variables.
	Locals string
}

// Assemble returns the module's bytes.
func (m Tiny) Assemble() []byte {
	const (
		recurse    = "\x00\x20\x00\x04\x40" + "\x20\x00\x41\x01\x6b\x10\x02" + "\x20\x00\x41\x01\x6b\x10\x02" + "\x0b\x0b"
		printText  = "\x41\x01\x41\x00\x41\x01\x41\x80\x10\x10\x00\x1a\x0b"
		atLeastOne = "\x00\x01"
	)
	field := func(s string) string { return string(binary.AppendUvarint(nil, uint64(len(s)))) + s }
	vector := "\x08\x00\x00\x00" + string(binary.LittleEndian.AppendUint32(nil, uint32(len(m.Text))))
	return []byte("\x00asm\x01\x00\x00\x00" +
		"\x01" + field("\x03\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00\x60\x01\x7f\x00") +
		"\x02" + field("\x01"+field("wasi_snapshot_preview1")+field("fd_write")+"\x00\x00") +
		"\x03" + field("\x02\x01\x02") +
		"\x04" + field("\x01\x70"+cmp.Or(m.Table, atLeastOne)) +
		"\x05" + field("\x01"+cmp.Or(m.Memory, atLeastOne)) +
		"\x06" + field("\x01\x7f\x01\x41\x00\x0b") +
		"\x07" + field("\x02"+field("memory")+"\x02\x00"+field(cmp.Or(m.Export, "_start"))+"\x00\x01") +
		"\x0a" + field("\x02"+field(cmp.Or(m.Locals, "\x00")+m.Code+printText)+field(recurse)) +
		"\x0b" + field("\x01\x00\x41\x00\x0b"+field(vector+m.Text)))
}
