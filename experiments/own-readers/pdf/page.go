package pdf

import (
	"bytes"
	"math"

	"capline/internal/customer/intake/extract"
)

// A matrix maps x and y to ax + cy + e and bx + dy + f.
type matrix struct{ a, b, c, d, e, f float64 }

var identity = matrix{a: 1, d: 1}

// dot rounds each product, which Go would otherwise fuse on some processors. A text must be the same on all.
func dot(a, x, b, y float64) float64 { return float64(a*x) + float64(b*y) }

// then is m followed by n.
func (m matrix) then(n matrix) matrix {
	return matrix{dot(m.a, n.a, m.b, n.c), dot(m.a, n.b, m.b, n.d), dot(m.c, n.a, m.d, n.c), dot(m.c, n.b, m.d, n.d), dot(m.e, n.a, m.f, n.c) + n.e, dot(m.e, n.b, m.f, n.d) + n.f}
}

func (m matrix) moved(x, y float64) matrix {
	m.e, m.f = m.e+dot(x, m.a, y, m.c), m.f+dot(x, m.b, y, m.d)
	return m
}

func matrixOf(n []float64) matrix { return matrix{n[0], n[1], n[2], n[3], n[4], n[5]} }

// A state is what "q" saves.
type state struct {
	toPage                                     matrix
	font                                       *font
	size, letterGap, wordGap, stretch, leading float64
}

// A painter follows the operators of a page, or of a form on it, that bear on its text.
type painter struct {
	*reading
	parser
	state
	resources dict
	saved     []state
	// pen is where the next glyph goes, and line where its line began.
	pen, line matrix
	// operands has the last numbers, the latest last.
	operands [6]float64
	// called is the last name, and shown the last string.
	called, shown []byte
	// marks counts the open marks, and replacing is that count within one that states its text, or zero.
	marks, replacing int
	depth            int
}

// tokenSteps is the work for a byte of a page.
const tokenSteps = 2

func (r *reading) paint(content []byte, resources dict, from state, depth int) {
	if r.work.Spend(16*objectSteps + tokenSteps*len(content)); depth > deepest {
		extract.GiveUp(extract.TooDeep)
	}
	p := painter{reading: r, parser: parser{lexer: lexer{data: content}, work: r.work}, state: from, resources: resources, pen: identity, line: identity, depth: depth}
	for t := p.next(); t != endToken; t = p.next() {
		switch t {
		case numberToken:
			o := &p.operands
			o[0], o[1], o[2], o[3], o[4], o[5] = o[1], o[2], o[3], o[4], o[5], p.number
		case nameToken:
			p.called = p.text
		case stringToken:
			p.shown = p.text
		case openArray:
			p.showArray()
		case openDict:
			p.readProperties()
		case wordToken:
			p.obey()
			p.called, p.shown, p.unescaped = nil, nil, p.unescaped[:0]
		default:
		}
	}
	if p.replacing > 0 {
		p.page.isReplaced = false
	}
}

// readProperties looks among those of a mark for the text that its glyphs stand for.
func (p *painter) readProperties() {
	for t := p.next(); t != closeDict && t != endToken; t = p.next() {
		if t == nameToken && string(p.text) == "ActualText" && p.next() == stringToken && p.replacing == 0 {
			p.reading.work.Spend(objectSteps * (1 + len(p.text)))
			p.replacing, p.page.replacement, p.page.isReplaced = p.marks+1, plainLetters(textOf(p.text)), true
		}
	}
}

func (p *painter) obey() {
	const mostSaved = 1 << 16
	last, before := p.operands[5], p.operands[4]
	switch string(p.text) {
	case "q":
		if p.saved = append(p.saved, p.state); len(p.saved) > mostSaved {
			extract.GiveUp(extract.TooDeep)
		}
	case "Q":
		if n := len(p.saved) - 1; n >= 0 {
			p.state, p.saved = p.saved[n], p.saved[:n]
		}
	case "cm":
		p.toPage = matrixOf(p.operands[:]).then(p.toPage)
	case "BT":
		p.pen, p.line = identity, identity
	case "Tm":
		p.line = matrixOf(p.operands[:])
		p.pen = p.line
	case "TD":
		p.leading = -last
		p.startLine(before, last)
	case "Td":
		p.startLine(before, last)
	case "T*":
		p.startLine(0, -p.leading)
	case `"`:
		p.wordGap, p.letterGap = before, last
		fallthrough
	case "'":
		p.startLine(0, -p.leading)
		fallthrough
	case "Tj":
		p.show(p.shown)
	case "Tf":
		p.font, p.size = p.fontOf(as[dict](p.file, p.resource("Font"))), last
	case "Tc":
		p.letterGap = last
	case "Tw":
		p.wordGap = last
	case "Tz":
		p.stretch = last / 100
	case "TL":
		p.leading = last
	case "BMC", "BDC":
		p.marks++
	case "EMC":
		if p.marks == p.replacing {
			p.replacing, p.page.isReplaced = 0, false
		}
		p.marks--
	case "Do":
		p.draw(as[*stream](p.file, p.resource("XObject")))
	case "ID":
		p.skipImage()
	}
}

