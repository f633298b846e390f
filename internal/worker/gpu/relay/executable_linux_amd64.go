package relay

import (
	"debug/elf"
	"encoding/binary"

	"capline/internal/base/must"
)

// loopBytes is more than the child's code takes. What follows that is copied too, and never runs.
const loopBytes = 512

func loopCode() *[loopBytes]byte

// loader is where the ABI of x86-64 puts the system's dynamic loader.
const loader = "/lib64/ld-linux-x86-64.so.2"

const pageBytes = 4096

// An image is an ELF file as it grows.
type image []byte

// add appends a value at a multiple of 8, and returns its address once the file is loaded.
func (m *image) add(value any) (address uint64) {
	m.pad(8)
	address = origin + uint64(len(*m))
	*m = must.Get(binary.Append(*m, binary.LittleEndian, value))
	return address
}

func (m *image) pad(unit int) { *m = append(*m, make([]byte, -len(*m)&(unit-1))...) }

// executable returns a program that has the loader find the library's functions, and then runs the loop.
func executable(library string, functions []string, sharedBytes int) []byte {
	names, symbols := []byte("\x00"+library+"\x00"), []elf.Sym64{{}}
	var relocations []elf.Rela64
	for i, function := range functions {
		relocations = append(relocations, elf.Rela64{Off: slotOf(i), Info: elf.R_INFO(uint32(len(symbols)), uint32(elf.R_X86_64_GLOB_DAT))})
		symbols = append(symbols, elf.Sym64{Name: uint32(len(names)), Info: elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC)})
		names = append(names, function+"\x00"...)
	}

	m := make(image, sizeAt)
	m.add(uint64(sharedBytes))
	m.add(make([]uint64, len(functions)))
	entry := func(tag elf.DynTag, value uint64) elf.Dyn64 { return elf.Dyn64{Tag: int64(tag), Val: value} }
	dynamic := []elf.Dyn64{
		entry(elf.DT_NEEDED, 1),
		entry(elf.DT_STRTAB, m.add(names)), entry(elf.DT_STRSZ, uint64(len(names))),
		entry(elf.DT_SYMTAB, m.add(symbols)), entry(elf.DT_SYMENT, elf.Sym64Size),
		// The program offers no symbol, so its table of them has one empty bucket.
		entry(elf.DT_HASH, m.add(append([]uint32{1, uint32(len(symbols)), 0}, make([]uint32, len(symbols))...))),
		entry(elf.DT_RELA, m.add(relocations)), entry(elf.DT_RELASZ, uint64(binary.Size(relocations))), //nolint:misspell // That is its name.
		entry(elf.DT_RELAENT, uint64(binary.Size(elf.Rela64{}))),
		entry(elf.DT_NULL, 0),
	}
	dynamicAt, loaderAt := m.add(dynamic), m.add([]byte(loader+"\x00"))
	m.pad(pageBytes)
	codeAt := m.add(loopCode())

	headerBytes, segmentBytes := binary.Size(elf.Header64{}), binary.Size(elf.Prog64{})
	const segmentCount = 6
	segments := [segmentCount]elf.Prog64{
		segment(elf.PT_PHDR, elf.PF_R, origin+uint64(headerBytes), segmentCount*segmentBytes),
		segment(elf.PT_INTERP, elf.PF_R, loaderAt, len(loader)+1),
		segment(elf.PT_LOAD, elf.PF_R|elf.PF_W, origin, int(codeAt-origin)),
		segment(elf.PT_LOAD, elf.PF_R|elf.PF_X, codeAt, loopBytes),
		segment(elf.PT_DYNAMIC, elf.PF_R|elf.PF_W, dynamicAt, binary.Size(dynamic)),
		{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)},
	}
	head := m[:0]
	head.add(elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT), Entry: codeAt,
		Ehsize: uint16(headerBytes), Phoff: uint64(headerBytes), Phentsize: uint16(segmentBytes), Phnum: segmentCount,
	})
	head.add(segments)
	return m
}

func segment(kind elf.ProgType, flags elf.ProgFlag, address uint64, bytes int) elf.Prog64 {
	p := elf.Prog64{Type: uint32(kind), Flags: uint32(flags), Off: address - origin, Vaddr: address, Filesz: uint64(bytes), Memsz: uint64(bytes), Align: 8}
	if kind == elf.PT_LOAD {
		p.Align = pageBytes
	}
	return p
}
