package pdf

import (
	"bytes"
	"maps"
	"slices"

	"capline/internal/customer/intake/extract"
)

// A file finds objects by their numbers, and parses each when it is first needed.
type file struct {
	data    []byte
	work    *extract.Allowance
	trailer dict
	places  map[reference]place
	objects map[reference]object
	bundles map[reference]*bundle
	lock    *lock
	// isRebuilt tells that the file's own index was wrong, so that a missing object may have been lost.
	isRebuilt bool
	depth     int
}

// A place is an offset in the file, or else the stream of objects that has the object. It is zero for one that was deleted.
type place struct {
	offset int
	within reference
}

// A bundle is a stream of objects.
type bundle struct {
	data    []byte
	offsets map[reference]int
}

func newFile(data []byte, work *extract.Allowance) *file {
	return &file{data: data, work: work, trailer: dict{}, places: map[reference]place{}, objects: map[reference]object{}, bundles: map[reference]*bundle{}}
}

func (f *file) resolve(o object) object {
	number, isReference := o.(reference)
	if !isReference {
		return o
	}
	found, isKnown := f.objects[number]
	if isKnown {
		return found
	}
	if f.depth++; f.depth > deepest {
		extract.GiveUp(extract.TooDeep)
	}
	f.objects[number] = nil // One that needs itself finds nothing.
	switch at := f.places[number]; {
	case at.offset > 0:
		var stated reference
		if stated, found, _ = f.objectAt(at.offset); stated != number {
			extract.GiveUp(extract.Damaged)
		}
	case at.within > 0:
		found = f.bundled(at.within, number)
	}
	found = f.resolve(found)
	f.objects[number] = found
	f.depth--
	return found
}

// objectAt reads "12 0 obj" and what follows.
func (f *file) objectAt(offset int) (_ reference, found object, end int) {
	p := parser{lexer: lexer{data: f.data, at: offset}, work: f.work}
	number, generation := p.nextInt(), p.nextInt()
	if p.next() != wordToken || !bytes.HasPrefix(p.text, []byte("obj")) {
		extract.GiveUp(extract.Damaged)
	}
	p.at -= len(p.text) - len("obj")
	var key []byte
	if f.lock != nil {
		key = f.lock.keyOf(number, generation)
		p.decrypt = func(text []byte) []byte {
			f.work.Spend(16 * objectSteps)
			return f.lock.decrypt(key, text)
		}
	}
	found = p.object(p.next(), 0)
	end = p.at
	if header, isDict := found.(dict); isDict && p.nextIs("stream") {
		p.skip('\r')
		p.skip('\n')
		saved := f.streamAt(p.at, f.int(header["Length"]))
		found, end = &stream{header, saved, key}, p.at+len(saved)
	}
	f.work.Spend(p.at - offset)
	return reference(number), found, end
}

// streamAt goes by the stated length only if the stream ends there.
func (f *file) streamAt(start, length int) []byte {
	const longestGap = 8
	rest, mark := f.data[start:], []byte("endstream")
	if length < 0 || length > len(rest) || !bytes.Contains(rest[length:min(length+longestGap+len(mark), len(rest))], mark) {
		if length = bytes.Index(rest, mark); length < 0 {
			extract.GiveUp(extract.Damaged)
		}
		f.work.Spend(length)
	}
	return rest[:length]
}

func (f *file) bundleOf(number reference) *bundle {
	if b := f.bundles[number]; b != nil {
		return b
	}
	s := as[*stream](f, number)
	b := &bundle{f.unpack(nil, s), map[reference]int{}}
	f.work.Hold(len(b.data))
	header, first := lexer{data: b.data}, f.int(s.dict["First"])
	for range f.int(s.dict["N"]) {
		f.work.Spend(objectSteps)
		f.work.Hold(objectBytes)
		member := reference(header.nextInt())
		b.offsets[member] = first + header.nextInt()
	}
	f.bundles[number] = b
	return b
}

func (f *file) bundled(within, number reference) object {
	b := f.bundleOf(within)
	offset, has := b.offsets[number]
	if !has {
		return nil
	}
	p := parser{lexer: lexer{data: b.data, at: offset}, work: f.work}
	found := p.object(p.next(), 0)
	f.work.Spend(p.at - offset)
	return found
}

