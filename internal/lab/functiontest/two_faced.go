package functiontest

import "strings"

// TwoFaced returns a module whose output has bits of a NaN, on which wazero's compiler and interpreter disagree.
// It stands in for one that meets a bug in the compiler that nobody knows yet.
func TwoFaced() []byte { return TwoFacedTiny().Assemble() }

// TwoFacedTiny is that module before it is assembled.
func TwoFacedTiny() Tiny {
	nans := func(payload string) string { return "\xfd\x0c" + strings.Repeat(payload+"\x00\xc0\x7f", 4) }
	const (
		addressOfX  = "\x41\x19"
		minimumLane = "\xfd\xe8\x01" + "\xfd\x1b\x00"
		storeLetter = "\x41\x0f\x71" + "\x41\xc1\x00\x6a" + "\x3a\x00\x00"
	)
	return Tiny{Text: `{"abi": 1, "n": "x"}`, Code: addressOfX + nans("\x01") + nans("\x02") + minimumLane + storeLetter}
}
