package sandbox

import "strings"

// An opcode is an instruction's first byte, or one of these plus the number that follows its prefix.
type opcode int

const (
	bulk   opcode = 0x100
	vector opcode = 0x200

	bulkPrefix, vectorPrefix = 0xfc, 0xfd
)

// opcode reads the start of an instruction that decoder.instruction has passed.
func (d *decoder) opcode() opcode {
	switch first := d.byte(); first {
	case bulkPrefix:
		return bulk + opcode(d.number())
	case vectorPrefix:
		return vector + opcode(d.number())
	default:
		return opcode(first)
	}
}

// A signature lists the types that a function, a block or an instruction takes and gives, a byte for each.
type signature struct{ takes, gives string }

// signatures has every instruction whose types do not depend on its module. Any reference counts as a funcref.
var signatures = func() (table [vector + 0x100]signature) {
	types := strings.NewReplacer("i", string(rune(i32)), "I", string(rune(i64)), "f", string(rune(f32)), "F", string(rune(f64)),
		"v", string(rune(v128)), "r", string(rune(funcref)))
	// Each pair is the first and the last of a run of opcodes. A capital has 64 bits.
	for prefix, runsOf := range map[opcode]map[string][][2]opcode{
		0: {
			":i": {{0x3f, 0x3f}, {0x41, 0x41}}, ":I": {{0x42, 0x42}}, ":f": {{0x43, 0x43}}, ":F": {{0x44, 0x44}},
			"ii:": {{0x36, 0x36}, {0x3a, 0x3b}}, "iI:": {{0x37, 0x37}, {0x3c, 0x3e}}, "if:": {{0x38, 0x38}}, "iF:": {{0x39, 0x39}},
			"ii:i": {{0x46, 0x4f}, {0x6a, 0x78}}, "II:i": {{0x51, 0x5a}}, "ff:i": {{0x5b, 0x60}}, "FF:i": {{0x61, 0x66}},
			"II:I": {{0x7c, 0x8a}}, "ff:f": {{0x92, 0x98}}, "FF:F": {{0xa0, 0xa6}},
			"i:i": {{0x28, 0x28}, {0x2c, 0x2f}, {0x40, 0x40}, {0x45, 0x45}, {0x67, 0x69}, {0xc0, 0xc1}},
			"i:I": {{0x29, 0x29}, {0x30, 0x35}, {0xac, 0xad}},
			"i:f": {{0x2a, 0x2a}, {0xb2, 0xb3}, {0xbe, 0xbe}}, "i:F": {{0x2b, 0x2b}, {0xb7, 0xb8}},
			"I:i": {{0x50, 0x50}, {0xa7, 0xa7}}, "I:I": {{0x79, 0x7b}, {0xc2, 0xc4}}, "I:f": {{0xb4, 0xb5}}, "I:F": {{0xb9, 0xba}, {0xbf, 0xbf}},
			"f:i": {{0xa8, 0xa9}, {0xbc, 0xbc}}, "f:I": {{0xae, 0xaf}}, "f:f": {{0x8b, 0x91}}, "f:F": {{0xbb, 0xbb}},
			"F:i": {{0xaa, 0xab}}, "F:I": {{0xb0, 0xb1}, {0xbd, 0xbd}}, "F:f": {{0xb6, 0xb6}}, "F:F": {{0x99, 0x9f}},
			":r": {{0xd0, 0xd0}, {0xd2, 0xd2}}, "r:i": {{0xd1, 0xd1}}, "i:r": {{0x25, 0x25}}, "ir:": {{0x26, 0x26}},
		},
		bulk: {
			"f:i": {{0, 1}}, "F:i": {{2, 3}}, "f:I": {{4, 5}}, "F:I": {{6, 7}},
			"iii:": {{8, 8}, {10, 12}, {14, 14}}, "ri:i": {{15, 15}}, ":i": {{16, 16}}, "iri:": {{17, 17}},
		},
		vector: {
			":v": {{12, 12}}, "i:v": {{0, 10}, {15, 17}, {92, 93}}, "I:v": {{18, 18}}, "f:v": {{19, 19}}, "F:v": {{20, 20}},
			"iv:": {{11, 11}, {88, 91}}, "iv:v": {{84, 87}}, "vvv:v": {{82, 82}},
			"v:i": {{21, 22}, {24, 25}, {27, 27}, {83, 83}, {99, 100}, {131, 132}, {163, 164}, {195, 196}},
			"v:I": {{29, 29}}, "v:f": {{31, 31}}, "v:F": {{33, 33}},
			"vi:v": {{23, 23}, {26, 26}, {28, 28}, {107, 109}, {139, 141}, {171, 173}, {203, 205}},
			"vI:v": {{30, 30}}, "vf:v": {{32, 32}}, "vF:v": {{34, 34}},
			"v:v": {
				{77, 77}, {94, 98}, {103, 106}, {116, 117}, {122, 122}, {124, 129}, {135, 138}, {148, 148}, {160, 161}, {167, 170},
				{192, 193}, {199, 202}, {224, 225}, {227, 227}, {236, 237}, {239, 239}, {248, 255},
			},
			"vv:v": {
				{13, 14}, {35, 76}, {78, 81}, {101, 102}, {110, 115}, {118, 121}, {123, 123}, {130, 130}, {133, 134}, {142, 147}, {149, 153},
				{155, 159}, {174, 174}, {177, 177}, {181, 186}, {188, 191}, {206, 206}, {209, 209}, {213, 223}, {228, 235}, {240, 247},
			},
		},
	} {
		for text, runs := range runsOf {
			takes, gives, _ := strings.Cut(text, ":")
			for _, run := range runs {
				for op := run[0]; op <= run[1]; op++ {
					table[prefix+op] = signature{types.Replace(takes), types.Replace(gives)}
				}
			}
		}
	}
	return table
}()
