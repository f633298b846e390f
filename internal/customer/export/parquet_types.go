package export

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"

	"capline/internal/customer/intake"
	"capline/internal/proto/resultfmt"
)

// kinds is a set of the kinds of value that a column, or its lists, were seen to have. Null is none.
type kinds uint8

const (
	booleans kinds = 1 << iota
	// A float64 holds any of the smallIntegers exactly, and an int64 the largeIntegers too.
	smallIntegers
	largeIntegers
	fractions
	texts
	arrays
	vectors
	// Neither holds the hugeNumbers.
	hugeNumbers
)

func kindOf(value []byte) kinds {
	switch value[0] {
	case 'n':
		return 0
	case 't', 'f':
		return booleans
	case '"':
		return texts
	case '[', '{':
		return arrays
	}
	if bytes.ContainsAny(value, ".eE") {
		if _, err := strconv.ParseFloat(string(value), 64); err != nil {
			return hugeNumbers
		}
		return fractions
	}
	if n, err := strconv.ParseInt(string(value), 10, 64); err != nil {
		return hugeNumbers
	} else if n > 1<<53 || n < -1<<53 {
		return largeIntegers
	}
	return smallIntegers
}

// A leafType is a Parquet type, and how a cell becomes a value of it.
type leafType struct {
	name  string
	node  func() parquet.Node
	parse func(cell []byte) (parquet.Value, error)
}

func leafOf(t parquet.Type) func() parquet.Node {
	return func() parquet.Node { return parquet.Leaf(t) }
}

var (
	nullType     = leafType{name: "nulls", node: leafOf(parquet.NullType)}
	verbatimType = leafType{"JSON", parquet.String, func(cell []byte) (parquet.Value, error) { return parquet.ByteArrayValue(cell), nil }}
	stringType   = leafType{"strings", parquet.String, func(cell []byte) (parquet.Value, error) {
		return parquet.ByteArrayValue([]byte(resultfmt.Field{Value: cell}.Text())), nil
	}}
	booleanType = leafType{"booleans", leafOf(parquet.BooleanType), func(cell []byte) (parquet.Value, error) { return parquet.BooleanValue(cell[0] == 't'), nil }}
	int64Type   = leafType{"whole numbers", leafOf(parquet.Int64Type), func(cell []byte) (parquet.Value, error) {
		n, err := strconv.ParseInt(string(cell), 10, 64)
		return parquet.Int64Value(n), err
	}}
	uint64Type = leafType{"whole numbers from 0", func() parquet.Node { return parquet.Uint(64) }, func(cell []byte) (parquet.Value, error) {
		n, err := strconv.ParseUint(string(cell), 10, 64)
		return parquet.Int64Value(int64(n)), err
	}}
	dateType = leafType{"dates", parquet.Date, func(cell []byte) (parquet.Value, error) {
		const daySeconds = 24 * 60 * 60
		day, err := time.Parse(time.DateOnly, resultfmt.Field{Value: cell}.Text())
		return parquet.Int32Value(int32(day.Unix() / daySeconds)), err
	}}
	doubleType = leafType{"floating-point numbers", leafOf(parquet.DoubleType), func(cell []byte) (parquet.Value, error) {
		n, err := strconv.ParseFloat(string(cell), 64)
		return parquet.DoubleValue(n), err
	}}
)

// leafType is the one that loses nothing of any value. Where none does, each keeps its JSON.
func (k kinds) leafType() leafType {
	switch {
	case k == 0:
		return nullType
	case k == booleans:
		return booleanType
	case k == texts:
		return stringType
	case k&^(smallIntegers|largeIntegers) == 0:
		return int64Type
	case k&^(smallIntegers|fractions) == 0:
		return doubleType
	}
	return verbatimType
}

// A typedColumn is one column of a Parquet file. A field's cell is JSON, or vectorMark and then little-endian numbers.
// Any other column's is its text, of the type fixed.
type typedColumn struct {
	name    string
	isField bool
	fixed   leafType
	fieldType
	// isDate tells that the module declares dates, and that each text so far is one.
	isDate bool
	// width, if set, is that of each vector in a list of them.
	width int
}

// declaredTypes are those that a module may name. A value of another kind widens a column as it would any other.
var declaredTypes = map[string]kinds{"text": texts, "date": texts, "boolean": booleans, "integer": smallIntegers, "number": fractions}

// fieldColumn has the type that earlier files or the function have given it, so that it has one even if all of its values are null.
func (source Source) fieldColumn(field int, name string) *typedColumn {
	declared := source.Schema.Types[name]
	c := &typedColumn{name: name, isField: true, fieldType: source.series.typeOf(field), isDate: declared == "date", width: source.Schema.Widths[name]}
	switch members, isList := strings.CutSuffix(declared, "s"); {
	case source.series.isFixed():
	case c.width > 0:
		c.values = vectors
	case isList:
		c.fieldType = fieldType{arrays, declaredTypes[members]}
	default:
		c.values = declaredTypes[declared]
	}
	return c
}

