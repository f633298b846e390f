package parquetrows

import (
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// opaque stands for a value that can be neither an ID, a text nor a family, such as an image. Its column still counts as filled.
const opaque = "true"

// A shape is how a column's value is written.
type shape uint8

const (
	object shape = iota
	leaf
	// A wrapper is one of the groups that Parquet puts around a list's or a map's members.
	wrapper
	// A pair is a key and its value in a map.
	pair
	// A vector is a list of floats. As text, embeddings would take many times the documents' room.
	vector
)

// A node is a column, or a group of them.
type node struct {
	*parquet.Column
	shape    shape
	key      []byte
	children []*node
	// Its leaves are those from first up to end.
	first, end int
	scalar     scalar
	isNeeded   bool
}

func logicalType(c *parquet.Column) any {
	if c == nil || c.Type().LogicalType() == nil {
		return nil
	}
	return c.Type().LogicalType().Value
}

// newNode takes all of a map for needed if one member is, since its members share their leaves.
func newNode(c, parent *parquet.Column, needed []string, inNeeded bool) *node {
	n := &node{Column: c, key: append(appendText(nil, c.Name()), ':')}
	path := strings.Join(c.Path(), ".")
	_, isMap := logicalType(c).(*format.MapType)
	n.isNeeded = inNeeded || slices.ContainsFunc(needed, func(name string) bool { return c.Leaf() && name == path || isMap && strings.HasPrefix(name, path+".") })
	if c.Leaf() {
		n.shape, n.first, n.end = leaf, c.Index(), c.Index()+1
		n.scalar = scalarOf(c)
		return n
	}
	for _, column := range c.Columns() {
		if child := newNode(column, c, needed, n.isNeeded); child.end > 0 { // A group with no leaves has no values.
			n.children = append(n.children, child)
			n.first, n.end = n.children[0].first, child.end
		}
	}
	n.shape = n.shapeWithin(parent)
	return n
}

func (n *node) shapeWithin(parent *parquet.Column) shape {
	_, isList := logicalType(n.Column).(*format.ListType)
	_, isMap := logicalType(n.Column).(*format.MapType)
	_, inList := logicalType(parent).(*format.ListType)
	_, inMap := logicalType(parent).(*format.MapType)
	switch {
	case inMap && len(n.children) == 2:
		return pair
	case len(n.children) != 1 || !isList && !isMap && !inList:
		return object
	case isList && n.children[0].isFloats():
		return vector
	}
	return wrapper
}

func (n *node) isFloats() bool {
	if n.shape == wrapper {
		return n.children[0].isFloats()
	}
	return n.shape == leaf && (n.Type().Kind() == parquet.Float || n.Type().Kind() == parquet.Double)
}

// A line is a row on its way to JSON. leaves has the values of each leaf that are yet to be written.
type line struct {
	text   []byte
	leaves [][]parquet.Value
	// problem tells why a needed column's value is opaque.
	problem error
}

// addField adds a node's value, its list of values, or null. Whatever is missing has one value in each leaf, whose level tells so.
func (l *line) addField(n *node) {
	switch isMissing := l.leaves[n.first][0].DefinitionLevel() < n.MaxDefinitionLevel(); {
	case isMissing && n.Repeated():
		l.skip(n, "[]")
	case isMissing:
		l.skip(n, "null")
	case n.Repeated():
		l.addList(n)
	default:
		l.addValue(n)
	}
}

func (l *line) addList(n *node) {
	brackets := "[]"
	if n.shape == pair {
		brackets = "{}"
	}
	l.text = append(l.text, brackets[0])
	for l.addValue(n); l.repeats(n.first, n.MaxRepetitionLevel()); l.addValue(n) {
		l.text = append(l.text, ',')
	}
	l.text = append(l.text, brackets[1])
}

// repeats reports whether a leaf's next value goes on with a list of that level, or one within it.
func (l *line) repeats(leaf, level int) bool {
	return len(l.leaves[leaf]) > 0 && l.leaves[leaf][0].RepetitionLevel() >= level
}

func (l *line) skip(n *node, standIn string) {
	l.text = append(l.text, standIn...)
	for i := n.first; i < n.end; i++ {
		for more := true; more; more = l.repeats(i, n.MaxRepetitionLevel()+1) {
			l.leaves[i] = l.leaves[i][1:]
		}
	}
}

func (l *line) addValue(n *node) {
	switch start := len(l.text); n.shape {
	case leaf:
		var err error
		l.text, err = n.scalar(l.text, l.leaves[n.first][0])
		if err != nil {
			l.text = append(l.text[:start], opaque...)
			if n.isNeeded {
				l.problem = fmt.Errorf("%q %w", strings.Join(n.Path(), "."), err)
			}
		}
		l.leaves[n.first] = l.leaves[n.first][1:]
	case vector:
		l.skip(n, opaque)
	case wrapper:
		l.addField(n.children[0])
	case pair:
		l.addField(n.children[0])
		if l.text[start] != '"' {
			l.text = appendText(l.text[:start], string(l.text[start:]))
		}
		l.text = append(l.text, ':')
		l.addField(n.children[1])
	case object:
		for _, child := range n.children {
			l.text = append(append(l.text, ','), child.key...)
			l.addField(child)
		}
		l.text[start] = '{'
		l.text = append(l.text, '}')
	}
}
