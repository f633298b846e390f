package vector

import "golang.org/x/sys/cpu"

func native() (sets []*Set) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasFMA {
		return nil
	}
	avx2 := Set{
		Name: "avx2", Rows: rowsAVX2, Widens: true, Passes: 8,
		bytes: bytesAVX2, words: wordsAVX2, floats: floatsAVX2, pairs: pairsAVX2, fewFloats: floatsAVX2, transpose: transposeAVX2,
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VNNI {
		wide := Set{
			Name: "avx512-vnni", Rows: rowsAVX512, Passes: 1,
			bytes: bytesAVX512, words: wordsAVX512, floats: floatsAVX512, pairs: pairsAVX512, fewFloats: fewFloatsAVX512, transpose: transposeAVX2,
			halfBytes: halfBytesAVX512,
		}
		if cpu.X86.HasAMXTile && cpu.X86.HasAMXInt8 && mayUseAMX() {
			amx := wide
			amx.Name, amx.matrixBytes, amx.fewMatrixBytes = "amx", bytesAMX, fewBytesAMX
			sets = append(sets, &amx)
		}
		sets = append(sets, &wide)
	}
	if cpu.X86.HasAVXVNNI {
		vnni := avx2
		vnni.Name, vnni.Widens, vnni.Passes = "avx-vnni", false, 4
		vnni.bytes, vnni.words, vnni.pairs = bytesAVXVNNI, wordsAVXVNNI, pairsAVXVNNI
		sets = append(sets, &vnni)
	}
	return append(sets, &avx2)
}
