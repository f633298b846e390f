package pdf

import (
	"bytes"

	"capline/internal/customer/intake/extract"
)

// An object is nil, a bool, a float64, a string's []byte, or one of these.
type (
	object    any
	name      string
	array     []object
	dict      map[name]object
	reference int
	stream    struct {
		dict
		// saved is still packed, and encrypted under the key if there is one.
		saved, key []byte
	}
)

const (
	// deepest bounds arrays, references, trees and forms within one another.
	deepest = 64
	// These are the work of making an object, and about its size.
	objectSteps, objectBytes = 64, 48
)

// A parser makes objects of tokens.
type parser struct {
	lexer
	work *extract.Allowance
	// decrypt is nil where strings are plain.
	decrypt func([]byte) []byte
}

// object takes its first token.
func (p *parser) object(first token, depth int) object {
	p.work.Hold(objectBytes)
	if p.work.Spend(objectSteps); depth > deepest {
		extract.GiveUp(extract.TooDeep)
	}
	switch first {
	case numberToken:
		return p.numberOrReference()
	case nameToken:
		p.work.Hold(len(p.text))
		return name(p.text)
	case stringToken:
		p.work.Hold(len(p.text))
		if p.decrypt != nil {
			return p.decrypt(p.text)
		}
		return p.text
	case openArray:
		items := array{}
		for t := p.next(); !p.ends(t, closeArray); t = p.next() {
			items = append(items, p.object(t, depth+1))
		}
		return items
	case openDict:
		return p.dict(depth)
	case wordToken:
		if string(p.text) == "true" || string(p.text) == "false" {
			return p.text[0] == 't'
		}
	default:
	}
	return nil
}

func (p *parser) ends(t, closing token) bool {
	return t == closing || t == endToken || t == wordToken && string(p.text) == "endobj"
}

func (p *parser) dict(depth int) dict {
	entries := dict{}
	p.work.Spend(4 * objectSteps)
	p.work.Hold(6 * objectBytes)
	for t := p.next(); !p.ends(t, closeDict); t = p.next() {
		if t != nameToken {
			continue
		}
		key := name(p.text)
		p.work.Hold(len(key))
		if t = p.next(); p.ends(t, closeDict) {
			break
		}
		entries[key] = p.object(t, depth+1)
	}
	return entries
}

func (p *parser) numberOrReference() object {
	const longestRest = 32 // The look ahead is bounded, or a long string after each number would be read twice.
	ahead := lexer{data: p.data[p.at:min(p.at+longestRest, len(p.data))]}
	if bytes.IndexByte(ahead.data, 'R') >= 0 && ahead.next() == numberToken && ahead.nextIs("R") {
		p.at += ahead.at
		return reference(toInt(p.number))
	}
	return p.number
}

// as follows a reference, and is zero for an object of another type.
func as[T any](f *file, o object) T {
	value, _ := f.resolve(o).(T)
	return value
}

func (f *file) int(o object) int { return toInt(as[float64](f, o)) }

// list takes one object for an array of one.
func (f *file) list(o object) array {
	switch found := f.resolve(o).(type) {
	case nil:
		return nil
	case array:
		f.work.Spend(objectSteps * len(found))
		return found
	}
	return array{o}
}

// numbers is nil unless the object has so many.
func (f *file) numbers(o object, count int) (all []float64) {
	if items := as[array](f, o); len(items) == count {
		for _, item := range items {
			all = append(all, as[float64](f, item))
		}
	}
	return all
}
