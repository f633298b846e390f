package gpusim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"capline/internal/base/must"
	"capline/internal/worker/gpu/ptx"
)

// A program is a kernel that has been read. Each of its registers, numbers and arguments has a slot.
type program struct {
	instructions            []instruction
	slots, labels           map[string]int
	params, threads, shared int
	// warps are kept from one launch to the next.
	warps []warp
}

type instruction struct {
	name     string
	operands []int
	// guard is the slot of the flag that the instruction depends on, or zero.
	guard   int
	negated bool
	// target is a branch's label.
	target string
	run    func(s step)
}

func parse(text string) *program {
	p := &program{slots: map[string]int{"": 0}, labels: map[string]int{}}
	for line := range strings.Lines(text) {
		words := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(" ,;{}[]+\n", r) })
		switch {
		case len(words) == 0:
		case words[0] == ".shared":
			p.shared = must.Get(strconv.Atoi(words[len(words)-1]))
		case words[0] == ".maxntid":
			p.threads = must.Get(strconv.Atoi(words[1]))
		case line[0] == '.':
			p.params += strings.Count(line, ".param")
		case line[0] == 'L':
			p.labels[strings.TrimSuffix(words[0], ":")] = len(p.instructions)
		default:
			p.add(words)
		}
	}
	if p.shared > ptx.MaxShared {
		panic("a kernel has too much shared memory")
	}
	return p
}

func (p *program) slot(name string) int {
	if _, has := p.slots[name]; !has {
		p.slots[name] = len(p.slots)
	}
	return p.slots[name]
}

func (p *program) add(words []string) {
	var in instruction
	if guard, guarded := strings.CutPrefix(words[0], "@"); guarded {
		guard, in.negated = strings.CutPrefix(guard, "!")
		in.guard, words = p.slot(guard), words[1:]
	}
	in.name, in.target, in.run = words[0], words[len(words)-1], meaning(words[0])
	for _, word := range words[1:] {
		in.operands = append(in.operands, p.slot(word))
	}
	p.instructions = append(p.instructions, in)
}

// set gives a name, if the program uses it, a value in each thread.
func (p *program) set(name string, value func(thread int) uint64) {
	slot, used := p.slots[name]
	for thread := 0; used && thread < p.threads; thread++ {
		p.warps[thread/ptx.Warp].registers[slot][thread%ptx.Warp] = value(thread)
	}
}

func (p *program) setAll(name string, value uint64) { p.set(name, func(int) uint64 { return value }) }

func (p *program) makeWarps() {
	p.warps = ptx.Each(p.threads/ptx.Warp, func(int) warp {
		return warp{registers: make([]register, len(p.slots)), parked: make([]uint32, len(p.instructions))}
	})
	p.set("%tid.x", func(thread int) uint64 { return uint64(thread) })
	for name := range p.slots {
		if strings.HasPrefix(name, "%") {
			continue
		}
		if n, err := strconv.ParseInt(strings.Replace(name, "0f", "0x", 1), 0, 64); err == nil {
			p.setAll(name, uint64(n))
		}
	}
}

func (p *program) launch(d *Device, grid [3]int, threads int, arguments []uint64) {
	if threads != p.threads || len(arguments) != p.params || slices.Min(grid[:]) < 1 || max(grid[1], grid[2]) > math.MaxUint16 {
		panic(fmt.Sprintf("a launch of %v blocks of %d threads, with %d arguments, does not suit its kernel", grid, threads, len(arguments)))
	}
	if p.warps == nil {
		p.makeWarps()
	}
	for i, argument := range arguments {
		p.setAll(fmt.Sprint("arg", i), argument)
	}
	for block := range grid[0] * grid[1] * grid[2] {
		p.setAll("%ctaid.x", uint64(block%grid[0]))
		p.setAll("%ctaid.y", uint64(block/grid[0]%grid[1]))
		p.setAll("%ctaid.z", uint64(block/grid[0]/grid[1]))
		p.runBlock(d, block)
	}
}

// runBlock takes each warp in turn to the next barrier. Which goes first differs from block to block.
func (p *program) runBlock(d *Device, block int) {
	shared := slices.Clip(spoiled(p.shared))
	for i := range p.warps {
		w := &p.warps[i]
		w.program, w.device, w.shared = p, d, shared
		w.next, w.active, w.copies = 0, wholeWarp, [][]func(){nil}
	}
	for p.warps[0].next < len(p.instructions) {
		for i := range p.warps {
			p.warps[(i+block)%len(p.warps)].run()
		}
		for i := range p.warps {
			if p.warps[i].next != p.warps[0].next {
				panic("warps wait at different barriers")
			}
		}
	}
}
