package pdf

import (
	"bytes"
	"strconv"

	"capline/internal/customer/intake/extract"
)

// A token is the kind of one. The lexer has its value.
type token uint8

const (
	endToken token = iota
	numberToken
	nameToken
	stringToken
	wordToken
	openArray
	closeArray
	openDict
	closeDict
)

// The classes of bytes.
const (
	regular = iota
	space
	delimiter
)

var classOf = [256]uint8{
	0: space, '\t': space, '\n': space, '\f': space, '\r': space, ' ': space,
	'(': delimiter, ')': delimiter, '<': delimiter, '>': delimiter, '[': delimiter, ']': delimiter, '{': delimiter, '}': delimiter, '/': delimiter, '%': delimiter,
}

// A lexer reads the syntax that files, pages and character maps share. It allocates nothing for most tokens.
type lexer struct {
	data   []byte
	at     int
	number float64
	// text is the last name, string or word. It lasts until unescaped is emptied.
	text, unescaped []byte
}

func (l *lexer) next() token {
	for l.at < len(l.data) {
		b := l.data[l.at]
		switch classOf[b] {
		case space:
			l.at++
			continue
		case regular:
			if b-'0' <= 9 || b == '-' || b == '.' || b == '+' {
				return l.readNumber()
			}
			l.readWord()
			return wordToken
		}
		switch l.at++; b {
		case '/':
			return l.readName()
		case '(':
			return l.readString()
		case '[':
			return openArray
		case ']':
			return closeArray
		case '<':
			if l.skip('<') {
				return openDict
			}
			return l.readHex()
		case '>':
			if l.skip('>') {
				return closeDict
			}
		case '%':
			for l.at < len(l.data) && l.data[l.at] != '\n' && l.data[l.at] != '\r' {
				l.at++
			}
		}
	}
	return endToken
}

func (l *lexer) skip(b byte) bool {
	if l.at >= len(l.data) || l.data[l.at] != b {
		return false
	}
	l.at++
	return true
}

func (l *lexer) nextIs(word string) bool { return l.next() == wordToken && string(l.text) == word }

// nextInt gives up on anything else.
func (l *lexer) nextInt() int {
	if l.next() != numberToken {
		extract.GiveUp(extract.Damaged)
	}
	return toInt(l.number)
}

// toInt is the same on every processor, also for what no integer holds.
func toInt(number float64) int {
	if number > -1<<40 && number < 1<<40 {
		return int(number)
	}
	return -1
}

func (l *lexer) readWord() {
	data, end := l.data, l.at
	for end < len(data) && classOf[data[end]] == regular {
		end++
	}
	l.text, l.at = data[l.at:end], end
}

func (l *lexer) readNumber() token {
	data, at := l.data, l.at
	value, scale, isFraction := 0.0, 1.0, false
	for ; at < len(data); at++ {
		if b := data[at]; b-'0' <= 9 {
			if value = float64(value*10) + float64(b-'0'); isFraction {
				scale *= 10
			}
		} else if b == '.' {
			isFraction = true
		} else if b != '-' && b != '+' {
			break
		}
	}
	if data[l.at] == '-' {
		scale = -scale
	}
	l.number, l.at = value/scale, at
	return numberToken
}

func (l *lexer) readName() token {
	if l.readWord(); bytes.IndexByte(l.text, '#') < 0 {
		return nameToken
	}
	start := len(l.unescaped)
	for i := 0; i < len(l.text); i++ {
		b := l.text[i]
		if b == '#' && i+2 < len(l.text) {
			if code, err := strconv.ParseUint(string(l.text[i+1:i+3]), 16, 8); err == nil {
				b, i = byte(code), i+2
			}
		}
		l.unescaped = append(l.unescaped, b)
	}
	l.text = l.unescaped[start:]
	return nameToken
}

func (l *lexer) readString() token {
	data, end, depth, hasEscapes := l.data, l.at, 1, false
	for ; end < len(data); end++ {
		switch data[end] {
		case '\\':
			end, hasEscapes = end+1, true
		case '(':
			depth++
		case ')':
			depth--
		}
		if depth == 0 {
			break
		}
	}
	if l.text, l.at = data[l.at:min(end, len(data))], min(end+1, len(data)); hasEscapes {
		start := len(l.unescaped)
		l.unescaped = appendUnescaped(l.unescaped, l.text)
		l.text = l.unescaped[start:]
	}
	return stringToken
}

var escapes = [256]byte{'n': '\n', 'r': '\r', 't': '\t', 'b': '\b', 'f': '\f'}

func appendUnescaped(out, text []byte) []byte {
	for i := 0; i < len(text); i++ {
		b := text[i]
		if b != '\\' || i+1 == len(text) {
			out = append(out, b)
			continue
		}
		i++
		switch b = text[i]; {
		case escapes[b] != 0:
			out = append(out, escapes[b])
		case b-'0' < 8:
			code := b - '0'
			for last := min(i+2, len(text)-1); i < last && text[i+1]-'0' < 8; i++ {
				code = code<<3 | (text[i+1] - '0')
			}
			out = append(out, code)
		case b == '\r' && i+1 < len(text) && text[i+1] == '\n':
			i++
		case b != '\r' && b != '\n':
			out = append(out, b)
		}
	}
	return out
}

func (l *lexer) readHex() token {
	start, isLow := len(l.unescaped), false
	for ; l.at < len(l.data) && l.data[l.at] != '>'; l.at++ {
		digit := l.data[l.at] - '0'
		if digit > 9 {
			if digit = l.data[l.at] | 0x20 - 'a' + 10; digit < 10 || digit > 15 {
				continue
			}
		}
		if isLow {
			l.unescaped[len(l.unescaped)-1] |= digit
		} else {
			l.unescaped = append(l.unescaped, digit<<4)
		}
		isLow = !isLow
	}
	l.skip('>')
	l.text = l.unescaped[start:]
	return stringToken
}