// readIndex follows the file's sections of cross-references, from the latest.
func (f *file) readIndex() {
	const mark = "startxref"
	last := lexer{data: f.data[bytes.LastIndex(f.data, []byte(mark)):], at: len(mark)}
	seen := map[int]bool{}
	for due := []int{last.nextInt()}; len(due) > 0; due = due[1:] {
		if seen[due[0]] {
			continue
		}
		seen[due[0]] = true
		trailer := f.readSection(due[0])
		for _, key := range []name{"XRefStm", "Prev"} {
			if offset, _ := trailer[key].(float64); offset > 0 {
				due = append(due, toInt(offset))
			}
		}
		maps.Copy(trailer, f.trailer)
		f.trailer = trailer
		f.work.Spend(objectSteps * len(trailer))
	}
	clear(f.objects)
}

// note keeps what a later section has said. An object that one table calls free may be in the stream beside it.
func (f *file) note(number int, at place) {
	if f.work.Spend(2 * objectSteps); at != (place{}) && f.places[reference(number)] == (place{}) {
		f.work.Hold(objectBytes)
		f.places[reference(number)] = at
	}
}

func (f *file) readSection(offset int) (trailer dict) {
	p := parser{lexer: lexer{data: f.data, at: offset}, work: f.work}
	if !p.nextIs("xref") {
		_, found, _ := f.objectAt(offset)
		return f.readPackedSection(as[*stream](f, found))
	}
	for p.next() == numberToken {
		first := toInt(p.number)
		for i := range p.nextInt() {
			at, _ := p.nextInt(), p.nextInt()
			if !p.nextIs("n") {
				at = 0
			}
			f.note(first+i, place{offset: at})
		}
	}
	if p.next() != openDict {
		extract.GiveUp(extract.Damaged)
	}
	trailer = p.dict(0)
	f.work.Spend(p.at - offset)
	return trailer
}

func (f *file) readPackedSection(s *stream) (trailer dict) {
	const inFile, inBundle = 1, 2
	data, widths, ranges := f.unpack(nil, s), f.numbers(s.dict["W"], 3), f.list(s.dict["Index"])
	if ranges == nil {
		ranges = array{0.0, s.dict["Size"]}
	}
	field := func(i int) (value int) {
		width := min(toInt(widths[i]), 8)
		for _, b := range data[:width] {
			value = value<<8 | int(b)
		}
		data = data[width:]
		return value
	}
	for pair := range slices.Chunk(ranges, 2) {
		for i := 0; i < f.int(pair[1]) && len(data) > 0; i++ {
			at := place{}
			switch kind, where, _ := field(0), field(1), field(2); {
			case kind == inFile, widths[0] == 0:
				at.offset = where
			case kind == inBundle:
				at.within = reference(where)
			}
			f.note(f.int(pair[0])+i, at)
		}
	}
	return s.dict
}

// rebuildIndex finds the objects by reading the whole file, as viewers do, since many programs write wrong offsets.
func (f *file) rebuildIndex() {
	f.isRebuilt = true
	var bundles []reference
	var starts [2]int // Those of the last two tokens.
	numbers := 0
	for p := (parser{lexer: lexer{data: f.data, at: len(magic)}, work: f.work}); ; {
		f.work.Spend(objectSteps / 4)
		start := p.at
		switch t := p.next(); {
		case t == endToken:
			f.unlock()
			f.noteBundled(bundles)
			return
		case t == numberToken:
			starts, numbers = [2]int{starts[1], start}, numbers+1
			continue
		case t == wordToken && string(p.text) == "trailer" && p.next() == openDict:
			maps.Copy(f.trailer, p.dict(0))
		case t == wordToken && bytes.HasPrefix(p.text, []byte("obj")) && numbers >= 2:
			number, found, end := f.objectAt(starts[0])
			f.places[number], p.at = place{offset: starts[0]}, end
			if s, isStream := found.(*stream); isStream && s.dict["Type"] == name("ObjStm") {
				bundles = append(bundles, number)
			} else if isStream && s.dict["Type"] == name("XRef") {
				maps.Copy(f.trailer, s.dict)
			} else if d, _ := found.(dict); d["Type"] == name("Catalog") {
				f.trailer["Root"] = number
			}
		}
		numbers = 0
	}
}

// noteBundled lets whichever of an object's copies is later in the file count.
func (f *file) noteBundled(bundles []reference) {
	for _, within := range bundles {
		offsets, at := f.bundleOf(within).offsets, f.places[within].offset
		f.work.Spend(objectSteps * len(offsets))
		for number := range offsets {
			if f.places[number].offset < at {
				f.places[number] = place{within: within}
			}
		}
	}
	clear(f.objects)
}
