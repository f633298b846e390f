package vector

import "golang.org/x/sys/cpu"

func native() []*Set {
	if !cpu.ARM64.HasASIMDDP {
		return nil
	}
	return []*Set{{
		Name: "neon", Rows: rowsNEON, Passes: 4,
		bytes: bytesNEON, words: wordsNEON, floats: floatsNEON, pairs: pairsNEON, fewFloats: floatsNEON, transpose: transposeNEON,
	}}
}