func (c *typedColumn) leafType() leafType {
	if c.isDate && c.values == texts {
		return dateType
	}
	return c.values.leafType()
}

// A fieldType has the kinds of a field's values, and of the members of those that are arrays.
type fieldType struct{ values, members kinds }

// String is the same for two that are written in the same way.
func (t fieldType) String() string {
	switch t.values {
	case vectors:
		return "vectors"
	case arrays:
		return "lists of " + t.members.leafType().name
	}
	return t.values.leafType().name
}

const vectorMark = 'v'

// A field's value is at one of these definition levels.
const (
	nullLevel = iota
	// presentLevel is also that of an empty list.
	presentLevel
	nullMemberLevel
	memberLevel
)

func textColumn(name string) *typedColumn { return &typedColumn{name: name, fixed: verbatimType} }

func idColumn(name string, ids intake.IDType) *typedColumn {
	switch {
	case ids&intake.Int64IDs != 0:
		return &typedColumn{name: name, fixed: int64Type}
	case ids&intake.Uint64IDs != 0:
		return &typedColumn{name: name, fixed: uint64Type}
	}
	return textColumn(name)
}

func membersOf(array []byte) (members []json.RawMessage) {
	_ = json.Unmarshal(array, &members) // A record has been read as JSON.
	return members
}

// admit widens the column's type for a field, and appends its cell.
func (c *typedColumn) admit(cell []byte, field resultfmt.Field) []byte {
	if field.Vector != nil {
		c.values |= vectors
		cell, _ = binary.Append(append(cell, vectorMark), binary.LittleEndian, field.Vector) // Numbers have a fixed size.
		return cell
	} else if len(field.Value) == 0 {
		return append(cell, "null"...)
	}
	kind := kindOf(field.Value)
	if c.isDate && kind == texts {
		_, err := dateType.parse(field.Value)
		c.isDate = err == nil
	}
	c.values |= kind
	if kind == arrays {
		for _, member := range membersOf(field.Value) {
			c.members |= kindOf(member)
		}
	}
	return append(cell, field.Value...)
}

func (c *typedColumn) node() parquet.Node {
	switch {
	case !c.isField:
		return c.fixed.node()
	case c.values == vectors && c.width > 0:
		return parquet.Optional(parquet.List(parquet.List(parquet.Leaf(parquet.FloatType))))
	case c.values == vectors:
		return parquet.Optional(parquet.List(parquet.Optional(parquet.Leaf(parquet.FloatType))))
	case c.values == arrays:
		return parquet.Optional(parquet.List(parquet.Optional(c.members.leafType().node())))
	}
	return parquet.Optional(c.leafType().node())
}

// appendValues adds a cell to a row, as the column with that index. The values may share its memory.
func (c *typedColumn) appendValues(row parquet.Row, cell []byte, index int) (parquet.Row, error) {
	switch {
	case !c.isField:
		value, err := c.fixed.parse(cell)
		return append(row, value.Level(0, 0, index)), err
	case cell[0] == 'n':
		return append(row, parquet.NullValue().Level(0, nullLevel, index)), nil
	case c.values == vectors && len(cell) == 1, c.values == arrays && string(cell) == "[]":
		return append(row, parquet.NullValue().Level(0, presentLevel, index)), nil
	case c.values == vectors:
		for i := range len(cell) / 4 {
			repeats := min(i, 1)
			if c.width > 0 && i%c.width != 0 { // The inner list repeats. Neither it nor its numbers can be null, so it has the same levels.
				repeats = 2
			}
			row = append(row, parquet.FloatValue(numberOf(cell, i)).Level(repeats, memberLevel, index))
		}
		return row, nil
	case c.values == arrays:
		return c.appendMembers(row, cell, index)
	case cell[0] == vectorMark: // Another run's module gave this field something else.
		vector := make([]float32, len(cell)/4)
		for i := range vector {
			vector[i] = numberOf(cell, i)
		}
		cell = resultfmt.Field{Vector: vector, Width: c.width}.AppendJSON(nil)
	}
	value, err := c.leafType().parse(cell)
	return append(row, value.Level(0, presentLevel, index)), err
}

func numberOf(cell []byte, i int) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(cell[1+4*i:]))
}

func (c *typedColumn) appendMembers(row parquet.Row, array []byte, index int) (_ parquet.Row, err error) {
	for i, member := range membersOf(array) {
		value, level := parquet.NullValue(), nullMemberLevel
		if member[0] != 'n' {
			if value, err = c.members.leafType().parse(member); err != nil {
				return row, err
			}
			level = memberLevel
		}
		row = append(row, value.Level(min(i, 1), level, index))
	}
	return row, nil
}