func (p *painter) resource(kind name) object {
	p.reading.work.Spend(objectSteps)
	return as[dict](p.file, p.resources[kind])[name(p.called)]
}

func (p *painter) startLine(x, y float64) {
	p.line = p.line.moved(x, y)
	p.pen = p.line
}

// showArray does not wait for its "TJ", since no other operator takes an array with strings.
func (p *painter) showArray() {
	for t := p.next(); t == stringToken || t == numberToken; t = p.next() {
		if t == stringToken {
			p.show(p.text)
		} else if p.font != nil {
			p.advance(-p.number / 1000 * p.size)
		}
	}
}

func (p *painter) advance(by float64) {
	if p.font.isVertical {
		p.pen = p.pen.moved(0, by)
	} else {
		p.pen = p.pen.moved(by*p.stretch, 0)
	}
}

// show lays a string on the page. Within it, only the gap after each letter can part words.
func (p *painter) show(text []byte) {
	if len(text) == 0 {
		return
	} else if p.font == nil {
		p.font = p.fontOf(nil)
	}
	p.reading.work.Spend(objectSteps/4 + tokenSteps*len(text))
	m, size, stretch := p.pen.then(p.toPage), p.size, p.stretch
	along, across := point{m.a * stretch, m.b * stretch}, point{m.c, m.d}
	if p.font.isVertical {
		along, across, size = point{m.c, m.d}, point{m.a, m.b}, -size
	}
	isSpaced := p.letterGap/(size*p.font.em) > wordsApart && !p.font.isVertical
	isNew := p.page.begin(text, point{m.e, m.f}, along.times(size*p.font.em), across.length()*math.Abs(size)*p.font.em)
	moved := 0.0
	for len(text) > 0 {
		g, length := p.font.next(text)
		if moved += float64(g.width*size) + p.letterGap; length == 1 && text[0] == ' ' {
			moved += p.wordGap
		}
		if text = text[length:]; isNew {
			p.page.add(g.letters, isSpaced && len(text) > 0)
		}
	}
	p.page.end = point{m.e, m.f}.plus(along.times(moved - p.letterGap))
	p.advance(moved)
}

func (p *painter) draw(s *stream) {
	switch {
	case s == nil:
		p.checkNotLost()
	case as[name](p.file, s.dict["Subtype"]) == "Image":
		p.noteImage(s)
	case !p.isDrawing[s]:
		inner, resources := p.state, as[dict](p.file, s.dict["Resources"])
		if m := p.numbers(s.dict["Matrix"], 6); m != nil {
			inner.toPage = matrixOf(m).then(p.toPage)
		}
		if resources == nil {
			resources = p.resources
		}
		p.isDrawing[s] = true
		content := p.contentOf(s)
		p.reading.work.Hold(len(content))
		p.paint(content, resources, inner, p.depth+1)
		p.reading.work.Hold(-len(content))
		delete(p.isDrawing, s)
	}
}

// noteImage counts each once. Those within a page's content, which are nil, are mostly strips of one.
func (p *painter) noteImage(s *stream) {
	p.images[s] = true
	p.page.pictured += math.Abs(dot(p.toPage.a, p.toPage.d, -p.toPage.b, p.toPage.c))
}

// skipImage passes the bytes of an image within the page, which state no length. They end at an "EI" that text follows.
func (p *painter) skipImage() {
	const lookAhead = 10
	p.noteImage(nil)
	data := p.parser.data
	for {
		i := bytes.Index(data[p.at:], []byte("EI"))
		if i < 0 {
			p.at = len(data)
			return
		}
		p.at += i + 2
		p.reading.work.Spend(objectSteps / 2)
		after := data[p.at:min(p.at+lookAhead, len(data))]
		isBinary := bytes.ContainsFunc(after, func(r rune) bool { return r > '~' || r < '\t' })
		if before := data[p.at-3]; (classOf[before] == space || before == '>') && (len(after) == 0 || classOf[after[0]] == space) && !isBinary {
			return
		}
	}
}
